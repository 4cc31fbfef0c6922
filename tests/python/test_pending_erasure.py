"""Spans and FORMAT keys are those of the remaining samples before, during and after the erasure."""

import random
import subprocess

import fidelis
from harness import wait_until
from harness.literal_batches import COMMON_KEYS, write_literal_batch
from harness.users import add_user

KEYS = [*COMMON_KEYS, "FORMAT PID 1 String", "FORMAT AD R Integer", "FORMAT PQ 1 Float"]
LENGTH_KEYS = [*KEYS, "FORMAT LEN 1 Integer"]
SAMPLES = [f"S{index}" for index in range(7)]
VALUES = {"PID": "5_A_C", "AD": "3,4", "PQ": "1.5"}
# The last two are reached only by blocks of the withdrawn sample.
REGIONS = "chr1:500-520,chr1:3001,chr1:20000-41000,chr1:70000,chr2:900"


def format_record(site, columns):
    """Omits each optional key without a value."""
    columns = {
        key: cells for key, cells in columns.items() if key not in VALUES or set(cells) != {"."}
    }
    return " ".join([site, ":".join(columns), *map(":".join, zip(*columns.values(), strict=True))])


def make_records(first_sample_index):
    """Omits the variants that only the earlier samples carry."""
    generator = random.Random(1)
    records = []
    for locus in [*range(10, 60_000, 10), "chr2:100"]:
        is_block = locus == "chr2:100" or generator.random() < 0.6
        calls = ["0/0", "./."] if is_block else ["0/1", "./.", "./."]
        columns = {"GT": generator.choices(calls, k=len(SAMPLES))}
        if is_block:
            columns["LEN"] = generator.choices([".", ".", ".", ".", "5", "25"], k=len(SAMPLES))
            columns["LEN"][0] = generator.choice(["3", "45"])
            if locus in (1000, 1010, 1020, 30_000, 30_010, "chr2:100"):
                columns["LEN"][0] = "90000"
        for key, value in VALUES.items():
            columns[key] = generator.choices([".", value], [7, 1], k=len(SAMPLES))
        if "0/1" in columns["GT"] and "0/1" not in columns["GT"][first_sample_index:]:
            continue
        columns = {key: cells[first_sample_index:] for key, cells in columns.items()}
        records.append(format_record(f"{locus} A {'<*>' if is_block else 'G'} . .", columns))
    return records


def ingest_records(cluster, path, samples, records, keys):
    write_literal_batch(path, samples, records, keys)
    cluster.ingest_batch(path.stem, "--extent-size=1", "--samples-per-tile=2", path, wait=True)


def convert_arrays(arrays):
    """Text, in which NaN equals NaN."""
    names = ["variant_position", "variant_length", "call_genotype", "call_AD", "call_PQ"]
    return [str(arrays[name].__array__().tolist()) for name in names]


def list_queries(cluster, config_path):
    def run_command(command):
        return cluster.run_command(*command.split(), "--config", config_path, text=False).stdout

    def read_arrays(**options):
        with fidelis.connect(config_path, thread_count=2) as client:
            return convert_arrays(client.read(REGIONS, **options))

    commands = [
        "view -sS3",
        "view -sS1,S6 --layout=sample --memory-limit=128KiB",
        "view -sS1,S6 -Ou --fields=GT,PQ",
        "view -sS2 --split-alleles",
        "view -sS4 --non-reference",
        "view -s^S5 --merge-alleles",
        "view --batch=blocks -G --no-info -Ou",
        "view",
        "count",
        "calls",
    ]
    commands += [f"{command} -r{REGIONS}" for command in commands]
    commands += ["view -rchr1:70000", "count -rchr1:70000"]
    queries = {command: lambda command=command: run_command(command) for command in commands}
    return queries | {"read": read_arrays, "read S3": lambda: read_arrays(samples=["S3"])}


def test_answers_equal_those_of_a_batch_without_the_sample(cluster, tmp_path):
    records = [f"{position} A <*> . . GT:LEN 0/0:25" for position in range(10, 60_000, 50)]
    ingest_records(
        cluster, tmp_path / "other.vcf", ["other"], [*records, "70000 A G . . GT 0/1"], LENGTH_KEYS
    )
    ingest_records(cluster, tmp_path / "blocks.vcf", SAMPLES[1:], make_records(1), LENGTH_KEYS)
    config_path = add_user(cluster, "reader", "reader") / "client.toml"
    queries = list_queries(cluster, config_path)
    client = fidelis.connect(config_path, thread_count=2)
    options = {"samples": ["S3"], "chunk_row_count": 500}
    expected = {name: run_query() for name, run_query in queries.items()}
    expected["dataset"] = convert_arrays(client.open_dataset(REGIONS, **options))
    cluster.run_command("withdraw", "--yes", "--batch=blocks")

    ingest_records(cluster, tmp_path / "blocks.vcf", SAMPLES, make_records(0), LENGTH_KEYS)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", SAMPLES[0])
    dataset = client.open_dataset(REGIONS, **options)
    queries["dataset"] = lambda: convert_arrays(dataset)

    def check_answers():
        """Returns whether the erasure was complete before the queries."""
        is_complete = cluster.get_status()["erasure"]["has_erased_cells"]
        assert [name for name, run_query in queries.items() if run_query() != expected[name]] == []
        return is_complete

    assert not check_answers()
    cluster.run_command("admin", "resume-maintenance")
    wait_until(check_answers, timeout=600)


def test_dataset_shape_reveals_no_withdrawn_key(cluster, tmp_path):
    records = ["5 A G . . GT:PL 0/1:9,0,9 0/0:. 0/1:."]
    ingest_records(
        cluster, tmp_path / "a.vcf", SAMPLES[:3], records, [*KEYS, "FORMAT PL G Integer"]
    )
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", SAMPLES[0])
    with fidelis.connect(cluster.config_path) as client:
        for samples in (None, ["S1"]):
            assert client.open_dataset(samples=samples)["call_PL"].values[0, 0].tolist() == [-1]


def test_further_withdrawal_fails_only_a_subset_that_may_depend_on_it(cluster, tmp_path):
    positions = range(1, 60_000)
    for name, last_cell in (("shared", "0/1:x"), ("private", "0/1:.")):
        records = [f"{index} A G . . GT:PID 0/1:. 0/1:x 0/1:x {last_cell}" for index in positions]
        samples = [f"{name}{index}" for index in range(4)]
        ingest_records(cluster, tmp_path / f"{name}.vcf", samples, records, KEYS)
    cluster.run_command("admin", "pause-maintenance")
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    for name in ("shared", "private"):
        cluster.run_command("withdraw", "--yes", f"{name}1")
        options = ["-H", f"-s{name}0", "--memory-limit=128KiB"]
        with cluster.start_command("view", *options, **pipes) as process:
            output = process.stdout.readline()
            cluster.run_command("withdraw", "--yes", f"{name}2")
            lines = (output + process.stdout.read()).splitlines()
            errors = process.stderr.read()
        rows = [line.split("\t") for line in lines if line.startswith("chr1")]
        assert {row[8] for row in rows} == {"GT:PID"}
        if name == "shared":
            assert (process.returncode, len(rows)) == (0, len(positions)), errors
        else:
            assert process.returncode == 1
            assert "may change the FORMAT keys" in errors
