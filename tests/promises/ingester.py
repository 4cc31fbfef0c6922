"""A client that ingests batches, whole or in parts, and interrupts, repeats and aborts some."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from promises.client import RecordingClient
from promises.inputs import BatchWriter, Genome
from promises.operations import Change
from promises.queries import Query, draw_regions

CALLABLE_REGIONS = "chr1\t0\t60000\nchr1\t70000\t150000\nchrY\t0\t8000\n"


class Ingester:
    def __init__(self, client: RecordingClient, genome: Genome, prefix: str) -> None:
        self.client, self.genome, self.prefix = client, genome, prefix
        self.generator = client.generator
        self.input_ids = (f"{prefix}{index}" for index in itertools.count())

    def choose_batch_name(self) -> str:
        """Reuses the names of withdrawn and aborted batches."""
        names = self.client.list_names("batches")
        candidates = (f"week-{self.prefix}{index}" for index in itertools.count())
        return next(name for name in candidates if name not in names)

    def write_input(self, name: str, file_count: int) -> tuple[Change, list[Path], list[str]]:
        """Returns the ingest's change, files and options."""
        input_id = next(self.input_ids)
        directory = self.client.record.input_directory / input_id
        generator = random.Random(self.generator.random())
        paths = BatchWriter(self.genome, input_id, generator).write_files(directory, file_count)
        unlisted = generator.choice(["", "missing", "reference", "reference"])
        options = [f"--batch={name}", "--threads=2", *[f"--unlisted={unlisted}"] * bool(unlisted)]
        if unlisted == "reference" and generator.random() < 0.3:
            (directory / "callable.bed").write_text(CALLABLE_REGIONS)
            options.append(f"--callable={directory / 'callable.bed'}")
        for option in ("--samples-per-tile=16", "--extent-size=4K", "--position-fields=GT"):
            options += [option] * (generator.random() < 0.3)
        return Change("ingest", name, input_id, unlisted=unlisted), paths, options

    def ingest_parts(self, change: Change, paths: list[Path], options: list[str]) -> bool:
        """Returns whether it committed the batch. Otherwise it has aborted it."""

        def write_part(index: int) -> None:
            seed = f"{change.input_id} {index}"
            client = RecordingClient(self.client.cluster, self.client.record, seed)
            part_option = f"--part={index + 1}/{len(paths)}"
            part = replace(change, kind="part")
            client.repeat_write(part, "ingest", part_option, *options, paths[index])

        last_index, *indexes = self.generator.sample(range(len(paths)), len(paths))
        with ThreadPoolExecutor() as pool:
            list(pool.map(write_part, indexes))
        commit, abort = replace(change, kind="commit"), replace(change, kind="abort")
        command = ["ingest", f"--batch={change.name}"]
        self.client.run_write(replace(commit, must_fail=True), *command, "--commit")
        write_part(last_index)
        if self.generator.random() < 0.3:
            self.client.repeat_write(abort, *command, "--abort")
            self.client.run_write(replace(commit, must_fail=True), *command, "--commit")
            return False
        self.client.repeat_write(commit, *command, "--commit")
        self.client.run_write(replace(abort, must_fail=True), *command, "--abort")
        return True

    def ingest_batch(self) -> None:
        has_parts = self.generator.random() < 0.5
        file_count = self.generator.randint(1 + has_parts, 3)
        change, paths, options = self.write_input(self.choose_batch_name(), file_count)
        if not has_parts:
            self.client.repeat_write(change, "ingest", *options, *paths)
        elif not self.ingest_parts(change, paths, options):
            return
        # These reads start right after the acknowledgment.
        regions = draw_regions(self.generator, ["chr1"], 1000)
        self.client.run_read(Query("view", regions=regions, fields=["GT"]))
        self.client.list_names("samples")
        # From now on another client may withdraw from the batch.
        (paths[0].parent / "batch-name").write_text(change.name)
