"""Each package imports only from lower layers, so the packages have no cycle."""

import ast
import re
from pathlib import Path

import pytest

import fedvault

SOURCE_DIRECTORY = Path(fedvault.__file__).parent
PAGE = (Path(__file__).parents[2] / "docs" / "architecture.md").read_text().partition("## Source layout")[2]
# The page's table has one row for each layer, lowest first.
LAYERS = {
    package: index
    for index, cell in enumerate(re.findall(r"^\| (`[^|]+) \|", PAGE, re.MULTILINE))
    for package in re.findall(r"`([\w.]+)`", cell)
}


def find_package(module):
    """Return the longest listed prefix of `module`, or None."""
    return max(
        (name for name in LAYERS if f"{module}.".startswith(f"fedvault.{name}.")), key=len, default=None
    )


def find_upward_imports(package, source):
    modules = []
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            modules += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            modules += [f"{'fedvault' if node.level else node.module}.{alias.name}" for alias in node.names]
    return [
        module
        for module in modules
        if module.startswith("fedvault")
        and (target := find_package(module)) != package
        and LAYERS.get(target, len(LAYERS)) >= LAYERS[package]
    ]


def test_every_module_imports_only_its_package_and_lower_layers():
    violations = {}
    for path in set(SOURCE_DIRECTORY.rglob("*.py")) - set(SOURCE_DIRECTORY.glob("__*__.py")):
        module = ".".join(path.relative_to(SOURCE_DIRECTORY.parent).with_suffix("").parts)
        assert find_package(module), f"{module} is in no layer"
        if imports := find_upward_imports(find_package(module), path.read_text()):
            violations[module] = imports
    assert violations == {}


@pytest.mark.parametrize(
    ("package", "source"),
    [
        ("remote", "from fedvault.client.api import Client"),
        ("services.storage", "def run():\n    import fedvault.services.validator.service"),
        ("audit", "from fedvault.audit import online"),
        ("adapters", "from fedvault import Client"),
    ],
)
def test_upward_import_is_detected(package, source):
    assert find_upward_imports(package, source)
