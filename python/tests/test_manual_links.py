"""Checks that every relative link in the Markdown pages names an existing file and heading."""

import re
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
PAGE_PATTERNS = ["*.md", "docs/**/*.md", "journal/*.md"]


def read_without_code_blocks(page):
    text = page.read_text(encoding="utf-8")
    return re.sub(r"^ *```.*?^ *```", "", text, flags=re.MULTILINE | re.DOTALL)


def list_anchors(page):
    """Returns the anchor of each heading: lower case, without punctuation, hyphens for spaces."""
    headings = re.findall(r"^#+ (.+)$", read_without_code_blocks(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_broken_links(page):
    prose = re.sub(r"`[^`\n]*`", "", read_without_code_blocks(page))
    broken_links = []
    for link in re.findall(r"\]\(([^)\s]+)\)", prose):
        if "://" in link:
            continue
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def test_relative_links_resolve():
    pages = [page for pattern in PAGE_PATTERNS for page in REPOSITORY.glob(pattern)]
    assert REPOSITORY / "README.md" in pages
    broken_links = [
        f"{page.relative_to(REPOSITORY)}: {link}"
        for page in pages
        for link in list_broken_links(page)
    ]
    assert broken_links == []


def test_missing_file_and_missing_heading_are_reported(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# A `title`\n\n```sh\n# comment\n```\n\n"
        "[1](#a-title) [2](page.md#a-title) [3](absent.md) [4](page.md#comment)\n"
    )
    assert list_broken_links(page) == ["absent.md", "page.md#comment"]
