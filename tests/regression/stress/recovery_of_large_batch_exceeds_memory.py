"""MEM7, OPS11: `recover-catalog` needs over twice the coordinator's RAM for one large batch.

docs/operations.md sizes a coordinator with etcd at 4 GB for 300 TB, which is at least 1.1 million
chunks of 256 MiB. A recovery holds the parsed trailers of all of a batch's chunks at once, and each
trailer repeats its whole stripe. The script makes a batch of --tiles=60000 tiny tiles at k = 17,
and allows the coordinator its share of the 4 GB on top of its size before the recovery. With
--tiles=480000 the peak passes 4 GB itself. --control restarts the cluster and keeps etcd's data.
"""

import shutil

from common import IS_CONTROL, get_option, log_message, measure_processes, run_reproducer, write_vcf

CONSORTIUM_CHUNK_COUNT = 300e12 / (256 << 20)


def check_promise(cluster, directory):
    tile_count = get_option("tiles", 60000)
    names = [f"S{index}" for index in range(tile_count)]
    path = write_vcf(
        directory / "a.vcf", names, ["chr1 100 . A C . PASS . GT" + " 0/1" * tile_count]
    )
    cluster.run_command("admin", "pause-maintenance")
    options = ["--samples-per-tile=1", "--write-window=16"]
    cluster.run_command("ingest", "--batch=large", path, *options, timeout=3600)
    chunk_count = sum(1 for _ in cluster.directory.glob("machines/*/chunks/*/*.chunk"))
    former_mib = measure_processes(cluster, "coordinator")["peak_rss_mib"]
    log_message(f"chunk_count={chunk_count} peak_rss_mib={former_mib}")
    cluster.kill_machines(cluster.get_machine_names())
    for etcd_directory in [] if IS_CONTROL else list(cluster.directory.glob("machines/*/etcd")):
        shutil.rmtree(etcd_directory)
    cluster.start_cluster()
    cluster.run_command("admin", "recover-catalog", timeout=700)
    peak_mib = measure_processes(cluster, "coordinator")["peak_rss_mib"]
    assert len(cluster.run_command("samples").stdout.split()) == tile_count
    limit_mib = former_mib + 4096 * chunk_count / CONSORTIUM_CHUNK_COUNT
    return peak_mib > limit_mib, (
        f"peak_rss_mib={peak_mib} with limit_mib={limit_mib:.0f} for chunk_count={chunk_count}, "
        f"which is {chunk_count / CONSORTIUM_CHUNK_COUNT:.0%} of 300 TB"
    )


run_reproducer(check_promise, machine_count=23)
