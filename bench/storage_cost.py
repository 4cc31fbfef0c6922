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
from scenarios.report import Figures, Report

from harness import Cohort, run_program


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


def measure_cost(
    store: BenchmarkStore, path: Path, scans: dict[str, tuple[str, str]], *, compares_zarr: bool
) -> Figures:
    empty_bytes = store.measure_node_bytes()
    with store.hold_batch(path) as (ingest_usage, stats):
        store.cluster.wait_for_chunks(timeout=3600)
        disk_bytes = store.measure_node_bytes() - empty_bytes
        # The ingest only estimates the size of the position-major chunks.
        storage = store.cluster.get_status()["storage"]
        built_sizes = {kind: int(storage[f"{kind}_bytes"]) for kind in ("position_major", "sparse")}
        expected_digest = compute_input_digest(path)
        for layout in ("position", "sample"):
            store.check_view(expected_digest, f"--layout={layout}")
        usages = {"ingest": ingest_usage}
        usages |= {scan: measure_scan(store, path, selection) for scan, selection in scans.items()}
    sizes = stats["stored_bytes"] | built_sizes
    payload_bytes = sum(sizes.values())
    layout_bytes = sizes["sample_major"] + sizes["site"] / 2
    written_bytes = stats["written_bytes"] + sum(built_sizes.values()) + sizes["site"] / 2
    figures = {
        "sample_count": stats["sample_count"],
        "site_count": stats["site_count"],
        "tile_count": stats["sample_group_count"] * stats["site_group_count"],
        **{f"{kind}_bytes": size_bytes for kind, size_bytes in sizes.items()},
        "stored_bytes": disk_bytes,
        "stored_bytes_per_cell": disk_bytes / stats["cell_count"],
        "stored_to_bcf": disk_bytes / measure_disk_usage(path),
        "stored_to_one_layout": disk_bytes / layout_bytes,
        "padding_to_payload": stats["padding_bytes"] / payload_bytes,
        "written_to_stored": written_bytes / payload_bytes,
    }
    for step, usage in usages.items():
        figures[f"{step}_seconds"] = usage.seconds
        figures[f"{step}_peak_memory_bytes"] = usage.peak_memory_bytes
    if compares_zarr:
        figures["stored_to_zarr"] = disk_bytes / measure_zarr_bytes(path)
    return figures


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--samples", default="20000", help="batch sizes, such as 50,100000")
    parser.add_argument("--profiles", default="all,gt,dosage", help="profiles of the generator")
    parser.add_argument("--zarr", action="store_true", help="compare with bio2zarr, if installed")
    parser.add_argument("files", nargs="*", type=Path, help="BCF files to use instead")
    parser.add_argument("--output", type=Path, required=True, help="JSON file")
    arguments = parser.parse_args()
    report = Report(arguments, arguments.output)
    batches = itertools.product(
        map(int, arguments.samples.split(",")), arguments.profiles.split(",")
    )
    with open_store(arguments) as store:
        for path in arguments.files:
            figures = measure_cost(store, path, {}, compares_zarr=arguments.zarr)
            report.add_figures(path.name, figures)
        for sample_count, profile in [] if arguments.files else batches:
            site_count = int(arguments.cells / sample_count)
            cohort = Cohort(sample_count, site_count, profile, seed=arguments.seed)
            path = cohort.write_batch(store.directory)
            scans = {"region": REGION, "genome": ("-s", cohort.get_sample_names()[-1])}
            figures = measure_cost(store, path, scans, compares_zarr=arguments.zarr)
            report.add_figures(f"{profile}/{sample_count}", figures)


if __name__ == "__main__":
    main()
