"""Runs `fidelis` commands and records them."""

import gzip
import itertools
import random
import signal
import subprocess
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from harness import Cluster, run_program
from promises.batches import parse_record
from promises.operations import Change, Operation, RecordDirectory
from promises.queries import KnownNames, Query, draw_query
from promises.rows import format_alleles
from promises.timeline import get_input_id

COMMAND_TIMEOUT_SECONDS = 300


def read_as_text(path: Path) -> str:
    """Decodes an output file with programs that are not part of Fidelis."""
    if path.suffix == ".gz":
        return gzip.decompress(path.read_bytes()).decode()
    if path.suffix == ".bcf":
        return str(run_program("bcftools", "view", path).stdout)
    if path.suffix != ".pgen":
        return path.read_text()
    prefix = path.with_suffix("")
    if all(line.startswith("#") for line in path.with_suffix(".pvar").read_text().splitlines()):
        lines = path.with_suffix(".psam").read_text().splitlines()[1:]
        return "\t".join(["#CHROM", *"." * 8, *(line.split()[1] for line in lines)]) + "\n"
    options = ["--output-chr", "chrM", "--memory", 1000, "--threads", 1, "--out", prefix]
    run_program("plink2", "--pfile", prefix, "--export", "vcf", *options)
    return path.with_suffix(".vcf").read_text()


def read_incomplete_output(path: Path, stdout: str) -> str:
    """Returns the whole lines that a failed read has written, or "" without its column names."""
    text = stdout
    if path.exists() and path.suffix in (".gz", ".bcf"):
        text = run_program("bcftools", "view", path, check=False).stdout
    text = text[: text.rfind("\n") + 1]
    return text if "#CHROM" in text or "#SAMPLE" in text else ""


def write_weights(query: Query, directory: Path) -> Path:
    path = directory / "weights.txt"
    path.write_text("".join(f"{line}\n" for line in query.variants))
    return path


def list_alleles(input_directory: Path) -> list[tuple[str, str]]:
    """Returns the value of KnownNames.alleles for the files of one batch."""
    lines = (line for path in sorted(input_directory.glob("*.vcf")) for line in path.open())
    rows = (line.split("\t", 9) for line in lines if not line.startswith("#"))
    records = ((columns[0], parse_record(columns)) for columns in rows)
    return [
        (allele, record.identifier)
        for contig, record in records
        for allele in format_alleles(contig, record)
    ]


class RecordingClient:
    def __init__(
        self, cluster: Cluster, record: RecordDirectory, seed: str, backup: str = ""
    ) -> None:
        """`backup` names the backup from which `cluster` was restored."""
        self.cluster, self.record, self.backup = cluster, record, backup
        self.generator = random.Random(seed)

    def run_command(self, arguments: list[str], interruption: signal.Signals | None) -> Operation:
        """Sends `interruption` at a random time. SIGCONT follows SIGSTOP within 4 s."""
        start = time.monotonic()
        with tempfile.TemporaryFile("w+") as stdout, tempfile.TemporaryFile("w+") as stderr:
            # In a shared process group, a stopped process gets SIGHUP when the shell exits.
            process = self.cluster.start_command(
                *arguments, stdout=stdout, stderr=stderr, start_new_session=True
            )
            if interruption:
                time.sleep(0.01 * 60 ** self.generator.random())
                process.send_signal(interruption)
            if interruption == signal.SIGSTOP and process.poll() is None:
                time.sleep(self.generator.uniform(0.5, 4))
                process.send_signal(signal.SIGCONT)
            try:
                exit_code = process.wait(COMMAND_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                process.terminate()
                exit_code = process.wait()
            end = time.monotonic()
            stdout.seek(0)
            stderr.seek(0)
            self.stdout = stdout.read()
            operation = Operation(start, end, arguments, exit_code, stderr.read())
        operation.is_killed = interruption == signal.SIGKILL and exit_code == -signal.SIGKILL
        return operation

    def run_write(
        self, change: Change, *arguments: object, interruption: signal.Signals | None = None
    ) -> Operation:
        operation = self.run_command(list(map(str, arguments)), interruption)
        operation.change = change
        self.record.append_operation(operation)
        return operation

    def repeat_write(self, change: Change, *arguments: object, may_kill: bool = True) -> None:
        """Interrupts some first attempts, and repeats the command until it is acknowledged."""
        interruption = self.generator.choice([None, None, None, signal.SIGSTOP, signal.SIGKILL])
        if not may_kill:
            interruption = None
        for _ in range(4):
            if self.run_write(change, *arguments, interruption=interruption).exit_code == 0:
                return
            interruption = None
        raise RuntimeError(f"no attempt of change={change} was acknowledged")

    def run_read(
        self, query: Query, user: str = "", interruption: signal.Signals | None = None
    ) -> Operation:
        """Runs the shards of `query` one after the other, and records them as one operation."""
        arguments = query.format_arguments()
        if user:
            arguments.append(f"--config={self.record.path / 'users' / user / 'client.toml'}")
        operation = Operation(time.monotonic(), 0, arguments, 0, "", query=query, user=user)
        operation.backup = self.backup
        for index in range(query.shard_count or 1):
            with tempfile.TemporaryDirectory() as directory:
                path = Path(directory) / f"answer.{query.output}"
                options = [f"--shard={index + 1}/{query.shard_count}"] * bool(query.shard_count)
                options += [f"--output={path}"] * (query.output != "text")
                if query.command == "score":
                    options.append(f"--weights={write_weights(query, Path(directory))}")
                shard = self.run_command([*arguments, *options], interruption)
                operation.end, operation.exit_code = shard.end, shard.exit_code
                operation.stderr += shard.stderr
                if shard.exit_code != 0:
                    if text := read_incomplete_output(path, self.stdout):
                        operation.output_names.append(self.record.write_output(text))
                    break
                try:
                    text = self.stdout if query.output == "text" else read_as_text(path)
                except (RuntimeError, OSError, EOFError) as error:
                    text = f"unreadable output: {error}"
                operation.output_names.append(self.record.write_output(text))
        self.record.append_operation(operation)
        if "--absent-mask-field keep" in operation.stderr and not query.absent_mask_field:
            self.run_read(replace(query, absent_mask_field="mask"), user)
        return operation

    def list_names(self, command: str) -> list[str]:
        self.run_read(Query(command))
        return [line.split("\t")[0] for line in self.stdout.splitlines()]

    def fetch_known_names(self) -> KnownNames:
        samples, batches, freezes = map(self.list_names, ("samples", "batches", "freeze list"))
        if not samples:
            return KnownNames()
        input_id = get_input_id(self.generator.choice(samples))
        alleles = list_alleles(self.record.input_directory / input_id)
        return KnownNames(samples, batches, freezes, alleles)

    def read_batches(self, batch_names: list[str], layouts: list[str]) -> None:
        for batch_name, layout in itertools.product(batch_names, layouts):
            # A batch with --position-fields has only GT in that layout.
            fields, options = ["GT"] * (layout == "position"), [f"--layout={layout}"]
            self.run_read(
                Query("view", batches=[batch_name], fields=fields, tuning_options=options)
            )

    def read_whole_store(self, layouts: list[str]) -> None:
        names = self.fetch_known_names()
        self.read_batches(names.batches, layouts)
        for _ in range(15 if names.samples else 0):
            self.run_read(draw_query(self.generator, names, is_python=False))
