"""Commands that are blocked on their output while a withdrawal is acknowledged and erased."""

import subprocess

import pytest

# Far more rows than a count has in flight, so that most tiles are read after the erasure.
SITE_COUNT = 600_000
HEADER = """##fileformat=VCFv4.2
##contig=<ID=contig1>
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t"""
WARNING = "warning: a sample was withdrawn"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(coordinator_options={"maintenance.erasure_delay_seconds": 0})


@pytest.fixture
def ingest_calls(cluster, tmp_path):
    """Returns a function that ingests a batch in which each sample has one call at every site."""

    def ingest_batch(batch_name, **calls):
        path = tmp_path / f"{batch_name}.vcf"
        suffix = "\t".join([".", "A", "G", ".", ".", ".", "GT", *calls.values()])
        records = (f"contig1\t{position}\t{suffix}\n" for position in range(1, SITE_COUNT + 1))
        path.write_text(HEADER + "\t".join(calls) + "\n" + "".join(records))
        cluster.ingest_batch(batch_name, path, wait=True)

    return ingest_batch


def run_across_withdrawal(cluster, commands, *withdrawal_arguments):
    """Runs `commands` concurrently, and erases after the first row of each."""
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    processes = [cluster.start_command(*command, "-H", **pipes) for command in commands]
    first_rows = [process.stdout.readline() for process in processes]
    cluster.run_command("withdraw", "--yes", *withdrawal_arguments)
    cluster.wait_for_chunks()
    results = []
    for process, first_row in zip(processes, first_rows, strict=True):
        with process:
            output, errors = first_row + process.stdout.read(), process.stderr.read()
        results.append(
            subprocess.CompletedProcess(process.args, process.returncode, output, errors)
        )
    return results


def list_distinct_values(result, first_column):
    """Checks that every site has a row, and returns the distinct values from `first_column` on."""
    assert result.returncode == 0, result.stderr
    rows = [line.split("\t") for line in result.stdout.splitlines()]
    assert len(rows) == SITE_COUNT
    assert all(int(row[1]) == position for position, row in enumerate(rows, 1))
    return list(dict.fromkeys(" ".join(row[first_column:]) for row in rows))


def list_distinct_counts(result):
    """Returns AC, AN, AF, N_HET, N_HOM, N_HEMI, N_NONCARRIER, N_MISSING, N_UNLISTED, CARRIERS."""
    rows = (values.split(" ") for values in list_distinct_values(result, 4))
    return list(dict.fromkeys(" ".join(row[:9] + row[10:11]) for row in rows))


def test_count_finishes_unless_it_names_the_erased_sample(cluster, ingest_calls):
    ingest_calls("a", a1="1/1", a2="0/0", a3="0/1")
    count = ("count", "--carriers")
    commands = [count, (*count, "-s", "^a2"), (*count, "-s", "a2,a3"), (*count, "-s", "a1,a3")]
    unnamed, excluding, others, named = run_across_withdrawal(cluster, commands, "a1")

    assert list_distinct_counts(unnamed) == ["3 6 0.5 1 1 0 1 0 0 a1,a3", "1 4 0.25 1 0 0 1 1 0 a3"]
    assert WARNING in unnamed.stderr
    assert list_distinct_counts(excluding) == [
        "3 4 0.75 1 1 0 0 0 0 a1,a3",
        "1 2 0.5 1 0 0 0 1 0 a3",
    ]
    assert WARNING in excluding.stderr
    assert list_distinct_counts(others) == ["1 4 0.25 1 0 0 1 0 0 a3"]
    assert not others.stderr
    assert named.returncode != 0
    assert "a selected sample was withdrawn" in named.stderr


def test_commands_finish_unless_they_depend_on_the_withdrawn_batch(cluster, ingest_calls):
    ingest_calls("a", a1="1/1")
    cluster.run_command("freeze", "create", "only-a")
    ingest_calls("b", b1="0/0", b2="0/1")
    view = ("view", "--memory-limit=128KiB", "--threads=2")
    count = ("count", "--carriers")
    selections = [(), ("--batch", "a,b"), ("-s", "a1,b1"), ("--freeze", "only-a")]
    commands = [(*command, *selection) for selection in selections for command in (view, count)]
    viewed, counted, *dependents = run_across_withdrawal(cluster, commands, "--batch", "a")

    assert list_distinct_values(viewed, 9) == ["1/1 0/0 0/1", "./. 0/0 0/1"]
    assert WARNING in viewed.stderr
    first_counts, *later_counts = list_distinct_counts(counted)
    assert first_counts == "3 6 0.5 1 1 0 1 0 0 a1,b2"
    assert later_counts
    # a1 is missing at the sites that the count had read from its batch, and unlisted at the others.
    assert set(later_counts) <= {"1 4 0.25 1 0 0 1 1 0 b2", "1 4 . 1 0 0 1 0 1 b2"}
    assert WARNING in counted.stderr
    for result in dependents:
        assert result.returncode != 0, result.args
        assert 'batch "a" has been withdrawn' in result.stderr
