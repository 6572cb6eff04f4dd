"""Makes a site of the manual, whose pages are written to be read in the repository.

The README is the front page, and its table of pages is the navigation. A link to any other file of the
repository must lead to one that exists. It is rewritten to begin with `REPOSITORY_URL`, or else to lead
into this checkout.
"""

import logging
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

from mkdocs.config.defaults import MkDocsConfig
from mkdocs.structure.files import File, Files
from mkdocs.structure.pages import Page

ROOT = Path(__file__).resolve().parents[2]
DOCS = ROOT / "docs"
OUTSIDE_PAGES = {
    "index.md": "README.md",
    "changelog.md": "CHANGELOG.md",
    "contributing.md": "CONTRIBUTING.md",
}
LINK = re.compile(r"\]\((?!\w+:|#)([^)#\s]+)(#[^)]*)?\)")

log = logging.getLogger("mkdocs.hooks")


def on_config(config: MkDocsConfig) -> None:
    table = (ROOT / "README.md").read_text().split("## The manual")[1].split("\n## ")[0]
    config.nav = [{"Overview": "index.md"}]
    for task, cell in re.findall(r"^\| (.+?) \| (\[.+) \|$", table, re.MULTILINE):
        links = re.findall(r"\[(.+?)\]\((.+?)\)", cell)
        config.nav.append({task: [{title: uri} for title, path in links if (uri := _in_site(ROOT / path))]})
    config.nav.append({"Reference": [{"The command": "command.md"}, {"The Python package": "package.md"}]})


def on_files(files: Files, config: MkDocsConfig) -> None:
    pages = {uri: (ROOT / name).read_text() for uri, name in OUTSIDE_PAGES.items()}
    pages["command.md"] = "# The command\n\n" + "".join(_help_sections([]))
    pages["package.md"] = "# The Python package\n\n::: lockstep\n"
    for uri, content in pages.items():
        files.append(File.generated(config, uri, content=content))


def on_page_markdown(markdown: str, page: Page, **_: object) -> str:
    folder = ROOT if page.file.src_uri in OUTSIDE_PAGES else DOCS

    def rewrite(link: re.Match[str]) -> str:
        target = (folder / link[1]).resolve()
        if not target.exists():
            log.warning("%s links to %s, which does not exist", page.file.src_uri, link[1])
        repository = os.environ.get("REPOSITORY_URL", ROOT.as_uri())
        return f"]({_in_site(target) or f'{repository}/{target.relative_to(ROOT)}'}{link[2] or ''})"

    return LINK.sub(rewrite, markdown)


def _in_site(path: Path) -> str | None:
    if path.parent == DOCS:
        return path.name
    return next((uri for uri, name in OUTSIDE_PAGES.items() if path == ROOT / name), None)


def _help_sections(words: list[str]) -> Iterator[str]:
    """Gives a section with the help of this subcommand, and one for each subcommand of it."""
    text = subprocess.check_output([os.environ["LOCKSTEP"], *words, "--help"], text=True)
    yield f"## {' '.join(['lockstep', *words])}\n\n```text\n{text}```\n\n"
    commands = text.partition("\nCommands:\n")[2].partition("\n\n")[0]
    for name in re.findall(r"^  (?!help )(\S+)", commands, re.MULTILINE):
        yield from _help_sections([*words, name])
