"""Timing and buffer limits of a replica. None of them affects safety."""

from dataclasses import dataclass

# Votes and proposals are buffered for this many views on each side of the current view.
VIEW_WINDOW = 32
# A message or envelope beyond one of these three limits is invalid.
MAX_CERTIFICATES_PER_MESSAGE = 128
MAX_BLOCKS_PER_MESSAGE = 2
MAX_MESSAGES_PER_ENVELOPE = 16
# The committed blocks of one reply to a validator that catches up.
MAX_SYNC_BATCH_BYTES = 2**20
# Beyond this count, the oldest buffered message of that sender is dropped.
MAX_NEXT_EPOCH_MESSAGES_PER_SENDER = 4
# A block's budget for records that no round waits for, such as relocations.
BACKGROUND_BYTES_PER_BLOCK = 32 * 2**10
BACKGROUND_BYTES_PER_ROUND_BLOCK = 4 * 2**10
# The leader collects a burst of updates for one block; see BurstCollector. The time for which it awaits the
# next update grows with the validator count, like the cost of the block that it may save.
MIN_BURST_UPDATES = 3
BURST_IDLE_MS_PER_VALIDATOR = 2
MAX_BURST_IDLE_MS = 50
MAX_BURST_MS = 250
# In a burst of uploads, an update waits for the others for this fraction of its own upload's duration.
UPLOAD_WAIT_DIVISOR = 4
MAX_UPLOAD_WAIT_MS_PER_VALIDATOR = 25
# The interval between two blocks of updates, while their round's close is distant. A block's CPU time grows
# with the square of the validator count, so such blocks take about one core of all validators (journal/2170).
UPDATE_INTERVAL_MS_PER_VALIDATOR_PAIR = 0.625
MAX_UPDATE_INTERVAL_MS = 1000
# The close is distant while more members than this factor times the pending updates have yet to submit.
DISTANT_CLOSE_FACTOR = 3
# A block awaits further uploads only while it has fewer updates than this, or than those uploads.
MIN_FULL_BLOCK_UPDATES = 8
# A proposal carries this much of a round's records, and the digests of the others. It then fits the 14 kB
# that a paused TCP connection sends in one round trip.
MAX_INLINE_BYTES = 8 * 2**10
# A `finalize` vote goes to all unless the leader and the submitters are less than this share of them.
MAX_RELAYED_SHARE = 1 / 4
# See RoundActivity. ROUND_IDLE_MS is below the view timeout, so a leader resumes before the others time out.
ROUND_IDLE_MS = 250
MAX_POSTPONEMENT_MS = 3000
POSTPONEMENT_CYCLE_MS = 5000
# The Unix time's offset varies by rounding. A heartbeat that is this early still counts for its interval.
CLOCK_JITTER_MS = 5
# An idle validator omits every second heartbeat if the next one may still be this late. The peers' silence
# limit stays, so they find a failure no later (journal/2171).
MIN_SILENCE_MARGIN_MS = 1000
# The limits of a `quotas.Sender`.
MAX_PENDING_RECORDS_PER_SENDER = 256
MAX_PENDING_BYTES_PER_SENDER = 4 * 2**20
# Of a round's records with one kind, round and member, only one commits, but every validator checks each.
MAX_PENDING_VARIANTS = 4
# A check takes up to about 1 ms of CPU time per KiB (journal/143).
MAX_INVALID_BYTES = 2**19
# Checks at this rate take about 3% of a core. A sender whose bucket is empty gets `unavailable`, without a
# check.
INVALID_BYTES_PER_SECOND = 2**15
# A forwarder's limits are larger by this factor, so that the records of one submitter do not reach them.
FORWARDER_QUOTA_FACTOR = 2
# Once the background records of the other forwarders reach one of these two limits, a forwarder gets only a
# fraction of it. A block takes far less, and forwarders send their records again at each heartbeat.
MAX_BACKLOG_RECORDS = 512
MAX_BACKLOG_BYTES = 4 * 2**20
FORWARDER_SHARE_DIVISOR = 32


@dataclass(frozen=True, slots=True)
class ReplicaSettings:
    # Votes go to the view's leader, which broadcasts the certificate. That saves about a third of a block's
    # CPU time at 40 validators, but a commit takes 5 message delays instead of 3, so it is off. Turn it on
    # where CPU is scarcer than latency. See journal/11-vote-dissemination.md.
    votes_through_leader: bool = False
    min_view_timeout_ms: int = 500
    max_view_timeout_ms: int = 8000
    # Heartbeats are all-to-all, so their interval grows with the validator count.
    min_heartbeat_interval_ms: int = 500
    heartbeat_interval_per_validator_ms: int = 50
    # A validator that is silent for this many heartbeat intervals is considered down.
    silent_heartbeat_count: int = 3
    # An overloaded validator multiplies all of these times by up to this factor; see Slowdown.
    max_slowdown: int = 8
