"""Storage: the bytes on the nodes' disks, over one BCF, one VCF Zarr and one layout.

Also the bytes written over bytes stored, and the time and peak memory of the ingest and of a
region and a genome scan. Both layouts and both scans are compared with the input.
"""

import itertools
import shutil
import sys
from pathlib import Path

from ingest_runs import (
    REGION,
    BenchmarkStore,
    ProcessUsage,
    compute_input_digest,
    make_parser,
    measure_disk_usage,
    open_store,
)

from harness import Cohort, run_program

FULL_INPUT_TERABYTES = 300


def measure_zarr_bytes(path: Path) -> int:
    """Converts with bio2zarr's defaults."""
    output_path = path.with_suffix(".vcz")
    program = Path(sys.executable).with_name("vcf2zarr")
    run_program(program, "convert", "--worker-processes=16", path, output_path, timeout=None)
    size_bytes = sum(file.stat().st_size for file in output_path.rglob("*") if file.is_file())
    shutil.rmtree(output_path)
    return size_bytes


def measure_scan(store: BenchmarkStore, path: Path, selection: tuple[str, str]) -> ProcessUsage:
    """Returns the run with the median time of 3, with warm caches."""
    store.check_view(compute_input_digest(path, *selection), *selection)
    runs = [store.measure_command("view", "-Ou", *selection) for _ in range(3)]
    return sorted(runs, key=lambda run: run.seconds)[1]


def report_cost(
    store: BenchmarkStore,
    name: str,
    path: Path,
    scans: dict[str, tuple[str, str]],
    *,
    compares_zarr: bool,
) -> None:
    empty_bytes = store.measure_node_bytes()
    with store.hold_batch(path) as (ingest_usage, stats):
        store.cluster.wait_for_chunks(timeout=3600)
        disk_bytes = store.measure_node_bytes() - empty_bytes
        # The ingest only estimates the size of the position-major chunks.
        position_bytes = int(store.cluster.get_status()["storage"]["position_major_bytes"])
        expected_digest = compute_input_digest(path)
        for layout in ("position", "sample"):
            store.check_view(expected_digest, f"--layout={layout}")
        usages = {"ingest": ingest_usage}
        usages |= {scan: measure_scan(store, path, selection) for scan, selection in scans.items()}
    sizes = stats["stored_bytes"] | {"position_major": position_bytes}
    payload_bytes = sum(sizes.values())
    layout_bytes = sizes["sample_major"] + sizes["site"] / 2
    written_bytes = stats["written_bytes"] + sizes["position_major"] + sizes["site"] / 2
    bcf_ratio = disk_bytes / measure_disk_usage(path)
    print(
        f"{name}: {stats['sample_count']} samples x {stats['site_count']} sites, "
        f"{stats['sample_group_count']} x {stats['site_group_count']} tiles\n"
        f"  du: {disk_bytes / 1e6:.1f} MB, {disk_bytes / stats['cell_count']:.4f} bytes per cell; "
        f"payload {payload_bytes / 1e6:.1f} MB {sizes}\n"
        f"  du / BCF = {bcf_ratio:.3f} ({bcf_ratio * FULL_INPUT_TERABYTES:.0f} TB for "
        f"{FULL_INPUT_TERABYTES} TB); du / one layout = {disk_bytes / layout_bytes:.3f}\n"
        f"  parity padding / payload = {stats['padding_bytes'] / payload_bytes:.4f}; "
        f"written / stored = {written_bytes / payload_bytes:.3f}",
        flush=True,
    )
    for step, usage in usages.items():
        print(f"  {step}: {usage.format_usage()}", flush=True)
    if compares_zarr:
        print(f"  du / VCF Zarr = {disk_bytes / measure_zarr_bytes(path):.3f}", flush=True)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--samples", default="20000", help="batch sizes, such as 50,100000")
    parser.add_argument("--profiles", default="all,gt,dosage", help="profiles of the generator")
    parser.add_argument("--zarr", action="store_true", help="compare with bio2zarr, if installed")
    parser.add_argument("files", nargs="*", type=Path, help="BCF files to use instead")
    arguments = parser.parse_args()
    batches = itertools.product(
        map(int, arguments.samples.split(",")), arguments.profiles.split(",")
    )
    with open_store(arguments) as store:
        for path in arguments.files:
            report_cost(store, path.name, path, {}, compares_zarr=arguments.zarr)
        for sample_count, profile in [] if arguments.files else batches:
            site_count = int(arguments.cells / sample_count)
            cohort = Cohort(sample_count, site_count, profile, seed=arguments.seed)
            path = cohort.write_batch(store.directory)
            scans = {"region": REGION, "genome": ("-s", cohort.get_sample_names()[-1])}
            report_cost(store, profile, path, scans, compares_zarr=arguments.zarr)


if __name__ == "__main__":
    main()
