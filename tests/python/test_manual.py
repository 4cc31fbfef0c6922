"""Runs the `sh` and `python` blocks of the manual's tutorials, in order.

A `text` block lists lines that the block before it must print, apart from their spacing.
"""

import os
import re
import shlex
import sys
from pathlib import Path

from harness import REPOSITORY_DIRECTORY, get_program_path, run_program

DOCS_DIRECTORY = REPOSITORY_DIRECTORY / "docs"
GUIDE_PAGE_NAMES = [
    "first-store.md",
    "ingest.md",
    "queries.md",
    "results.md",
    "analyses.md",
    "python.md",
    "freezes-and-withdrawal.md",
]
CODE_BLOCK = re.compile(
    r"(?<!<!-- Not run by the tests\. -->\n)^```(sh|python)\n(.*?)^```\n(?:\n```text\n(.*?)^```)?",
    re.DOTALL | re.MULTILINE,
)
BLOCK_SEPARATOR = "end of the block"


def split_lines(text: str) -> list[list[str]]:
    return [line.split() for line in text.splitlines()]


def run_pages(paths: list[Path], directory: Path) -> None:
    """One shell runs all pages. The Python blocks of a page form one program."""
    blocks = []
    for path in paths:
        page_blocks = CODE_BLOCK.findall(path.read_text())
        assert page_blocks, path
        blocks += [(code, output) for language, code, output in page_blocks if language == "sh"]
        if program := "".join(code for language, code, _ in page_blocks if language == "python"):
            blocks.append((f"python -c {shlex.quote(program)}\n", ""))
    script = "".join(f"{code}echo {BLOCK_SEPARATOR}\n" for code, _ in blocks)
    (directory / "pages.sh").write_text(script)
    search_path = [get_program_path().parent, Path(sys.executable).parent, os.environ["PATH"]]
    environment = {
        **os.environ,
        "PATH": os.pathsep.join(map(str, search_path)),
        "EXAMPLES": str(DOCS_DIRECTORY / "examples"),
    }
    arguments = ["bash", "-eux", "-o", "pipefail", "pages.sh"]
    outputs = run_program(*arguments, cwd=directory, env=environment).stdout.split(BLOCK_SEPARATOR)
    mismatches = [
        f"{code}printed:{output}"
        for (code, expected_output), output in zip(blocks, outputs[:-1], strict=True)
        if any(line not in split_lines(output) for line in split_lines(expected_output))
    ]
    assert not mismatches, "\n".join(mismatches)


def stop_clusters(directory: Path) -> None:
    for path in directory.glob("*/deployment.json"):
        run_program(get_program_path(), "cluster", "down", path.parent)


def test_guide_examples_print_the_documented_output(directory, exit_stack):
    exit_stack.callback(stop_clusters, directory)
    run_pages([DOCS_DIRECTORY / "guide" / name for name in GUIDE_PAGE_NAMES], directory)


def test_rehearsal_keeps_the_records_through_each_loss(directory, exit_stack):
    exit_stack.callback(stop_clusters, directory)
    run_pages([DOCS_DIRECTORY / "operations/rehearsal.md"], directory)
