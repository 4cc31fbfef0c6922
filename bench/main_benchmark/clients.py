"""Runs fidelis-client processes, and checks their answers."""

import contextlib
import json
import os
import subprocess
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from load_records import QueryRecord

from harness import get_program_path
from main_benchmark.devices import EMULATOR_ENVIRONMENT, DeviceSpeed, set_device_speed
from main_benchmark.queries import Query

DECODE_THREAD_COUNT = 8


@dataclass(frozen=True)
class Trace:
    """The queries of one process, whose users take them in turn."""

    config_paths: Sequence[Path]
    queries: Sequence[Query]
    # An open loop has each query's time after the start, and a closed loop a concurrency.
    arrival_seconds: Sequence[float] = ()
    concurrency: int = 0
    nice_increment: int = 0


class ClientProcess:
    def __init__(self, trace: Trace, directory: Path, link_speed: DeviceSpeed) -> None:
        self.trace = trace
        self.directory = directory
        self.link_path = directory / "link"
        directory.mkdir()
        set_device_speed(self.link_path, link_speed)
        content = {
            "program": get_program_path(),
            "config_paths": trace.config_paths,
            "output_directory": directory,
            "thread_count": DECODE_THREAD_COUNT,
            "queries": [query.request for query in trace.queries],
            "arrival_seconds": trace.arrival_seconds,
            "concurrency": trace.concurrency,
        }
        (directory / "trace.json").write_text(json.dumps(content, default=str))

    def start_process(
        self, program: Path, start_time: float, end_time: float
    ) -> subprocess.Popen[bytes]:
        """With an `end_time` of 0, a closed loop runs each query once."""
        environment = (
            os.environ | EMULATOR_ENVIRONMENT | {"FIDELIS_EMULATED_LINK": str(self.link_path)}
        )
        command = [program, self.directory / "trace.json", start_time, end_time]
        command = ["nice", f"--adjustment={self.trace.nice_increment}", *command]
        with (self.directory / "records.jsonl").open("w") as output:
            return subprocess.Popen([*map(str, command)], env=environment, stdout=output)

    def read_checked_records(self) -> list[QueryRecord]:
        records = []
        for line in (self.directory / "records.jsonl").read_text().splitlines():
            values = json.loads(line)
            query = self.trace.queries[values.pop("query_index")]
            checksum = values.pop("checksum")
            if not values["error"] and checksum != query.expected_checksum:
                values["error"] = (
                    f"wrong answer: {query.query_class} {query.regions or query.sample_indexes}: "
                    f"{checksum=} expected_checksum={query.expected_checksum}"
                )
            values |= {"regions": query.regions, "sample_indexes": query.sample_indexes}
            records.append(QueryRecord(query_class=query.query_class, **values))
        return records


@contextlib.contextmanager
def run_processes(
    clients: Sequence[ClientProcess], program: Path, start_time: float, end_time: float
) -> Iterator[list[int]]:
    """Yields the process ids, and then waits for the exits."""
    processes: list[subprocess.Popen[bytes]] = []
    try:
        processes.extend(client.start_process(program, start_time, end_time) for client in clients)
        yield [process.pid for process in processes]
        if exit_codes := {process.wait() for process in processes} - {0}:
            raise RuntimeError(f"{program.name}: {exit_codes=}")
    finally:
        for process in processes:
            process.kill()
            process.wait()
