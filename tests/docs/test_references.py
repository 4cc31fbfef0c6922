"""The links of the manual resolve, and the tests that it names exist."""

import functools
import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), ROOT / "journal/README.md"])
TEST_NAME = re.compile(r"`(?:[\w/]+/)?(test_\w+|\w+Test\b|[a-z_]+_test\b)(?:\.([A-Z]\w+))?")


def read_prose(path: Path) -> str:
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


@functools.cache
def list_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), flags=re.MULTILINE)
    anchors = {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}
    return anchors | set(re.findall(r'<a name="([^"]+)">', read_prose(path)))


def list_links(page: Path) -> list[tuple[Path, str]]:
    """Returns the path and the anchor of each link within the repository."""
    links = re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", read_prose(page))
    return [((page.parent / name).resolve() if name else page, anchor) for name, anchor in links]


def test_links_resolve() -> None:
    broken_links = [
        f"{page.name}: {path.name}#{anchor}"
        for page in PAGES
        for path, anchor in list_links(page)
        if not path.exists() or (anchor and anchor not in list_anchors(path))
    ]
    assert broken_links == []


def test_every_page_is_in_an_index() -> None:
    indexes = (ROOT / "README.md", ROOT / "docs/README.md", ROOT / "docs/internals/format.md")
    linked_paths = {path for index in indexes for path, _ in list_links(index)}
    pages = set(ROOT.glob("docs/**/*.md"))
    assert sorted(page.name for page in pages - linked_paths) == []


def test_named_tests_exist() -> None:
    paths = [path for path in ROOT.glob("tests/**/*") if path.suffix in (".py", ".cc", ".h")]
    names = {name for path in paths for name in re.findall(r"\w+", f"{path} {path.read_text()}")}
    unknown_names = [
        f"{page.name}: {suite} {case}"
        for page in PAGES
        for suite, case in TEST_NAME.findall(read_prose(page))
        if suite not in names or not any(name.startswith(case) for name in names)
    ]
    assert unknown_names == []


def test_example_commands_use_existing_options() -> None:
    reference = (ROOT / "docs/reference/commands.md").read_text()
    help_texts = dict(re.findall(r"^## (.*?)\n\n```(.*?)```", reference, re.MULTILINE | re.DOTALL))
    command_pattern = rf"\bfidelis ({'|'.join(help_texts)})\b([^`|;#\n]*)"
    pages = [ROOT / "README.md", *ROOT.glob("docs/**/*.md")]
    unknown_options = [
        f"{page.name}: {command} {option}"
        for page in pages
        for command, arguments in re.findall(command_pattern, page.read_text().replace("\\\n", ""))
        for option in re.findall(r"--[a-z-]+", arguments)
        if option not in re.findall(r"--[a-z-]+", f"--config --help {help_texts[command]}")
    ]
    assert unknown_options == []
