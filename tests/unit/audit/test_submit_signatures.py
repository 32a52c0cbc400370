"""`audit signatures` knows every kind of record whose rule accepts a submit key."""

import inspect
from types import CodeType

from fedvault.audit import records
from fedvault.formats.governance import GovernanceRecord
from fedvault.ledger.rules import RULES_BY_VERSION

# Their rules handle all keys of a member, but an admin, node or aggregator key signs them.
RECORDS_OF_OTHER_KEYS = {
    "AttestationEvidenceRecord",
    "PartitionEvidenceRecord",
    "NodeStateRecord",
    "OwnNodeStateRecord",
}


def iterate_names(code):
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from iterate_names(constant)


def reads_submit_key(function, visited):
    """Return whether `function`, or a function of the ledger that it calls by name, names a submit key."""
    visited.add(function)
    names = set(iterate_names(function.__code__))
    callees = filter(inspect.isfunction, map(function.__globals__.get, names))
    return (
        "submit_key" in names
        or "submit" in function.__code__.co_consts
        or any(
            reads_submit_key(callee, visited)
            for callee in callees
            if callee not in visited and callee.__module__.startswith("fedvault.ledger.")
        )
    )


def test_every_rule_that_reads_a_submit_key_has_its_records_listed():
    """Governance changes submit keys, but only admin keys sign its records."""
    listed = {
        name for name in iterate_names(records.list_submit_signatures.__code__) if name.endswith("Record")
    }
    # A class pattern also matches the records that extend its class.
    expected = {
        next((base.__name__ for base in kind.__mro__ if base.__name__ in listed), kind.__name__)
        for rules in RULES_BY_VERSION.values()
        for kind, rule in rules.items()
        if not issubclass(kind, GovernanceRecord) and reads_submit_key(rule, set())
    }
    assert listed == expected - RECORDS_OF_OTHER_KEYS
