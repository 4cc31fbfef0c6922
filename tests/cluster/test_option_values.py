"""An unset shell variable or a leading zero does not change what a command means."""

import re

import pytest

from harness import REPOSITORY_DIRECTORY, get_program_path, run_program
from harness.literal_batches import COMMON_KEYS, write_literal_batch


def get_refusal(directory, *arguments):
    result = run_program(get_program_path(), *arguments, check=False, cwd=directory, env={})
    assert result.returncode > 0
    return result.stderr


def test_no_option_takes_the_next_argument_for_an_absent_value(tmp_path):
    reference = (REPOSITORY_DIRECTORY / "docs/reference/commands.md").read_text()
    option_count = 0
    for command in re.findall(r"Usage: fidelis((?: [a-z-]+)+)", reference):
        help_text = run_program(get_program_path(), *command.split(), "--help").stdout
        for option in re.findall(r"(?m)^  (?:-\w,)?(--[a-z-]+) (?!Excludes|Needs)\S", help_text):
            option_count += 1
            for arguments in ([f"{option}=", "x"], [option, ""], [option, "--config=x"]):
                message = get_refusal(tmp_path, *command.split(), *arguments)
                assert re.match(f"{option}: the value is (empty|missing)", message), command
    assert option_count > 100


def test_short_option_does_not_take_another_option(tmp_path):
    for option in ("-o", "-Ho"):
        assert "the value is missing before -sA" in get_refusal(tmp_path, "view", option, "-sA")


@pytest.mark.parametrize(
    "option", ["--batch", "--callable", "--spill-directory", "--stats", "--position-fields"]
)
def test_no_option_of_ingest_takes_the_first_file(shared_cluster, tmp_path, option):
    names = ["chr1.gvcf", "chr2.gvcf"]
    for name in names:
        write_literal_batch(tmp_path / name, ["A"], [f"{name[:4]}:5 A G . . GT 0/1"])
    options = ["--unlisted=reference", *(["--batch=a"] if option != "--batch" else []), option]
    result = shared_cluster.run_command("ingest", *options, *names, cwd=tmp_path, check=False)
    assert (result.returncode, names[0] in result.stderr) == (1, True)


@pytest.mark.parametrize("text", ["010", "0010", "+010"])
def test_integer_with_leading_zeros_is_decimal(batches, text):
    batches.add_batch(["5 A G . . GT:GQ 0/1:9 0/1:10"], keys=[*COMMON_KEYS, "FORMAT GQ 1 Integer"])
    options = [f"--min-gq={text}", "--threads=08", "--memory-limit=0900M"]
    assert batches.view_cells(*options) == ["5 G ./.:9 0/1:10"]
