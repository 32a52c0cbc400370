"""Which peers a replica that catches up asks while their responses arrive slowly."""

from fedvault.consensus.effects import Send
from fedvault.consensus.events import MessageReceived
from fedvault.consensus.messages import Heartbeat, SyncRequest, SyncResponse
from fedvault.consensus.replica import Replica
from tests.support.consortium import Consortium, get_key


def list_request_times(duration_ms, slow_count, others_answer):
    """The responses of the first `slow_count` peers that an empty replica asks start, and never end."""
    consortium, slow_peers, request_times, events = Consortium(7), set(), [], []
    key, heartbeat = get_key("member-00", "validator"), Heartbeat(0, 500, 500, 499, 499, True)
    replica = Replica(
        consortium.create_ledger(), key, None, bytes(32), 0, is_receiving=slow_peers.__contains__
    )
    for now_ms in range(0, duration_ms, 50):
        events += [MessageReceived(peer, heartbeat) for peer in replica.validators.peers]
        effects, events = replica.handle_events(events, now_ms), []
        for effect in effects:
            if isinstance(effect, Send) and isinstance(effect.message, SyncRequest):
                (peer,) = effect.recipients
                assert peer not in slow_peers
                request_times.append(now_ms)
                if len(slow_peers) < slow_count:
                    slow_peers.add(peer)
                elif others_answer:
                    events.append(MessageReceived(peer, SyncResponse(None, (), ())))
    return request_times


def test_two_responses_share_a_slow_link_and_one_more_every_10_seconds():
    assert list_request_times(25_000, 6, others_answer=False) == [0, 250, 10_000, 20_000]


def test_one_slow_peer_costs_only_its_own_turns():
    assert len(list_request_times(6000, 1, others_answer=True)) >= 20
