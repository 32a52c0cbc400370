"""Every relative link in the Markdown files resolves, and so does every page that the source names."""

import re
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
DIRECTORIES = ("benchmarks", "deploy", "docs", "examples", "journal", "src", "tests")


def read_prose(path):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", path.read_text())


def list_anchors(path):
    headings = re.findall(r"^#+ (.+)$", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def find_broken_links(page):
    broken_links = []
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", re.sub(r"`[^`]*`", "", read_prose(page))):
        name, _, anchor = link.partition("#")
        target = page.parent / name if name else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def list_files(pattern):
    paths = [path for name in DIRECTORIES for path in (REPOSITORY / name).rglob(pattern)]
    return [*REPOSITORY.glob(pattern), *paths]


def test_every_link_and_anchor_resolves():
    results = {str(page.relative_to(REPOSITORY)): find_broken_links(page) for page in list_files("*.md")}
    assert {"README.md", "CHANGELOG.md", "docs/formats.md", "journal/README.md"} <= results.keys()
    assert {name: links for name, links in results.items() if links} == {}


def test_missing_page_and_missing_anchor_are_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A `b.c`\n[1](#a-bc) [2](page.md#d) [3](other.md) `[4](code)`\n```\n# d\n```\n")
    assert find_broken_links(page) == ["page.md#d", "other.md"]


def test_pages_and_sections_that_the_source_names_exist():
    text = "".join(path.read_text() for path in list_files("*.py") + list_files("*.yml"))
    references = re.findall(r"(?:[Ss]ee '?([A-Z][\w ]+)'? in )?\b((?:docs|journal)/[\w-]+\.md)", text)
    assert any(title for title, _ in references)
    for title, name in references:
        assert (REPOSITORY / name).exists(), name
        assert not title or f"# {title}\n" in (REPOSITORY / name).read_text(), (name, title)
