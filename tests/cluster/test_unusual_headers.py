"""Legal headers that exceed a message, or that htslib cannot parse."""

import base64
import random

import pytest

from harness import run_program
from harness.ingest_checks import withdraw_batches_at_exit
from harness.literal_batches import write_literal_batch


def write_input(path, header_lines, records):
    text = write_literal_batch(path, ["S"], records).read_text()
    path.write_text(text.replace("#CHROM", "\n".join([*header_lines, "#CHROM"])))
    return path


@pytest.mark.parametrize("options", [[], ["--part=1/1"]])
def test_filter_names_with_brackets(store, tmp_path, options):
    names = ["QD<2", "FS>60", "a>1||b<2", "<paired>", "LowQual", "undeclared<1"]
    lines = [f'##FILTER=<ID={name},Description="x < 1">' for name in names[:4]]
    records = [f"{index + 1} A G {name} . GT 0/1" for index, name in enumerate(names)]
    with withdraw_batches_at_exit(store):
        store.ingest_batch("filters", *options, write_input(tmp_path / "a.vcf", lines, records))
        store.ingest_batch("filters", "--commit")
        assert set(lines) <= set(store.run_command("view", "-h").stdout.splitlines())
        assert [row.split()[6] for row in store.view_records("-H")] == names
        assert [row.split()[1] for row in store.view_records("-H", "-f", "FS>60")] == ["2"]
        store.run_command("view", "-o", tmp_path / "a.bcf")
    result = run_program("bcftools", "query", "-f", r"%FILTER\n", tmp_path / "a.bcf")
    expected = ["QD%3C2", "FS%3E60", "a%3E1||b%3C2", "<paired>", "LowQual", "undeclared%3C1"]
    assert (result.stdout.split(), result.stderr) == (expected, "")


def test_part_with_a_header_above_the_message_size(store, tmp_path):
    lines = [f"##command{index}={'a' * 2**20}" for index in range(65)]
    path = write_input(tmp_path / "a.vcf", lines, ["5 A G . . GT 0/1"])
    with withdraw_batches_at_exit(store):
        for _ in range(2):
            store.ingest_batch("large", "--part=1/1", path)
        store.ingest_batch("large", "--commit")
        assert set(lines) <= set(store.run_command("view", "-h").stdout.splitlines())


def test_incompressible_header_is_refused_before_the_records(store, tmp_path):
    line = "##key=" + base64.b64encode(random.Random(1).randbytes(32 << 20)).decode()
    path = write_input(tmp_path / "a.vcf", [line], ["invalid A G . . GT 0/1"])
    with pytest.raises(RuntimeError, match="shorten its header"):
        store.ingest_batch("random", path)
