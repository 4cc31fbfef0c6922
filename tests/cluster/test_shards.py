"""The shards of a query concatenate to its whole result."""

import os
import random
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import REPOSITORY_DIRECTORY, get_program_path, read_bcftools_records, run_program
from harness.literal_batches import write_literal_batch

# Rows that span boundaries, and alleles whose position moves when they are split.
SITES = [
    "A C . .",
    "A C,G . .",
    "AAAAAAAA A . .",
    "AAAAAA AAAAAT,CAAAAA . .",
    "A <DEL> . END={end}",
    "A <NON_REF> . END={end}",
]
DIGEST_PREFIX = "##fidelis_snapshot_digest="


def write_batch(path, contigs, positions):
    """A freeze resolves positions below 65,536 only by the lengths of the contigs."""
    generator = random.Random(path.name)
    records = []
    for contig in contigs:
        for position in positions:
            site = generator.choice(SITES).format(end=position + generator.randrange(1, 90))
            calls = ["0/0"] if "NON_REF" in site else ["0/0", "0/1", "1/1"]
            records.append(
                f"{contig}:{position} {site} GT {' '.join(generator.choices(calls, k=3))}"
            )
    write_literal_batch(path, [f"{path.stem}{index}" for index in range(3)], records)
    path.write_text(re.sub("(##contig=<ID=chr[12])>", r"\1,length=200>", path.read_text()))
    return path


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    directory = tmp_path_factory.mktemp("input")
    for name, step in [("a", 2), ("b", 3)]:
        path = write_batch(directory / f"{name}.vcf", ["chr2", "chr1"], range(1, 200, step))
        cluster.ingest_batch(name, "--unlisted=missing", path)
    cluster.run_command("freeze", "create", "first")
    return cluster


def run_shards(store, shard_count, *arguments):
    """Returns the lines of each shard."""

    def run_shard(number):
        return store.run_command(*arguments, f"--shard={number}/{shard_count}").stdout.splitlines()

    with ThreadPoolExecutor(4) as pool:
        return list(pool.map(run_shard, range(1, shard_count + 1)))


def find_digests(shards):
    return {next(line for line in lines if line.startswith(DIGEST_PREFIX)) for lines in shards}


@pytest.mark.parametrize(
    "regions", [[], ["-r", "chr1:20-22,chr1:60-61,chr1:99,chr2:150-152"], ["-r", "chr1:210-220"]]
)
@pytest.mark.parametrize(
    "query",
    [
        ["view"],
        ["view", "--batch=a"],
        ["view", "--merge-alleles"],
        ["view", "-s", "b1", "--split-alleles"],
        ["count"],
        ["calls"],
    ],
)
def test_shards_concatenate_to_the_whole_result(store, query, regions):
    arguments = [*query, *regions, "--freeze=first", "-H"]
    expected = store.run_command(*arguments).stdout.splitlines()
    assert expected
    assert [line for lines in run_shards(store, 7, *arguments) for line in lines] == expected


def test_shards_have_similar_row_counts(store):
    row_counts = list(map(len, run_shards(store, 5, "view", "-H", "--freeze=first")))
    assert max(row_counts) < 1.3 * min(row_counts)


def test_more_shards_than_positions_leave_some_empty(store):
    arguments = ["view", "-H", "--freeze=first", "-r", "chr1:50-51"]
    shards = [lines for lines in run_shards(store, 5, *arguments) if lines]
    assert len(shards) == 2
    assert shards[0] + shards[1] == store.run_command(*arguments).stdout.splitlines()


def test_withdrawals_change_the_digest_but_not_the_boundaries(store, tmp_path):
    def run_query(*options):
        return run_shards(store, 4, *options, "--freeze=second")

    store.ingest_batch("c", write_batch(tmp_path / "c.vcf", ["chr1", "chr3"], range(150, 300)))
    store.run_command("freeze", "create", "second")
    expected = run_query("view", "-H", "--batch=a")
    digests = find_digests(run_query("view"))
    store.ingest_batch("d", write_batch(tmp_path / "d.vcf", ["chr2"], range(1, 99)))
    assert len(digests) == 1
    assert find_digests(run_query("count")) == find_digests(run_query("calls")) == digests
    for digest_count, withdrawal in enumerate([["c0"], ["--batch", "c"]], 2):
        store.run_command("withdraw", "--yes", *withdrawal)
        assert run_query("view", "-H", "--batch=a") == expected
        digests |= find_digests(run_query("view"))
        assert len(digests) == digest_count


def test_slurm_array_example(store, tmp_path):
    script = REPOSITORY_DIRECTORY / "docs" / "examples" / "export_shard.sh"
    environment = {**store.environment, "PATH": f"{get_program_path().parent}:{os.environ['PATH']}"}
    for task in "123":
        run_program(
            script, "first", 3, tmp_path / "x", env={**environment, "SLURM_ARRAY_TASK_ID": task}
        )
    paths = sorted(tmp_path.glob("x.*.bcf"))
    run_program("bcftools", "concat", "--naive", "-o", tmp_path / "all.bcf", *paths)
    records = read_bcftools_records(tmp_path / "all.bcf", has_computed_frequency=True)
    assert records == store.view_records("--freeze=first")


def test_invalid_shards_are_refused(store):
    for options, message in [
        (["--shard=1/2"], "--shard needs --freeze"),
        (["--freeze=first", "--shard", ""], "--shard: the value is empty"),
        (["--shard=1/2", "--freeze=frist"], 'unknown freeze "frist"'),
        (["--shard=1/2", "--freeze=first", "-r", "chr2,chr9"], "chr9"),
        *(
            (["--freeze=first", "--shard", text], "is not I/N")
            for text in ["2", "0/2", "3/2", "-1/2", "1/2x", "1/99999999999"]
        ),
    ]:
        result = store.run_command("view", *options, check=False)
        assert result.returncode != 0 and message in result.stderr and not result.stdout
