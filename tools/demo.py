"""Does the main job on a local cluster of 24 machines, and checks every answer."""

import hashlib
import json
import tempfile
import time
from pathlib import Path

from harness import Cluster, Cohort, run_program

COHORT = Cohort(samples_per_batch=1000, site_count=100_000)
REGION = "chr17:43000000-43200000"
SAMPLE = COHORT.get_sample_names(1)[123]
KILLED_MACHINE_COUNT = 3
# INFO describes one batch, so a scan across batches has other INFO than `bcftools merge`.
QUERY_FORMAT = r"%CHROM %POS %REF %ALT[ %GT:%AD:%DP:%GQ:%PL]\n"


def digest_cells(path: Path, *options: str) -> str:
    """Returns a digest of the samples, sites and cells that bcftools reads from `path`."""
    output = run_program("bcftools", "query", "-H", "-f", QUERY_FORMAT, *options, path, text=False)
    return hashlib.sha256(output.stdout).hexdigest()


def run_checked_scan(cluster: Cluster, label: str, options: list[str], expected: str) -> None:
    output_path = cluster.directory / "output.bcf"
    stats_path = cluster.directory / "stats.json"
    start_time = time.monotonic()
    cluster.run_command("view", *options, "-Ou", "-o", output_path, "--stats", stats_path)
    seconds = time.monotonic() - start_time
    if digest_cells(output_path) != expected:
        raise SystemExit(f"{label}: the answer differs from the input")
    stats = json.loads(stats_path.read_text())
    print(
        f"  {label}: {stats['cell_count']:,} cells in {seconds:.3f} s "
        f"({stats['cell_count'] / seconds / 1e6:.1f} M cells/s, "
        f"{stats['useful_bytes'] / seconds / 1e6:.1f} MB/s compressed), equal to the input"
    )


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="fidelis-demo-") as name:
        directory = Path(name)
        print(f"Generating 2 batches of {COHORT.samples_per_batch:,} samples with GT:AD:DP:GQ:PL")
        paths = [COHORT.write_batch(directory, index) for index in range(2)]
        merged_path = directory / "merged.bcf"
        run_program(
            "bcftools", "merge", "-m", "none", "-r", REGION, "-Ou", "-o", merged_path, *paths
        )
        scans = [
            (f"{REGION}, all samples", ["-r", REGION], digest_cells(merged_path)),
            (f"whole genome of {SAMPLE}", ["-s", SAMPLE], digest_cells(paths[1], "-s", SAMPLE)),
        ]

        print("Starting 24 machines")
        with Cluster(directory / "cluster", machine_count=24) as cluster:
            for path in paths:
                start_time = time.monotonic()
                cluster.ingest_batch(path.stem, path)
                seconds = time.monotonic() - start_time
                megabytes = path.stat().st_size / 1e6
                print(f"Ingested {path.stem}: {megabytes:.0f} MB of BCF in {seconds:.1f} s")
            cluster.wait_for_chunks(timeout=1800)
            storage = cluster.get_status()["storage"]
            print(
                f"Stored {int(storage['total_bytes']) / 1e6:.0f} MB in both layouts with parity: "
                f"{storage['ratio_to_input']:.2f} x the BCF, "
                f"{storage['ratio_to_one_layout']:.2f} x one layout"
            )
            print("Scanning")
            for scan in scans:
                run_checked_scan(cluster, *scan)

            machines = cluster.get_machine_names()[:KILLED_MACHINE_COUNT]
            cluster.kill_machines(machines)
            print(f"Killed {', '.join(machines)}, each with a catalog member; scanning again")
            for scan in scans:
                run_checked_scan(cluster, *scan)
        print("Stopped the cluster")


if __name__ == "__main__":
    main()
