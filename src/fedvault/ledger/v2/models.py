"""Version 2's model record, which needs no earlier decision, and whose publisher chooses any holders."""

from fedvault.formats.round_records import ModelRecord
from fedvault.ledger.training import decisions
from fedvault.ledger.transition import Transition


def apply_model(transition: Transition, record: ModelRecord) -> None:
    link, manifest = transition.state.decision, record.attested.manifest
    decisions.certify_model(transition, record)
    if manifest.model and not link:
        decisions.mark_disclosed(transition, manifest)
