"""The documents' relative links lead to files and headings that exist, and the journal's index is whole."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PATTERNS = [
    "*.md",
    "docs/*.md",
    "journal/*.md",
    "audit/*.md",
    "bench/*/*.md",
    "crates/*/*.md",
    "deploy/*/*.md",
]


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def relative_links(page):
    links = re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))
    return [link for link in links if "://" not in link]


def anchors(page):
    """As GitHub makes them from headings."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def resolves(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def test_every_relative_link_and_anchor_resolves():
    pages = [page for pattern in PATTERNS for page in ROOT.glob(pattern)]
    links = [(page, link) for page in pages for link in relative_links(page)]
    assert len(links) > 100
    assert [f"{page.relative_to(ROOT)}: {link}" for page, link in links if not resolves(page, link)] == []


def test_the_journals_index_has_a_line_for_every_page():
    index = ROOT / "journal/README.md"
    pages = {page.name for page in index.parent.glob("*.md")} - {index.name}
    assert pages - set(relative_links(index)) == set()
