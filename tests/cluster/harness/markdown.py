"""Checks the relative links of Markdown files."""

import re
from collections.abc import Iterable
from pathlib import Path


def read_prose(page: Path) -> str:
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.M | re.S)


def list_anchors(page: Path) -> list[str]:
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)", read_prose(page), re.M)]


def list_dead_links(pages: Iterable[Path]) -> list[str]:
    dead_links = []
    for page in pages:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", read_prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                dead_links.append(f"{page}: {path}#{anchor}")
    return dead_links
