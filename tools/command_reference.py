"""Prints docs/reference/commands.md: the help text of each command of a `fidelis` program."""

import argparse
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

INTRODUCTION = """\
# Commands

The output of `fidelis COMMAND --help`; `make docs` regenerates this page. Every command accepts
`--help`, and `--config FILE` in place of `$FIDELIS_CONFIG`.
"""
COMMON_OPTION = re.compile(r"^  (--config|(-h,)?--help) .*\n", re.MULTILINE)


def read_help_texts(program: Path, command: tuple[str, ...] = ()) -> Iterator[tuple[str, str]]:
    """Yields the name and the help text of each command that has no subcommands."""
    help_text = subprocess.check_output([program, *command, "--help"], text=True)
    subcommands = re.findall(r"^  (\S+)", help_text.partition("Subcommands:\n")[2], re.MULTILINE)
    if not subcommands:
        yield " ".join(command), help_text
    for subcommand in sorted(subcommands):
        yield from read_help_texts(program, (*command, subcommand))


def format_reference(program: Path) -> str:
    index = ["| Command | Purpose |", "|---|---|"]
    sections = []
    for name, help_text in read_help_texts(program):
        purpose, usage = COMMON_OPTION.sub("", help_text).split("\n", 1)
        usage = re.sub(r"\n{3,}", "\n\n", usage.replace("Options:\n\n", "")).strip()
        index.append(f"| [`{name}`](#{name.replace(' ', '-')}) | {purpose} |")
        sections.append(f"## {name}\n\n```\n{usage}\n```\n")
    return "\n".join([INTRODUCTION, *index, "", *sections])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    print(format_reference(parser.parse_args().program), end="")


if __name__ == "__main__":
    main()
