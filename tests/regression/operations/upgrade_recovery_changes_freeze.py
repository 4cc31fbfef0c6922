"""OPS15, OPS11, WDR9: an upgrade keeps the store, and a recovery restores batches and freezes.

Under 0.1.0, the 7 machines with the commit record of batch "late" are down during a
`recover-catalog --allow-incomplete`, so that batch is left out. They return, the batch "next" is
ingested, and a freeze is created. After the upgrade the catalog stops, and the operator runs
`admin recover-catalog` as the changelog says. Events of 0.1.0 have no previous digest, so the
recovery can take the ignored record for the catalog's own. The freeze then gains "late".
With --reingest, "late" was ingested again under 0.1.0, and the store gets its samples twice.
With --control the 7 machines return with empty disks.

The choice between the two records depends on their digests, so each stored cluster is one in
which 727122b chose the ignored record.
"""

import shutil
import sys
import time

from common import IS_CONTROL, get_last_line, run_reproducer
from release_store import load_release_store

from harness import Cluster
from harness.small_vcf import write_small_vcf

MACHINE_COUNT = 14
INGESTS_AGAIN = "--reingest" in sys.argv
EXPECTED_SAMPLES = ["NEXT", "LATE"] if INGESTS_AGAIN else ["NEXT"]


def list_record_holders(cluster, sequence):
    paths = (cluster.directory / "machines").glob(f"*/chunks/*/records/event.{sequence:010}.*")
    return sorted({path.parents[3].name for path in paths})


def list_samples(cluster, *arguments):
    result = cluster.run_command("view", *arguments, check=False)
    if result.returncode != 0:
        return get_last_line(result.stderr)
    header = next(line for line in result.stdout.splitlines() if line.startswith("#CHROM"))
    return header.split("\t")[9:]


def fill_store(release):
    directory = release.directory.parent
    late_path = write_small_vcf(directory / "late.vcf", ["LATE"])
    release.ingest_batch("late", late_path, wait=True)
    release.stop_cluster()

    holders = list_record_holders(release, 1)
    other_machines = [name for name in release.get_machine_names() if name not in holders]
    for name in other_machines:
        shutil.rmtree(release.get_machine_directory(name) / "etcd", ignore_errors=True)
    release.start_cluster("--only=" + ",".join(other_machines), "--no-wait")
    release.run_command("admin", "recover-catalog", "--allow-incomplete", "--timeout=60")
    release.start_cluster("--only=" + ",".join(other_machines))
    release.ingest_batch("next", write_small_vcf(directory / "next.vcf", ["NEXT"]))
    if INGESTS_AGAIN:
        release.ingest_batch("late", late_path)
    if IS_CONTROL:
        release.wipe_machines(holders)
    release.start_cluster()
    release.run_command("freeze", "create", "paper")
    release.wait_for_chunks(60)
    assert list_samples(release, "--freeze=paper") == EXPECTED_SAMPLES


def check_promise(directory, exit_stack):
    upgraded = Cluster(directory / "store", MACHINE_COUNT)
    first_port, suffix = (9800, "_reingest") if INGESTS_AGAIN else (9700, "")
    load_release_store(upgraded, exit_stack, fill_store, first_port, suffix)
    upgraded.start_cluster()
    time.sleep(3)
    recovery = upgraded.run_command("admin", "recover-catalog", "--timeout=60")
    samples = list_samples(upgraded, "--freeze=paper")
    print(recovery.stderr + upgraded.run_command("batches", check=False).stdout, end="")
    description = f"the freeze had samples={EXPECTED_SAMPLES}, and now has samples={samples}"
    if INGESTS_AGAIN:
        result = upgraded.run_command("withdraw", "--yes", "LATE", check=False)
        description += (
            f"; withdraw LATE exited with {result.returncode}, and view then has "
            f"samples={list_samples(upgraded)}"
        )
    return samples != EXPECTED_SAMPLES, description


run_reproducer(check_promise)
