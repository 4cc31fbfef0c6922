"""Masks treat a FORMAT key that a withdrawal removed as absent (S61).

The expected answers are those of a batch that never had the sample or the key. Where that batch is
refused, the one with the withdrawal masks the calls.
"""

import json
import random
import re

import fidelis
from harness import wait_until
from harness.literal_batches import COMMON_KEYS, write_literal_batch
from harness.scan_stats import disable_failover

KEYS = [*COMMON_KEYS, *(f"FORMAT {name} 1 Integer" for name in ("GQ", "RGQ", "DP"))]
KEYS.append("FORMAT DS A Float")
# Enough for sparse chunks and counts chunks. The first sample is withdrawn.
SAMPLES = [f"S{index}" for index in range(130)]
POSITIONS = range(10, 25_000, 10)
# Records from here on lose no key.
COMPLETE_POSITION = 15_000
MASKS = "--min-gq=20 --min-dp=10"
KEEP = f"{MASKS} --absent-mask-field=keep"


def draw_columns(generator, position, is_block):
    calls = ["0/0", "./.", "0/0" if is_block else "0/1"]
    columns = {"GT": generator.choices(calls, [95, 2, 3], k=len(SAMPLES))}
    columns["GT"][1] = calls[2]
    for key in ("GQ", "DP", "RGQ") if position % 70 == 0 else ("GQ", "DP"):
        columns[key] = generator.choices(["50", "5", "."], [96, 2, 2], k=len(SAMPLES))
        if position < COMPLETE_POSITION and generator.random() < 0.3:
            # Either only the withdrawn sample has a value, or also the last one.
            columns[key] = ["50", *"." * (len(SAMPLES) - 2), generator.choice("..5")]
        # A site group ends between two blocks, after a multiple of 256 records.
        is_at_boundary = position % 2560 < 20 and 20 < position < COMPLETE_POSITION
        if is_at_boundary or (position, key) in ((20, "GQ"), (30, "DP"), (50, "DP")):
            columns[key] = ["50", *"." * (len(SAMPLES) - 1)]
    if not is_block and position % 50 == 0:
        columns["DS"] = ["0.5"] * len(SAMPLES)
    return columns


def make_records(first_sample_index):
    generator = random.Random(1)
    records = []
    for position in POSITIONS:
        is_block = position % 40 < 20
        columns = draw_columns(generator, position, is_block)
        columns = {key: cells[first_sample_index:] for key, cells in columns.items()}
        columns = {key: cells for key, cells in columns.items() if set(cells) != {"."}}
        site = f"A <*> . END={position + 9}" if is_block else "A G . ."
        cells = map(":".join, zip(*columns.values(), strict=True))
        records.append(" ".join([str(position), site, ":".join(columns), *cells]))
    return records


def ingest_records(cluster, path, samples, records):
    write_literal_batch(path, samples, records, KEYS)
    options = ["--extent-size=1", "--samples-per-tile=64", "--unlisted=reference"]
    cluster.ingest_batch(path.stem, *options, path, wait=True)


def list_queries(cluster, client, directory):
    weights_path = directory / "weights.tsv"
    rows = [f"chr1\t{position}\tG\tA\t{position % 7}\n" for position in POSITIONS]
    weights_path.write_text(
        "chr_name\tchr_position\teffect_allele\tother_allele\teffect_weight\n" + "".join(rows)
    )

    def run_command(command):
        path = directory / "export.pgen"
        is_export = command.startswith("pgen")
        arguments = ["view", "--batch=main", "--fields=GT", "-o", path] if is_export else []
        arguments += command.split()[1:] if is_export else [*command.split(), "-H"]
        result = cluster.run_command(*arguments, check=False)
        if result.returncode == 0:
            return path.read_bytes() if is_export else result.stdout
        # The output before an error, and the first record to fail, depend on the timing.
        assert "--absent-mask-field" in result.stderr, command
        return "refused"

    def read_genotypes(read, **options):
        arrays = read(fields="GT", min_gq=20, min_dp=10, absent_mask_field="keep", **options)
        return arrays["call_genotype"].__array__().tobytes()

    commands = [
        "view",
        "view --fields=GT -sS1,S70",
        "view --fields=GT,DS --batch=main -sS1",
        "view --split-alleles --fields=GT --max-ac=5",
        "view -G --batch=main --min-ac=2",
        "pgen --split-alleles",
        "pgen --split-alleles -sS1,S70",
        "pgen --split-alleles --layout=position",
        "pgen --split-alleles --layout=sample --memory-limit=64MiB -rchr1:100-20000",
        "count",
        "count -sS1,S70,other",
        "count --carriers --layout=sample",
        "count --per-sample",
        "calls",
        "calls -sS1 --fields=GT",
        f"score --weights={weights_path} --force-variants",
    ]
    commands = [f"{command} {KEEP}" for command in commands]
    commands += ["pgen --split-alleles --min-gq=20 --absent-mask-field=keep"]
    commands += [f"count {MASKS} --absent-mask-field=mask"]
    commands += [f"count {MASKS} -rchr1:{COMPLETE_POSITION + 100}-"]
    commands += [
        f"{command} {MASKS} -rchr1:{position}-{position + 9}"
        for command in ("view --fields=GT -sS1", "count", "calls", "count --per-sample", "pgen")
        for position in POSITIONS[:6]
    ]
    queries = {
        command: lambda suffix="", command=command: run_command(command + suffix)
        for command in commands
    }
    return queries | {
        "read": lambda: read_genotypes(client.read, samples=["S1", "S70"]),
        "dataset": lambda: read_genotypes(client.open_dataset, chunk_row_count=900),
    }


