"""The kinds of record whose rule differs in version 2. The others have the rule of `ledger.rules`."""

from fedvault.formats import v2
from fedvault.formats.repair import NodeLossRecord
from fedvault.formats.round_records import ModelRecord
from fedvault.ledger.storage.node_states import apply_node_loss
from fedvault.ledger.transition import Rule
from fedvault.ledger.v2.models import apply_model
from fedvault.ledger.v2.upgrade import apply_upgrade

VERSION_2_RULES: dict[type, Rule] = {
    ModelRecord: apply_model,
    v2.Version3UpgradeRecord: apply_upgrade,
    NodeLossRecord: apply_node_loss,
}
