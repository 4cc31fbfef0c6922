"""`calls` and `count` give one answer from derived chunks, from either layout and from parity."""

import json
import random

import pytest

import fidelis
from harness import Cohort
from harness.chunk_files import list_chunks
from harness.literal_batches import write_literal_batch
from harness.masked_cohort import KEYS
from harness.scan_stats import disable_failover

# In 20 tiles, and so in 2 sparse chunks, with rare and common carriers.
COHORT = Cohort(samples_per_batch=2560, site_count=900)
LITERAL_SAMPLE_COUNT = 144
LOCAL_KEYS = [*KEYS, "FORMAT LGT 1 String", "FORMAT LAA . Integer", "FORMAT LAD . Integer"]
MASKS = ("--min-gq=20", "--min-dp=10")
# The last two tests withdraw these, and only the first waits for the erasure.
ERASED_SAMPLES = (COHORT.get_sample_names()[700], "irregular-9", "local-140", "dense-0")
PENDING_SAMPLES = (COHORT.get_sample_names()[2000], "irregular-100")


def draw_cell(generator, weights, has_local_alleles):
    """`weights` are those of a missing allele, of REF, and of each ALT."""
    allele_count = len(weights) - 1
    ploidy = generator.choices([1, 2, 3], [5, 93, 2])[0]
    alleles = generator.choices([".", *range(allele_count)], weights, k=ploidy)
    numbers = [generator.choice([".", "9", "10", "300"]), generator.choice([".", "19", "20", "99"])]
    if has_local_alleles:
        local_alleles = sorted({0, *alleles} - {"."})
        alleles = [allele if allele == "." else local_alleles.index(allele) for allele in alleles]
        allele_count = len(local_alleles)
        numbers.append(",".join(map(str, local_alleles[1:])) or ".")
    depths = ",".join(str(generator.randrange(40)) for _ in range(allele_count))
    return ":".join([generator.choice("/|").join(map(str, alleles)), depths, *numbers])


def draw_record(generator, position, may_have_local_alleles):
    alternates = generator.sample(["C", "G", "T", "AT"], generator.choice([1, 1, 2, 3]))
    weights = [0.02, 1, *generator.choices([0, 0.004, 0.3], [1, 6, 2], k=len(alternates))]
    is_local = may_have_local_alleles and generator.random() < 0.7
    cells = [draw_cell(generator, weights, is_local) for _ in range(LITERAL_SAMPLE_COUNT)]
    fields = "LGT:LAD:DP:GQ:LAA" if is_local else "GT:AD:DP:GQ"
    return f"{position} A {','.join(alternates)} . . {fields} {' '.join(cells)}"


def list_samples(batch):
    if batch == "cohort":
        return COHORT.get_sample_names()
    return [f"{batch}-{index}" for index in range(LITERAL_SAMPLE_COUNT)]


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    # Without caches, the next query notices a damaged file.
    cluster = start_module_cluster(node_options={"cache_size_bytes": 0})
    cluster.ingest_batch("cohort", COHORT.write_batch(directory), "--samples-per-tile=128")
    generator = random.Random(1)
    # The chunk of "dense" has room only for its rare carriers.
    for batch, samples_per_tile in (("irregular", 8), ("local", 8), ("dense", 48)):
        records = [draw_record(generator, 10 * site, batch == "local") for site in range(1, 200)]
        path = write_literal_batch(
            directory / f"{batch}.vcf",
            list_samples(batch),
            records,
            LOCAL_KEYS if batch == "local" else KEYS,
        )
        cluster.ingest_batch(batch, path, f"--samples-per-tile={samples_per_tile}")
    cluster.wait_for_chunks()
    return cluster


@pytest.fixture
def run_calls(store, tmp_path):
    def run_calls(*options):
        """Returns the lines and the statistics."""
        with disable_failover(store):
            result = store.run_command("calls", "-H", "--stats", tmp_path / "stats.json", *options)
        return result.stdout.splitlines(), json.loads((tmp_path / "stats.json").read_text())

    return run_calls


def run_with_task_limit(run_calls, *options, max_task_count=0):
    lines, stats = run_calls(*options)
    assert stats["tile_request_count"] <= max_task_count
    return lines, stats


def draw_options(seed, directory, withdrawn_samples=()):
    generator = random.Random(seed)
    batches = generator.sample(["cohort", "irregular", "local", "dense"], generator.randint(1, 4))
    options = [f"--batch={','.join(batches)}", "--unlisted=missing"]
    if (share := generator.choice([1, 1, 0.99, 0.6, 0.3])) < 1:
        names = [name for batch in batches for name in list_samples(batch)]
        names = [name for name in names if name not in withdrawn_samples]
        path = directory / f"samples-{seed}.txt"
        path.write_text("\n".join(generator.sample(names, round(share * len(names)))) + "\n")
        options += ["-S", path]
    for name, values in {
        "--min-gq": [0, 20, 45],
        "--min-dp": [10, 28],
        "--max-af": [0.002, 0.02, 0.3],
        "--fields": ["GT", "AD", "GQ,END,DP"],
        "--memory-limit": ["1M", "16M"],
    }.items():
        if generator.random() < 0.4:
            options.append(f"{name}={generator.choice(values)}")
    return options


