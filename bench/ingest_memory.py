"""Memory of an ingest: the peaks of client and servers at 10 times the sites, over 1 time."""

from collections.abc import Mapping
from pathlib import Path

from ingest_runs import BenchmarkStore, make_parser, open_store
from scenarios.report import Report

from harness import Cohort


def read_peak_memory(process_id: int) -> int:
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) * 1024


def measure_peaks(store: BenchmarkStore, cohort: Cohort, options: list[str]) -> dict[str, int]:
    """The servers' peaks include the transposition."""
    path = cohort.write_batch(store.directory, index=False)
    cluster = store.cluster
    with store.hold_batch(path, *options) as (usage, _):
        cluster.wait_for_chunks(timeout=3600)
        peaks = {"client": usage.peak_memory_bytes}
        for kind in ("node", "coordinator"):
            peaks[kind] = max(
                read_peak_memory(process_id)
                for machine in cluster.get_machine_names()
                for process_id in cluster.get_process_ids(machine, f"{kind}*")
            )
        store.check_batch(path)
    return peaks


def report_peaks(
    report: Report, small_peaks: Mapping[str, float], large_peaks: Mapping[str, float]
) -> None:
    for kind, small_bytes in small_peaks.items():
        figures = {
            "small_peak_bytes": small_bytes,
            "large_peak_bytes": large_peaks[kind],
            "large_to_small": large_peaks[kind] / small_bytes,
        }
        report.add_figures(kind, figures)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--samples", type=int, default=2000, help="samples of the batch")
    parser.add_argument("--memory-limit", default="512M", help="of the client; 0 for the default")
    parser.add_argument("--extent-size", default="0", help="0 lets tiles grow with the batch")
    parser.add_argument("--output", type=Path, required=True, help="JSON file")
    arguments = parser.parse_args()
    options = [f"--memory-limit={arguments.memory_limit}", f"--extent-size={arguments.extent_size}"]
    site_count = int(arguments.cells / arguments.samples)
    peaks = []
    for count in (site_count // 10, site_count):
        with open_store(arguments) as store:
            cohort = Cohort(arguments.samples, count, seed=arguments.seed)
            peaks.append(measure_peaks(store, cohort, options))
    report_peaks(Report(arguments, arguments.output), *peaks)


if __name__ == "__main__":
    main()
