"""One validator's CPU time for the records of a masked round, which also delays each of their commits.

python -m benchmarks.record_costs [--members 40] [--rounds 8]

A record is checked, executed in a block of its own, and committed. Each figure is a median in milliseconds.
"""

import argparse
import tempfile
import time
from collections import defaultdict
from contextlib import closing
from pathlib import Path
from statistics import median

from fedvault.formats.blocks import CommitProof, QuorumCertificate
from fedvault.formats.encoding import Tag
from fedvault.formats.records import get_record_kind
from fedvault.formats.signatures import verify_message
from fedvault.services.validator.ledger_database import LedgerDatabase
from tests.support.consortium import Consortium


def time_record(consortium, ledger, record, samples):
    def time_step(step, function, *arguments):
        start_seconds = time.thread_time()
        result = function(*arguments)
        samples[get_record_kind(record)][step].append(1000 * (time.thread_time() - start_seconds))
        return result

    head, view = ledger.head, ledger.head.header.view + 1
    verify_message.cache_clear()
    time_step("check", ledger.check_record, record)
    snapshot = time_step("execute", ledger.build_block, head, 0, view, [record])
    votes = consortium.sign_quorum(head.config.validator_keys, Tag.FINALIZE, (0, view, snapshot.digest))
    proof = CommitProof(snapshot.header, QuorumCertificate(0, view, snapshot.digest, votes))
    time_step("commit", ledger.commit, snapshot, proof)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=40)
    parser.add_argument("--rounds", type=int, default=8)
    options = parser.parse_args()
    consortium = Consortium(options.members, privacy="masked")
    samples = defaultdict(lambda: defaultdict(list))
    with tempfile.TemporaryDirectory() as path, closing(LedgerDatabase(Path(path, "ledger.db"))) as database:
        database.verify_history()
        ledger = consortium.create_ledger(database)
        for _ in range(options.rounds):
            consortium.rotate_due_keys(ledger)
            for member in ledger.head.config.trainers:
                time_record(consortium, ledger, consortium.create_update(ledger.head, member), samples)
            time_record(consortium, ledger, consortium.create_close(ledger.head), samples)
            for record in consortium.create_ending_records(ledger.head):
                time_record(consortium, ledger, record, samples)
    for kind, steps in samples.items():
        print(kind, *(f"{step}={median(values):.2f}" for step, values in steps.items()))


if __name__ == "__main__":
    main()
