"""OPS13: each alert fires on its documented condition.

1. FidelisNodeReadOnly ("an fsync failed"): the gauge is 0 for 10 s, and the rule needs 5 minutes.
2. FidelisCatalogUnavailable ("no coordinator can report the status"): with 4 of 7 voters down,
   `fidelis status` fails, but a surviving maintenance leader keeps status_available at 1.
3. The same alert with every coordinator down: the rule's metric has no series.

The script scrapes the servers, and has promtool evaluate the shipped rules on those samples, with
the last ones repeated for 20 minutes. With --control the disk is full, and the maintenance leader
is among the 4 voters that are down.
"""

import json
import signal
import time

from common import IS_CONTROL, run_reproducer
from shim_control import MachineShim

from harness import Cluster, get_program_path, run_program
from harness.alerts import ALERT_RULES
from harness.deployment import end_servers, fetch_metrics, read_server_config
from harness.small_vcf import write_small_vcf

SCRAPE_INTERVAL_SECONDS = 5


def scrape_servers(cluster, machines, server):
    samples = {}
    for machine in machines:
        metrics = fetch_metrics(cluster, machine, server)
        for name, value in {**metrics, "up": float(bool(metrics))}.items():
            if "{" not in name:
                samples[f'{name}{{job="fidelis",instance="{machine}"}}'] = value
    return samples


def does_alert_fire(alert_name, scrapes, directory):
    series = [
        {
            "series": name,
            "values": " ".join(f"{scrape[name]:f}" if name in scrape else "_" for scrape in scrapes)
            + ("+0x240" if name in scrapes[-1] else ""),
        }
        for name in set().union(*scrapes)
    ]
    check = {
        "expr": f'max(max_over_time(ALERTS{{alertname="{alert_name}",alertstate="firing"}}[1h]))',
        "eval_time": "20m",
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    interval = f"{SCRAPE_INTERVAL_SECONDS}s"
    suite = {
        "rule_files": [str(ALERT_RULES)],
        "evaluation_interval": interval,
        "tests": [{"interval": interval, "input_series": series, "promql_expr_test": [check]}],
    }
    (directory / "suite.yml").write_text(json.dumps(suite))
    result = run_program("promtool", "test", "rules", directory / "suite.yml", check=False)
    assert result.returncode == 0 or "got: nil" in result.stdout + result.stderr, result
    return result.returncode == 0


def check_promise(directory, exit_stack):
    shim = MachineShim(directory / "faults/machine-00", group_id=0)
    environment = {
        "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
        "FIDELIS_FAULT_DIRECTORY": str(directory / "faults"),
    }
    node_options = {"reserved_bytes": 1 << 60} if IS_CONTROL else {}
    cluster = Cluster(directory / "store", environment=environment, node_options=node_options)
    exit_stack.enter_context(cluster)
    machines = cluster.get_machine_names()

    scrapes = [scrape_servers(cluster, machines[:1], "node-0")]
    if not IS_CONTROL:
        shim.control.failed_fsync.value = 1
        cluster.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A"]))
        shim.control.failed_fsync.value = 0
        assert shim.control.failed_fsync.hit_count > 0
    for _ in range(5):
        scrapes.append(scrape_servers(cluster, machines[:1], "node-0"))
        time.sleep(SCRAPE_INTERVAL_SECONDS)
    results = {"FidelisNodeReadOnly": does_alert_fire("FidelisNodeReadOnly", scrapes, directory)}

    leader_address = cluster.get_status()["leader_address"]
    machines.sort(
        key=lambda machine: (
            read_server_config(cluster, machine, "coordinator")["listen_address"] == leader_address
        ),
        reverse=IS_CONTROL,
    )
    scrapes = [scrape_servers(cluster, machines, "coordinator")]
    end_servers(cluster, machines[:4], "coordinator", signal.SIGKILL)
    time.sleep(60)
    assert cluster.run_command("status", check=False).returncode != 0
    scrapes.append(scrape_servers(cluster, machines, "coordinator"))
    alert_name = "FidelisCatalogUnavailable"
    results[f"{alert_name} with 4 down"] = does_alert_fire(alert_name, scrapes, directory)
    if not IS_CONTROL:
        end_servers(cluster, machines[4:], "coordinator", signal.SIGKILL)
        scrapes.append(scrape_servers(cluster, machines, "coordinator"))
        results[f"{alert_name} with 7 down"] = does_alert_fire(alert_name, scrapes, directory)
    return not all(results.values()), f"has_fired={results}"


run_reproducer(check_promise)
