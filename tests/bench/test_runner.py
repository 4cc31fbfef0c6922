"""Every scenario of bench/runner.py at a tiny size. No test here asserts a speed."""

import json
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from bench_scripts import run_script

from harness import Cohort

SCENARIOS = ("cold-lookup", "overload", "shards", "ingest", "ingest-speed", "repair")
TINY_OPTIONS = (
    *("--batches=2", "--samples=60", "--sites=1200", "--genes=4", "--users=4"),
    *("--seconds=1", "--warmup-seconds=0", "--rate=20"),
    *("--lookups=3", "--repeats=2", "--shards=3"),
    *("--ingest-samples=50", "--part-genes=2", "--gene-sites=100", "--ingest-cores=2"),
    *("--peak-sessions=2", "--step-seconds=0.3", "--sessions=7", "--ramp-seconds=0"),
    *("--overload-seconds=0.5", "--recovery-seconds=0"),
)


def run_scenarios(output_path, *arguments, check=True):
    options = [f"--output={output_path}", f"--directory={output_path.parent}"]
    return run_script("runner.py", *TINY_OPTIONS, *options, *arguments, check=check)


def test_every_scenario_on_a_local_cluster(tmp_path):
    path = tmp_path / "results.json"
    run_scenarios(path, *SCENARIOS, "--machines=10", "--parts", 2)

    results = json.loads(path.read_text())
    figures = results["figures"]
    assert results["errors"] == []
    assert figures["cold-lookup"]["query_count"] == 3
    assert figures["overload/load"]["coordinator_handshakes_per_session"] >= 1
    assert figures["shards"]["output_bytes"] > 0
    assert figures["ingest/2"]["cells_per_second"] > 0
    assert figures["ingest/storage"]["stored_to_one_layout"] > 2
    assert figures["ingest/storage"]["rewritten_bytes"] == 0
    assert figures["repair"]["repaired_share"] == 1
    assert figures["repair"]["read_to_lost"] > 0
    assert figures["ingest-speed/1"]["speed_to_bcftools"] > 0

    table = run_script("compare_results.py", "--baseline", path, "--candidate", path, path).stdout
    assert "| cold-lookup.query_count | 3 | 3, 3 | 1.00 |" in table.splitlines()


def test_hosts_share_an_existing_cluster_and_report_wrong_answers(cluster, tmp_path):
    path = tmp_path / "results.json"
    config_option = f"--config={cluster.config_path}"
    # With SO_REUSEADDR, a bound socket that does not listen reserves the port for the leader.
    with socket.socket() as reservation, ThreadPoolExecutor() as executor:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        options = [config_option, "--hosts=3", f"--leader=127.0.0.1:{reservation.getsockname()[1]}"]
        options += ["shards", "overload", "ingest-writes", "--parts", 2]
        hosts = [
            executor.submit(run_scenarios, path, *options, f"--host-index={index}")
            for index in range(3)
        ]
        for host in hosts:
            host.result()
    assert json.loads(path.read_text())["figures"]["ingest-writes"]["written_to_stored"] == 1
    assert json.loads(path.read_text())["figures"]["overload/load"]["scan_count"] >= 7

    # The stored cells are those of seed 1.
    scenarios = ("cold-lookup",)
    assert run_scenarios(path, *scenarios, config_option, "--seed=2", check=False).returncode == 1
    results = json.loads(path.read_text())
    failed_names = {error.split(":")[0] for error in results["errors"] if "wrong answer" in error}
    assert failed_names == set(results["figures"])
    assert {name.split("/")[0] for name in failed_names} == set(scenarios)

    cluster.ingest_batch("study", Cohort(60, 1200, gene_count=4).write_batch(tmp_path, 9))
    result = run_scenarios(path, "cold-lookup", config_option, "--batches=5", check=False)
    assert "batches of another cohort: ['study']" in result.stderr
    assert int(cluster.get_status()["batch_count"]) == 3


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--host-index=1"], "must be below --hosts=1"),
        (["--hosts=2"], "needs --config and --leader"),
        (["--fault-time=1"], "--fault-time needs --config"),
    ],
)
def test_inconsistent_options_are_refused(tmp_path, options, message):
    result = run_scenarios(tmp_path / "results.json", "cold-lookup", *options, check=False)
    assert result.returncode == 2
    assert message in result.stderr
