"""OPS11: `recover-catalog` succeeds beside one faulty disk.

2% of one node's reads of its records fail with EIO. Each record has 6 other copies. With --control
no read fails.
"""

from pathlib import Path

from common import IS_CONTROL, get_last_line, restart_without_etcd_data, run_reproducer

from harness import Cluster, run_program
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    library_path = directory / "shim.so"
    source_path = Path(__file__).with_name("intermittent_read_shim.c")
    run_program("cc", "-shared", "-fPIC", "-o", library_path, source_path, "-ldl")
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("week", "--threads=2", write_small_vcf(directory / "a.vcf", ["A"]))
        for index in range(60):
            cluster.run_command("freeze", "create", f"freeze{index}")
        machine = "no-machine" if IS_CONTROL else "machine-06"
        cluster.environment["LD_PRELOAD"] = str(library_path)
        cluster.environment["FAULTY_PATH"] = f"{machine}/chunks/node-0/records/"
        restart_without_etcd_data(cluster)
        options = ["--allow-incomplete", "--timeout=60"]
        result = cluster.run_command("admin", "recover-catalog", *options, check=False)
    return [f"the recovery fails: {get_last_line(result.stderr)}"] if result.returncode else []


run_reproducer(check_promise)
