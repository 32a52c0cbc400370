"""Counts the votes of one epoch into certificates."""

from dataclasses import dataclass, field

from fedvault.consensus.context import ReplicaContext
from fedvault.consensus.messages import VOTE_TAGS, Vote, VoteCertificate, VoteKind
from fedvault.formats.blocks import QuorumCertificate
from fedvault.formats.encoding import ZERO_DIGEST
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.statements import ValidatorSignatures


@dataclass(slots=True)
class _Ballot:
    """The votes of one kind in one view. `signatures` maps a digest to its signatures by signer."""

    signers: set[int] = field(default_factory=set)
    signatures: dict[bytes, dict[int, bytes]] = field(default_factory=dict)


class VoteTally:
    """The votes of one epoch, counted toward certificates.

    Keeps each validator's first valid vote of each kind in each view.
    """

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._ballots: dict[tuple[int, VoteKind], _Ballot] = {}

    def add_vote(self, signer: int, vote: Vote) -> VoteCertificate | None:
        """Return the certificate that `vote` completes, if any. An invalid or repeated vote is ignored."""
        context, validators = self._context, self._context.validators
        ballot = self._ballots.get((vote.view, vote.kind)) or _Ballot()
        if signer in ballot.signers or (vote.kind is VoteKind.NULLIFY and vote.digest != ZERO_DIGEST):
            return None
        value = (vote.epoch, vote.view, vote.digest)
        if signer != validators.own_index and not is_signature_valid(
            validators.keys[signer], VOTE_TAGS[vote.kind], context.consortium_id, value, vote.signature
        ):
            return None
        self._ballots[vote.view, vote.kind] = ballot
        ballot.signers.add(signer)
        signatures = ballot.signatures.setdefault(vote.digest, {})
        signatures[signer] = vote.signature
        if len(signatures) < validators.quorum:
            return None
        del self._ballots[vote.view, vote.kind]
        return VoteCertificate(
            vote.kind, QuorumCertificate(*value, ValidatorSignatures.from_mapping(signatures))
        )

    def count_votes(self, view: int, kind: VoteKind) -> int:
        ballot = self._ballots.get((view, kind))
        return len(ballot.signers) if ballot else 0

    def drop_views_below(self, first_view: int) -> None:
        self._ballots = {key: ballot for key, ballot in self._ballots.items() if key[0] >= first_view}
