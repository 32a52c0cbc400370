"""Tests and benchmarks use the product through public names, and no module imports a test module."""

import ast
from functools import cache
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
# Planted bugs are mutations of the source. `mock.patch.object` fails if a mutated name does not exist.
MUTATION_FILE_NAME = "planted_bugs.py"
# The private names that a file may read or call. No file may patch one.
ALLOWED_READS = {
    # These two configure OpenSSL in ways that the transport does not offer.
    "benchmarks/tls_options.py": {"_ffi", "_lib", "_load_certificate", "_load_private_key", "_ssl"},
    "tests/unit/network/test_authentication.py": {
        *("_contexts", "_ffi", "_lib", "_load_certificate", "_load_private_key"),
        *("_handshaking", "_tls"),
    },
    # It also runs with release 0.3, which has no public list of the processes.
    "benchmarks/fixed_costs.py": {"_list_processes"},
    # No call sends half a frame.
    "tests/unit/network/test_lying_sessions.py": {"_queue"},
    # The others set up no fault.
    "benchmarks/synthetic_history.py": {"_run_query"},
    "tests/cluster/test_first_submission.py": {"_connector", "_idle"},
    "tests/unit/network/test_frames.py": {"_admitted"},
}


@cache
def parse_modules(*directories):
    paths = [path for directory in directories for path in (REPOSITORY / directory).rglob("*.py")]
    return {str(path.relative_to(REPOSITORY)): ast.parse(path.read_text()) for path in paths}


@cache
def collect_private_names():
    """Return every name with one leading underscore that the product defines."""
    names = set()
    for node in (node for tree in parse_modules("src").values() for node in ast.walk(tree)):
        match node:
            case ast.FunctionDef(name) | ast.AsyncFunctionDef(name) | ast.ClassDef(name):
                names.add(name)
            case ast.Name(name, ast.Store()) | ast.Attribute(_, name, ast.Store()):
                names.add(name)
    return {name for name in names if name.startswith("_") and name[1:2].isalpha()}


def find_accesses(tree):
    """Yield (kind, name) for each attribute of another object that `tree` patches or reads."""
    local_classes = {node.name for node in ast.walk(tree) if isinstance(node, ast.ClassDef)}
    for node in ast.walk(tree):
        match node:
            case ast.Attribute(owner, name, context) if ast.unparse(owner) != "self":
                yield "read" if isinstance(context, ast.Load) else "patch", name
            case ast.ImportFrom(str(module), aliases) if module.startswith("fedvault"):
                yield from (("read", alias.name) for alias in aliases)
            case ast.Call(function, arguments, keywords):
                # Any helper that takes an owner and a string may pass them to `setattr`.
                values = [*arguments, *(keyword.value for keyword in keywords)]
                for value in values if "patch" in ast.unparse(function) else values[1:]:
                    if isinstance(value, ast.Constant) and isinstance(value.value, str):
                        yield from (("patch", name) for name in value.value.split("."))
            case ast.ClassDef(bases=bases, body=body) if set(map(ast.unparse, bases)) - local_classes:
                yield from (("patch", item.name) for item in body if getattr(item, "name", "")[:1] == "_")


def find_violations(tree, allowed_reads=frozenset()):
    private_names = collect_private_names()
    forbidden = {"patch": private_names | {"time"}, "read": private_names - allowed_reads}
    return {f"{kind} {name}" for kind, name in find_accesses(tree) if name in forbidden[kind]}


def find_test_imports(tree):
    imports = [node for node in ast.walk(tree) if isinstance(node, ast.Import | ast.ImportFrom)]
    paths = [f"{getattr(node, 'module', '')}.{alias.name}" for node in imports for alias in node.names]
    return {name for path in paths for name in path.split(".") if name.startswith("test_")}


def test_no_private_name_or_module_clock_is_patched():
    violations = [
        f"{path}: {violation}"
        for path, tree in parse_modules("tests", "benchmarks").items()
        if Path(path).name != MUTATION_FILE_NAME
        for violation in find_violations(tree, ALLOWED_READS.get(path, set()))
    ]
    assert violations == []


def test_every_allowed_read_is_in_use():
    for path, names in ALLOWED_READS.items():
        tree = parse_modules("tests", "benchmarks")[path]
        assert find_violations(tree) >= {f"read {name}" for name in names}, path


def test_no_module_imports_a_test_module():
    modules = parse_modules("tests", "benchmarks")
    assert [(path, name) for path, tree in modules.items() for name in find_test_imports(tree)] == []


@pytest.mark.parametrize(
    "template",
    [
        "module.{} = None",
        "policy.{} += 1",
        "monkeypatch.setattr(module, '{}', None)",
        "mock.patch('fedvault.module.{}')",
        "@wrap_method(Replica, name='{}')\ndef wrapper(): ...",
    ],
)
def test_each_form_of_patch_is_detected(template):
    for name in (min(collect_private_names()), "time"):
        assert find_violations(ast.parse(template.format(name)), {name}) == {f"patch {name}"}
    assert find_violations(ast.parse(template.format("handle_events"))) == set()


def test_override_is_detected():
    name = min(collect_private_names())
    assert find_violations(ast.parse(f"class Faulty(Replica):\n def {name}(self): ...")) == {f"patch {name}"}


@pytest.mark.parametrize("template", ["replica.{}.clear()", "from fedvault.module import {}"])
def test_each_form_of_read_is_detected(template):
    name = min(collect_private_names())
    assert find_violations(ast.parse(template.format(name))) == {f"read {name}"}


@pytest.mark.parametrize(
    "source", ["import tests.test_a", "from tests import test_a", "from .test_a import b"]
)
def test_each_form_of_test_import_is_detected(source):
    assert find_test_imports(ast.parse(source)) == {"test_a"}
