"""The repetition of a machine's report."""

from msgspec.structs import replace

from fedvault.coordination.inputs import InputTable
from fedvault.coordination.outbox import MAX_RESEND_SECONDS, Outbox
from fedvault.coordination.timers import Timers
from fedvault.formats.aggregator_requests import (
    AttestedRows,
    PartitionAttestation,
    PartitionReport,
    RoundReport,
)
from fedvault.formats.statements import MemberSignature
from tests.support.coordinated_round import Round


def test_liar_that_keeps_changing_a_forwarded_proof_does_not_stop_the_repetition_of_measurements():
    """A liar can send any number of valid signatures. The receiver may have lost the first report."""
    current = Round(slice_count=460)
    current.close()
    sender, receiver, liar = current.committee[:3]
    view, outbox, send_times = current.coordinators[sender].view, Outbox(), []
    measured, forwarded, *others = (
        PartitionReport(item.slices.start, item.slices.stop, None, {}, None, None, None)
        for item in view.own_partitions
    )
    measured = replace(measured, measurements=PartitionAttestation(b"rows", bytes(64)))
    for step in range(41):
        proof = AttestedRows(b"rows", (MemberSignature(liar.organization, bytes([step]) * 64),))
        partitions = measured, replace(forwarded, measurement_proof=proof), *others
        report = RoundReport(view.round.round_id, sender.machine_index, partitions)
        if (
            dict(outbox.select_reports(view, report, InputTable(1), Timers(step / 2)))[receiver]
            .partitions[0]
            .measurements
        ):
            send_times.append(step / 2)
    assert send_times == [0, MAX_RESEND_SECONDS, 2 * MAX_RESEND_SECONDS]
