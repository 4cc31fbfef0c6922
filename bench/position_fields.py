"""Every field in both layouts against `--position-fields GT`: cost, scans, failures and repair."""

import hashlib
import json
from pathlib import Path

from ingest_runs import REGION, BenchmarkStore, make_parser, open_store

from harness import Cohort, run_program


def list_queries(path: Path, cohort: Cohort) -> dict[str, tuple[str, ...]]:
    positions = run_program("bcftools", "query", *REGION, "-f", "%POS\\n", path).stdout.split()
    sample = ("-s", cohort.get_sample_names()[7])
    return {
        "region, all fields": REGION,
        "region, GT": (*REGION, "--fields=GT"),
        "variant, all fields": ("-r", f"chr17:{positions[len(positions) // 2]}"),
        "genome, all fields": sample,
    }


def report_queries(
    store: BenchmarkStore, queries: dict[str, tuple[str, ...]], digests: dict[str, bytes]
) -> None:
    """Raises RuntimeError when an answer differs from the one in `digests`."""
    stats_path, output_path = store.directory / "view.json", store.directory / "view.bcf"
    for name, options in queries.items():
        arguments = ("view", "-Ou", "-o", output_path, "--stats", stats_path, *options)
        runs = [store.measure_command(*arguments) for _ in range(3)]
        with output_path.open("rb") as output:
            digest = hashlib.file_digest(output, "sha1").digest()
        if digests.setdefault(name, digest) != digest:
            raise RuntimeError(f"the answer to {name!r} has changed")
        bytes_read = json.loads(stats_path.read_text())["bytes_read"]["total"]
        print(
            f"    {name}: {bytes_read / 1e6:.2f} MB read; least of 3: "
            f"{min(run.seconds for run in runs):.3f} s, "
            f"{min(run.cpu_seconds for run in runs):.3f} CPU s",
            flush=True,
        )


def report_repair(store: BenchmarkStore) -> None:
    cluster = store.cluster
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks(timeout=3600)
    repair = cluster.get_status()["repair"]
    kinds = [repair[kind] for kind in ("repaired_data", "repaired_parity")]
    bytes_read, bytes_lost = (
        sum(kind[key] for kind in kinds) for key in ("bytes_read", "bytes_written")
    )
    print(f"  repair: read {bytes_read / 1e6:.0f} MB to rebuild {bytes_lost / 1e6:.0f} MB")


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--samples", type=int, default=2048, help="samples of the batch")
    arguments = parser.parse_args()
    site_count = int(arguments.cells / arguments.samples)
    cohort = Cohort(arguments.samples, site_count, seed=arguments.seed)
    digests: dict[str, bytes] = {}
    for options in ([], ["--position-fields=GT"]):
        with open_store(arguments) as store:
            cluster = store.cluster
            path = cohort.write_batch(store.directory)
            cluster.ingest_batch("a", *options, path, wait=True)
            store.check_batch(path)
            stored_bytes = store.measure_node_bytes()
            layout_bytes = cluster.get_status()["storage"]["one_layout_bytes"]
            print(
                f"{options or 'default'}: du / BCF = {stored_bytes / path.stat().st_size:.3f}; "
                f"du / one layout = {stored_bytes / layout_bytes:.3f}\n  healthy"
            )
            queries = list_queries(path, cohort)
            report_queries(store, queries, digests)
            cluster.run_command("admin", "pause-maintenance")
            cluster.kill_machines(cluster.get_machine_names()[-3:])
            print("  3 machines down")
            report_queries(store, queries, digests)
            report_repair(store)


if __name__ == "__main__":
    main()
