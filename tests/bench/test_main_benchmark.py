"""`runner main` and one_query.py at a tiny size. No test here asserts a speed."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from bench_scripts import run_script
from main_benchmark.queries import MIXES
from main_benchmark.shape import StoreShape

from harness import Cohort, run_program

# With 10,000 sites in a gene, deletions overlap other sites.
SHAPE = StoreShape(
    machines=10,
    racks=10,
    batches=3,
    samples=60,
    genes=2,
    gene_sites=10_000,
    genome_samples=12,
    genome_sites=8000,
    seed=1,
)
SHAPE_OPTIONS = [f"--{name.replace('_', '-')}={value}" for name, value in vars(SHAPE).items()]
LOAD_OPTIONS = (
    *("--users=4", "--processes=2", "--rate=10", "--seconds=2", "--warmup-seconds=0"),
    *("--jobs=4", "--hot-scans=2", "--roofline-queries=1"),
)


def run_main(directory, *arguments, check=True):
    options = [f"--output={directory / 'results.json'}", f"--store={directory / 'store'}"]
    return run_script(
        "runner.py", "main", *SHAPE_OPTIONS, *LOAD_OPTIONS, *options, *arguments, check=check
    )


def read_results(directory):
    return json.loads((directory / "results.json").read_text())


def list_records(results, name):
    return [record for host in results["loads"][name] for record in host["records"]]


def test_every_class_has_its_expected_answer_on_emulated_devices(tmp_path):
    run_main(tmp_path, "roofline", "--disks=hdd")

    results = read_results(tmp_path)
    for query_class in MIXES["full"]:
        name = f"hdd/full/roofline/{query_class}"
        (record,) = list_records(results, name)
        costs = results["figures"][name]
        assert record["error"] == ""
        # A transfer that bypassed the emulator would be free.
        assert costs["disk_bytes"] >= costs["scan_disk_bytes"] > 0
        assert costs["link_bytes"] > record["read_bytes"]

    result = run_main(tmp_path, "capacity", "--seed=2", check=False)
    assert "was built with {'seed': 1}" in result.stderr


def test_faults_get_the_same_queries_on_an_unchanged_store(tmp_path):
    run_main(tmp_path, "kill", "slow-disk")

    results = read_results(tmp_path)
    traces = []
    for name in ("ssd/full/kill", "ssd/full/slow-disk"):
        assert results["figures"][name]["ingest_count"] == 1
        assert results["figures"][name]["victim_count"] == 3
        traces.append(
            sorted(
                (record["query_class"], record["regions"]) for record in list_records(results, name)
            )
        )
    assert len(traces[0]) == 20
    assert traces[0] == traces[1]
    assert any(record["degraded_read_count"] for record in list_records(results, "ssd/full/kill"))


def test_burst_of_jobs_arrives_with_a_lost_rack_and_a_slow_disk(tmp_path):
    run_main(tmp_path, "combined")

    figures = read_results(tmp_path)["figures"]["ssd/full/combined"]
    assert figures["victim_count"] == 2
    assert figures["classes"]["job/all"]["query_count"] == 4
    assert figures["checked_query_count"] == 24


def test_batch_lags_when_the_measurement_begins(tmp_path):
    run_main(tmp_path, "transposition")

    results = read_results(tmp_path)
    assert results["figures"]["ssd/full/transposition"]["missing_bytes"] > 0


def test_hosts_share_an_existing_cluster(start_cluster, tmp_path):
    cluster = start_cluster(machine_count=SHAPE.machines)
    config_option = f"--config={cluster.config_path}"
    # With SO_REUSEADDR, a bound socket that does not listen reserves the port for the leader.
    with socket.socket() as reservation, ThreadPoolExecutor() as executor:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        options = ["capacity", "disk-share", "fairness", "healthy", config_option, "--hosts=3"]
        options.append(f"--leader=127.0.0.1:{reservation.getsockname()[1]}")
        hosts = [
            executor.submit(
                run_main,
                tmp_path,
                *options,
                f"--host-index={index}",
                f"--store={tmp_path / str(index)}",
            )
            for index in range(3)
        ]
        for host in hosts:
            host.result()
    results = read_results(tmp_path)
    assert [len(host["records"]) for host in results["loads"]["ssd/full/healthy"]] == [0, 10, 10]
    assert "disk_share" in results["figures"]["ssd/full/disk-share/genome/all"]
    for name in ("alone", "jobs", "hot-gene"):
        pools = results["figures"][f"ssd/full/fairness/{name}"]["pools"]
        assert sum(pool["query_count"] for key, pool in pools.items() if "/" not in key) == 20
    assert int(cluster.get_status()["batch_count"]) == SHAPE.batches + 1

    result = run_main(tmp_path, "kill", config_option, f"--fault-time={time.time()}", check=False)
    assert "too early" in result.stderr

    cluster.ingest_batch("study", Cohort(60, 1200).write_batch(tmp_path))
    result = run_main(tmp_path, "capacity", config_option, check=False)
    assert "batches of another cohort: ['study']" in result.stderr


def test_wrong_answer_fails_the_run(start_cluster, tmp_path):
    """One call of the first gene is changed, and the MQ of the genomes."""
    cluster = start_cluster(machine_count=SHAPE.machines)
    for batch, replacement in (
        (SHAPE.make_gene_batch(1), ("\t0/1:", "\t1/1:", 1)),
        (SHAPE.make_genome_batch(), (";MQ=60;", ";MQ=61;")),
    ):
        path = batch.cohort.write_batch(tmp_path, batch.index, index=False)
        text = run_program("bcftools", "view", path).stdout
        path.with_suffix(".vcf").write_text(text.replace(*replacement))
        cluster.run_command("ingest", *batch.get_ingest_options(), path.with_suffix(".vcf"))

    result = run_main(
        tmp_path, "roofline", "--roofline-queries=3", f"--config={cluster.config_path}", check=False
    )

    assert result.returncode == 1
    assert "wrong answer" in result.stderr
    results = read_results(tmp_path)
    for name in ("region/all", "region/gt", "calls/plain", "count/plain", "pgen/plain"):
        outcomes = {
            (record["regions"][0].split(":")[0], record["error"].split(":")[0])
            for record in list_records(results, f"ssd/full/roofline/{name}")
        }
        assert outcomes == {("chr17", "wrong answer"), ("chr18", "")}, name
    for record in list_records(results, "ssd/full/roofline/genome/gt"):
        assert "wrong answer" in record["error"]


def test_every_form_of_one_query(tmp_path):
    options = [
        "--repeats=1",
        f"--output={tmp_path / 'results.json'}",
        f"--store={tmp_path / 'store'}",
    ]
    run_script("one_query.py", *SHAPE_OPTIONS, *options)

    figures = read_results(tmp_path)["figures"]
    assert figures["view/z/pipe"]["output_bytes"] == figures["down/view/z/file"]["output_bytes"]
    assert (
        figures["peer/calls/plain/file"]["output_bytes"]
        == figures["batch/calls/plain/file"]["output_bytes"]
    )
    assert figures["genome/plain/file"]["disk_bytes_per_cell"][0] > 0


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--hosts=2"], "needs --config and --leader"),
        (["--config=client.toml"], "needs --config, --fault-time"),
        (["--processes=3"], "needs 2 of --users=4 each"),
    ],
)
def test_inconsistent_options_are_refused(tmp_path, options, message):
    result = run_main(tmp_path, "kill", *options, check=False)
    assert result.returncode == 2
    assert message in result.stderr
