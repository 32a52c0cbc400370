"""The pure packages have no I/O, clock or randomness, and the small servers never load numpy."""

import ast
import subprocess
import sys
from pathlib import Path

import pytest

import fedvault

SOURCE_DIRECTORY = Path(fedvault.__file__).parent
PURE_PACKAGES = (
    "formats",
    "consensus",
    "ledger",
    "shards",
    "aggregation",
    "masking",
    "transfers",
    "coordination",
)
ALLOWED_MODULES = {
    *("__future__", "abc", "base64", "bisect", "collections", "contextlib", "copy", "dataclasses", "enum"),
    *("functools", "heapq", "itertools", "json", "math", "operator", "re", "statistics", "struct", "typing"),
    *("threading", "zlib", "blake3", "cryptography", "ml_dtypes", "msgspec", "nacl", "numpy"),
}
# This module locates and loads the ISA-L shared library; its results depend only on its arguments.
LIBRARY_LOADER = SOURCE_DIRECTORY / "shards" / "multiply.py"
FORBIDDEN_CALLS = {"open", "print", "input", "id", "hash", "eval", "exec", "__import__"}


def find_impurities(source):
    """Return the imports and built-in calls in `source` that a pure module may not have."""
    names = []
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            names += [f"{node.module}.{alias.name}" for alias in node.names]
        elif isinstance(node, ast.Call) and getattr(node.func, "id", None) in FORBIDDEN_CALLS:
            names.append(node.func.id)
        elif isinstance(node, ast.Attribute) and node.attr == "random":
            names.append(node.attr)
    return [name for name in names if not is_import_allowed(name.split("."))]


def is_import_allowed(parts):
    if parts[0] == "fedvault":
        return len(parts) > 1 and parts[1] in (*PURE_PACKAGES, "errors")
    return parts[0] in ALLOWED_MODULES and "random" not in parts


@pytest.mark.parametrize("package", PURE_PACKAGES)
def test_package_is_pure(package):
    paths = [path for path in (SOURCE_DIRECTORY / package).rglob("*.py") if path != LIBRARY_LOADER]
    assert len(paths) > 1
    assert {path.name: found for path in paths if (found := find_impurities(path.read_text()))} == {}


@pytest.mark.parametrize(
    "source",
    [
        "import time",
        "def read():\n    from os import urandom",
        "from fedvault.runtime.files import write_file",
        "from fedvault import network",
        "from numpy import random",
        "np.random.default_rng()",
        "open('file')",
    ],
)
def test_impurity_is_detected(source):
    assert find_impurities(source)


@pytest.mark.parametrize(
    "pattern", ["formats/*", "ledger/*", "consensus/*", "services/validator/*", "services/storage*/*"]
)
def test_server_modules_do_not_load_numpy(pattern):
    paths = [path.relative_to(SOURCE_DIRECTORY.parent) for path in SOURCE_DIRECTORY.glob(f"{pattern}.py")]
    modules = [".".join(path.with_suffix("").parts) for path in paths]
    assert modules
    program = f"import sys, {', '.join(modules)}; print('numpy' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "False\n"
