"""The p99 of one trace through the CLI, over that of each single-copy peer.

Every tool runs one query at a time with warm caches and writes uncompressed BCF, or VCF for
vcztools. Peers read each batch's own file and do not merge the batches, which favours them.
"""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from load_records import QueryRecord, get_percentile
from loaded_store import LoadedStore, make_parser, open_loaded_store

from harness import get_program_path, run_program

Command = list[object]


def time_commands(commands: list[Command]) -> float:
    """Runs `commands` concurrently, and returns the seconds until the last has ended."""
    # No threads, and no timeout, with which subprocess polls: each would add about a millisecond.
    start_time = time.monotonic()
    processes = [subprocess.Popen(list(map(str, c)), stdout=subprocess.DEVNULL) for c in commands]
    exit_codes = [process.wait() for process in processes]
    seconds = time.monotonic() - start_time
    if any(exit_codes):
        raise RuntimeError(f"exit codes {exit_codes} from {commands}")
    return seconds


def make_tools(
    store: LoadedStore, has_vcztools: bool
) -> dict[str, Callable[[QueryRecord], list[Command]]]:
    cohort = store.cohort
    paths = [store.get_peer_path(index) for index in range(store.batch_count)]

    def get_selection(record: QueryRecord) -> Command:
        if record.regions:
            return ["-r", ",".join(record.regions)]
        batch_index, index = divmod(record.sample_indexes[0], cohort.samples_per_batch)
        return ["-s", cohort.get_sample_names(batch_index)[index]]

    def get_paths(record: QueryRecord) -> list[Path]:
        if record.regions:
            return paths
        return [paths[record.sample_indexes[0] // cohort.samples_per_batch]]

    view: Command = [get_program_path(), "view", f"--config={store.cluster.config_path}", "-Ou"]
    tools: dict[str, Callable[[QueryRecord], list[Command]]] = {
        "fidelis": lambda record: [[*view, *get_selection(record)]],
        "bcftools": lambda record: [
            ["bcftools", "view", "-Ou", "--threads=6", *get_selection(record), path]
            for path in get_paths(record)
        ],
    }
    if has_vcztools:
        for path in paths:
            conversion = (
                "vcf2zarr",
                "convert",
                "--force",
                "-p",
                16,
                path,
                path.with_suffix(".vcz"),
            )
            run_program(*conversion, timeout=None)
        tools["vcztools"] = lambda record: [
            ["vcztools", "view", *get_selection(record), path.with_suffix(".vcz")]
            for path in get_paths(record)
        ]
    return tools


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--region-queries", type=int, default=100, help="region scans per tool")
    parser.add_argument("--genome-queries", type=int, default=5, help="sample scans per tool")
    parser.add_argument("--no-vcztools", action="store_true", help="its conversion takes longest")
    parser.set_defaults(users=1, disk_rate=0)
    arguments = parser.parse_args()
    with open_loaded_store(arguments, for_peers=True) as store:
        tools = make_tools(store, not arguments.no_vcztools)
        counts = {"region/all": arguments.region_queries, "genome/all": arguments.genome_queries}
        for query_class, count in counts.items():
            # This run draws the trace, and checks the store's answer to each of its queries.
            trace = store.run_load(
                f"--classes={query_class}", f"--queries={count}", "--seconds=1e6"
            )
            seconds: dict[str, list[float]] = {name: [] for name in tools}
            for record in trace.records:
                for name, make_commands in tools.items():
                    seconds[name].append(time_commands(make_commands(record)))
            own_p99 = get_percentile(seconds["fidelis"], 99)
            for name, values in seconds.items():
                p50, p99 = get_percentile(values, 50), get_percentile(values, 99)
                print(
                    f"{query_class:11}{name:9} p50 {p50:8.3f} s  p99 {p99:8.3f} s  "
                    f"max {max(values):8.3f} s  fidelis p99 / p99 = {own_p99 / p99:.4f}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
