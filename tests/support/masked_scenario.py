"""A Scenario whose task `default` is masked."""

from fedvault.formats.statements import ManifestInput
from fedvault.ledger.restarts import convert_to_log_loss, create_restart_record
from tests.support.consortium import create_digest, get_key
from tests.support.ledger_scenario import Scenario

# A delta of this norm is within the initial bound of the test consortium's 16 values.
NORM = 2.0**-6


class MaskedScenario(Scenario):
    def __init__(self, member_count=7, **options):
        super().__init__(member_count, privacy="masked", **options)
        self.members = sorted(self.config.trainers)

    def create_update(self, member, variant=0, **fields):
        return self.consortium.create_update(self.ledger.head, member, variant, **fields)

    def build_input(self, member):
        fingerprint = self.state.round.find_update(member).fingerprint
        clip_factor = self.consortium.maskings[member, fingerprint].clip_factor
        return ManifestInput(member, fingerprint, self.config.weights[member], clip_factor)

    def close_round(self, norm=NORM, members=None):
        """Commit updates of `members`, by default the missing ones, and the close. Return the head."""
        if members is None:
            members = [member for member in self.members if not self.state.round.find_update(member)]
        updates = [self.create_update(member, norm=norm) for member in members]
        self.commit(*updates, self.consortium.create_close(self.ledger.head))
        return self.ledger.head

    def run_masked_round(self, norm=NORM, members=None):
        self.consortium.rotate_due_keys(self.ledger)
        self.commit(self.consortium.create_model(self.close_round(norm, members)))


def create_log_loss(scenario, index, is_recovery=False, variant=0):
    member, consortium_id = f"member-{index:02}", scenario.consortium.consortium_id
    key = get_key(member, "validator")
    record = create_restart_record(consortium_id, scenario.ledger.tables, member, key, create_digest(variant))
    return convert_to_log_loss(consortium_id, key, record, is_recovery)