@pytest.mark.parametrize("seed", range(24))
def test_sparse_chunks_and_both_layouts_agree(run_calls, tmp_path, seed):
    options = draw_options(seed, tmp_path)
    lines, _ = run_calls(*options)
    assert lines == run_calls(*options, "--layout=position")[0]
    assert lines == run_calls(*options, "--layout=sample")[0]


@pytest.mark.parametrize("batch", ["cohort", "irregular", "local"])
def test_masks_and_selections_need_no_count_and_no_task(run_calls, batch):
    for options in ([], [*MASKS, "-s", f"^{list_samples(batch)[3]}"]):
        lines, stats = run_with_task_limit(run_calls, "--batch", batch, *options)
        assert stats["count_bytes"] == 0
        assert stats["call_count"] == len(lines) > 500
        assert stats["allele_count"] == len({tuple(line.split()[:4]) for line in lines})


def test_rare_alleles_read_few_common_carriers(run_calls):
    _, stats = run_with_task_limit(run_calls, "--batch=cohort", "--max-af=0.005")
    assert 0 < stats["call_bytes"] < run_calls("--batch=cohort")[1]["call_bytes"] / 3


def test_few_samples_are_read_with_tasks(run_calls):
    _, stats = run_calls("-s", ",".join(COHORT.get_sample_names()[::128]))
    assert stats["tile_request_count"] > 0


def test_chunk_without_common_carriers_serves_rare_sites(run_calls):
    lines, stats = run_calls("--batch=dense")
    assert stats["tile_request_count"] > 0
    positions = [line.split()[1] for line in lines]
    rare_lines = [line for line in lines if positions.count(line.split()[1]) < 5]
    regions = ",".join(f"chr1:{line.split()[1]}" for line in rare_lines)
    assert run_with_task_limit(run_calls, "--batch=dense", "-r", regions)[0] == rare_lines


def test_python_returns_the_rows_of_the_command(store, run_calls):
    with fidelis.connect(store.config_path, thread_count=2) as client:
        table = client.calls(fields=["GT"], min_gq=20).read_all()
    lines = ["\t".join(map(str, row.values())) for row in table.to_pylist()]
    assert lines == run_calls("--fields=GT", "--min-gq=20", "--layout=sample")[0]


def test_sources_agree_before_and_after_an_erasure(store, run_calls, tmp_path):
    def list_answers(queries, *layout):
        count_options = [
            [option for option in options if not str(option).startswith("--fields")]
            for options in queries
        ]
        return [run_calls(*options, *layout)[0] for options in queries] + [
            store.run_command("count", *options, *layout).stdout for options in count_options
        ]

    queries = [draw_options(seed, tmp_path, ERASED_SAMPLES) for seed in range(100, 104)]
    queries += [["--unlisted=missing"], ["--unlisted=missing", *MASKS, "--max-af=0.02"]]
    lines = run_calls()[0]
    remaining_lines = [line for line in lines if line.split("\t")[4] not in ERASED_SAMPLES]
    assert len(remaining_lines) < len(lines)
    store.run_command("admin", "pause-maintenance")
    store.run_command("withdraw", "--yes", *ERASED_SAMPLES)
    assert run_calls()[0] == remaining_lines
    expected = list_answers(queries, "--layout=sample")
    assert list_answers(queries) == expected
    assert list_answers(queries, "--layout=position") == expected

    store.run_command("admin", "resume-maintenance")
    store.wait_for_chunks()
    assert run_calls()[0] == remaining_lines
    run_with_task_limit(run_calls, "--batch=cohort,irregular,local")
    assert list_answers(queries) == expected
    assert list_answers(queries, "--layout=position") == expected


def test_tasks_and_parity_replace_chunks_that_fail(store, run_calls, tmp_path):
    withdrawn_samples = ERASED_SAMPLES + PENDING_SAMPLES
    queries = [[], *(draw_options(seed, tmp_path, withdrawn_samples) for seed in range(5))]
    expected = [run_calls(*options)[0] for options in queries]
    store.run_command("admin", "pause-maintenance")
    # The index of the largest chunk stays readable.
    path = max(
        (chunk.path for chunk in list_chunks(store) if chunk.is_sparse),
        key=lambda path: path.stat().st_size,
    )
    content = bytearray(path.read_bytes())
    for offset in range(8192, len(content) - 4096, 4096):
        content[offset] ^= 1
    path.write_bytes(content)
    lines, stats = run_with_task_limit(
        run_calls, "--batch=cohort,irregular,local", max_task_count=17
    )
    assert lines == run_calls("--batch=cohort,irregular,local", "--layout=sample")[0]
    assert stats["count_bytes"] == 0
    assert stats["tile_request_count"] > 0

    for chunk in list_chunks(store):
        if chunk.is_sparse or chunk.is_secondary:
            chunk.path.unlink(missing_ok=True)
    store.stop_cluster()
    store.start_cluster()
    store.kill_machines(store.get_machine_names()[-2:])
    results = [run_calls(*options) for options in queries]
    assert [lines for lines, _ in results] == expected
    assert results[0][1]["fallback_tile_count"] > 0

    store.run_command("withdraw", "--yes", *PENDING_SAMPLES)
    lines, stats = run_calls()
    assert lines == [line for line in expected[0] if line.split("\t")[4] not in PENDING_SAMPLES]
    assert stats["fallback_tile_count"] > 0
    store.start_cluster()
