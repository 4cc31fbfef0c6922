"""`fidelis admin top` attributes the nodes' load to users."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import Cohort, wait_until
from harness.users import add_user, run_as


def test_top_lists_the_user_who_scans(start_cluster, directory):
    cluster = start_cluster(node_options={"cache_size_bytes": 0})
    path = Cohort(samples_per_batch=64, site_count=2000).write_batch(directory)
    cluster.ingest_batch("a", path, wait=True)
    scanner = add_user(cluster, "scanner", "reader")
    assert "role" in run_as(cluster, scanner, "admin", "top").stderr
    assert run_as(cluster, add_user(cluster, "idle", "reader"), "count").returncode == 0
    cluster.kill_machines(cluster.get_machine_names()[-1:])
    is_done = threading.Event()

    def run_scans():
        while not is_done.is_set():
            assert run_as(cluster, scanner, "view").returncode == 0

    def has_scanner_load():
        load = json.loads(cluster.run_command("admin", "top", "--json", "--interval=1").stdout)
        assert load["measured_node_count"] < load["node_count"]
        users = {user["user_name"]: user for user in load["users"]}
        assert "idle" not in users
        keys = ("busy_disk_count", "disk_bytes_per_second", "sent_bytes_per_second")
        return "scanner" in users and all(users["scanner"][key] > 0 for key in keys)

    with ThreadPoolExecutor(1) as executor:
        scans = executor.submit(run_scans)
        try:
            wait_until(has_scanner_load, 120, "the scanner's load")
            wait_until(
                lambda: "\nscanner " in cluster.run_command("admin", "top").stdout,
                120,
                "the scanner's row",
            )
        finally:
            is_done.set()
        scans.result()
