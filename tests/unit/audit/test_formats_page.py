"""docs/formats.md matches the code, and suffices to write a verifier."""

import ast
import re
from pathlib import Path

import msgspec
import pytest
from msgspec import inspect

from fedvault.audit.bundle import BundleProof, RecordFile
from fedvault.formats.blobs import ReceiptClaim
from fedvault.formats.blocks import Block
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.genesis import GenesisFile
from fedvault.formats.governance import AddMember
from fedvault.home.directory import write_json_file
from fedvault.ledger.proofs import create_genesis_state
from tests.support import independent_masking, independent_verifier
from tests.support.bundles import AuditedConsortium, create_spec, export_bundle
from tests.support.consortium import create_genesis, create_member
from tests.support.governance import commit_changes

PAGE_PATH = Path(__file__).parents[3] / "docs" / "formats.md"


def describe_type(node, definitions):
    """Return the page's notation for `node`, and add each structure that it reaches to `definitions`."""
    match node:
        case inspect.StructType(cls=cls):
            if cls.__name__ not in definitions:
                definitions[cls.__name__] = None
                definitions[cls.__name__] = describe_structure(node, definitions)
            return cls.__name__
        case inspect.UnionType(types=types):
            names = [describe_type(item, definitions) for item in types]
            aliases = {"UpdateRecord": "Record", "AddMember": "Change", "SetKey": "Edit"}
            return (
                aliases[names[0]]
                if len(names) > 2 and names[0] in aliases
                else " | ".join(names).replace(" | nil", "?")
            )
        case inspect.VarTupleType(item_type=item_type):
            return f"{describe_type(item_type, definitions)}*"
        case inspect.TupleType(item_types=item_types):
            return f"[{', '.join(describe_type(item, definitions) for item in item_types)}]"
        case inspect.DictType():
            key, value = (describe_type(item, definitions) for item in (node.key_type, node.value_type))
            return f"map({key}, {value})"
        case inspect.LiteralType(values=values):
            return "/".join(msgspec.json.encode(value).decode() for value in values)
        case inspect.BytesType():
            return f"bin{node.min_length or ''}"
    return "nil" if isinstance(node, inspect.NoneType) else type(node).__name__.removesuffix("Type").lower()


def describe_structure(node, definitions):
    parts = [] if node.tag is None else [f'"{node.tag}"' if node.array_like else f'type: "{node.tag}"']
    for field in node.fields:
        text = f"{field.name}: {describe_type(field.type, definitions)}"
        if not node.array_like and not field.required:
            text += f" = {msgspec.json.encode(field.default).decode().replace('null', 'nil')}"
        parts.append(text)
    opening, closing = "[]" if node.array_like else "{}"
    return f"{node.cls.__name__} = {opening}{', '.join(parts)}{closing}"


def list_definitions():
    definitions = {}
    for root in (GenesisFile, Block, BundleProof, RecordFile, ReceiptClaim):
        describe_type(inspect.type_info(root), definitions)
    return list(definitions.values())


def test_page_defines_every_structure():
    page = re.sub(r"\s+", " ", PAGE_PATH.read_text())
    assert [definition for definition in list_definitions() if f" {definition}" not in page] == []


def test_page_lists_every_tag():
    page = PAGE_PATH.read_text()
    names = [
        tag.value.decode().removeprefix("fedvault/1/").removeprefix("fedvault/").removesuffix("\0")
        for tag in Tag
    ]
    assert [name for name in names if f"| `{name}` |" not in page] == []


@pytest.mark.parametrize("module", [independent_verifier, independent_masking])
def test_independent_verifier_imports_nothing_from_the_project(module):
    tree = ast.parse(Path(module.__file__).read_text())
    imports = (node for node in ast.walk(tree) if isinstance(node, ast.ImportFrom))
    modules = {f"{node.module}.{item.name}" for node in imports for item in node.names}
    modules.discard(independent_masking.__name__)
    modules |= {item.name for node in ast.walk(tree) if isinstance(node, ast.Import) for item in node.names}
    assert "blake3.blake3" in modules
    assert not {name.split(".")[0] for name in modules} & {"fedvault", "tests"}


@pytest.mark.parametrize(
    ("rule", "dtype"), [("clipped_mean", "float32"), ("mean", "float16"), ("trimmed_mean", "bfloat16")]
)
def test_independent_verifier_reproduces_the_fingerprints(tmp_path, rule, dtype):
    consortium = AuditedConsortium(spec=create_spec(70_000, dtype), rule=rule)
    consortium.finish_round()
    commit_changes(consortium, consortium.ledger, AddMember(create_member(4)))
    consortium.finish_round()
    expected = {}
    for round_number in (3, 4):
        consortium.revoke(consortium.submit(0))
        consortium.submit(1, consortium.create_payload(scale=40))
        expected[round_number] = consortium.finish_round().model.fingerprint.hex()
    consortium.finish_round()
    assert independent_verifier.verify_bundle(*export_bundle(consortium, tmp_path, 3, 4)) == expected


def test_page_has_the_digest_vector_and_the_genesis_state():
    page = PAGE_PATH.read_text()
    assert compute_digest(Tag.VALIDATORS, ()).hex() in page
    genesis = create_genesis(4)
    digest = genesis.config.digest
    assert '`[0, 0, c, [0, c, nil, 0, "closed", [], nil, [], nil], [], []]`' in page
    expected = [0, 0, digest, [0, digest, None, 0, "closed", [], None, [], None], [], []]
    assert create_genesis_state(genesis).compute_digest() == compute_digest(Tag.STATE, expected)


def test_independent_verifier_rejects_a_wrong_model_and_another_genesis(tmp_path):
    consortium = AuditedConsortium()
    for index in range(4):
        consortium.submit(index)
    consortium.close()
    manifest = consortium.aggregate()
    consortium.certify(consortium.set_model(manifest, consortium.add_payload(consortium.create_payload())))
    directory, genesis_path = export_bundle(consortium, tmp_path, 1, 1)
    with pytest.raises(ValueError, match="model fingerprint"):
        independent_verifier.verify_bundle(directory, genesis_path)
    write_json_file(genesis_path, GenesisFile(AuditedConsortium(name="other").genesis, {}))
    with pytest.raises(ValueError, match="consortium id"):
        independent_verifier.verify_bundle(directory, genesis_path)