def test_masks_answer_as_in_a_batch_without_the_sample(cluster, tmp_path):
    # The deletions derive their cells from two records, some of them in two site groups.
    records = [f"{position + 9} CA C . . GT:GQ:DP 0/1:50:50" for position in POSITIONS]
    ingest_records(cluster, tmp_path / "other.vcf", ["other"], records)
    ingest_records(cluster, tmp_path / "main.vcf", SAMPLES[1:], make_records(1))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    queries = list_queries(cluster, client, tmp_path)
    expected = {name: run_query() for name, run_query in queries.items()}
    refused = [name for name, answer in expected.items() if answer == "refused"]
    assert 0 < len(refused) < 30 and all(re.search(r"-rchr1:\d+-\d", name) for name in refused)
    expected |= {name: queries[name](" --absent-mask-field=mask") for name in refused}
    cluster.run_command("withdraw", "--yes", "--batch=main")

    ingest_records(cluster, tmp_path / "main.vcf", SAMPLES, make_records(0))
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", SAMPLES[0])

    def list_wrong_answers():
        return [name for name, run_query in queries.items() if run_query() != expected[name]]

    assert list_wrong_answers() == []
    cluster.run_command("admin", "resume-maintenance")
    wait_until(lambda: cluster.get_status()["erasure"]["has_erased_cells"], timeout=600)
    cluster.wait_for_chunks()
    assert list_wrong_answers() == []

    stats_path = tmp_path / "stats.json"
    with disable_failover(cluster):
        cluster.run_command("count", "--batch=main", *KEEP.split(), "--stats", stats_path)
    assert json.loads(stats_path.read_text())["chunk_site_count"] > 0


def test_dataset_keeps_the_masks_of_its_snapshot(cluster, tmp_path):
    records = ["100 A G . . GT:GQ 0/1:50 0/1:."]
    ingest_records(cluster, tmp_path / "main.vcf", SAMPLES[:2], records)
    options = {"samples": ["S1"], "fields": "GT", "info": False, "min_gq": 20}
    with fidelis.connect(cluster.config_path) as client:
        dataset = client.open_dataset(**options)
        cluster.run_command("withdraw", "--yes", SAMPLES[0])
        for _ in ("before the erasure", "after it"):
            assert dataset["call_genotype"].values.tolist() == [[[-1, -1]]]
            assert client.open_dataset(**options)["call_genotype"].values.tolist() == [[[-1, -1]]]
            cluster.wait_for_chunks()


def test_withdrawal_changes_no_masked_answer_of_a_freeze(cluster, tmp_path):
    """Regression test for H122."""
    records = ["100 A G . . GT:GQ 0/1:50 0/1:.", "200 A G . . GT:GQ 0/1:50 0/1:50"]
    ingest_records(cluster, tmp_path / "main.vcf", SAMPLES[:2], records)
    cluster.run_command("freeze", "create", "release")
    commands = (
        ["count"],
        ["calls"],
        ["count", "--per-sample"],
        ["view", "--fields=GT", "--no-info"],
    )

    def run_queries(*options):
        selection = ["-H", "--freeze=release", "-sS1", "--min-gq=20", *options]
        return [cluster.run_command(*command, *selection) for command in commands]

    expected = [result.stdout for result in run_queries()]
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", SAMPLES[0])
    for _ in ("before the erasure", "after it"):
        results = run_queries()
        assert [result.stdout for result in results] == expected
        assert all(result.stderr.count('batch "main" has a withdrawal') == 1 for result in results)
        assert all(result.stderr == "" for result in run_queries("-rchr1:200"))
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks()
