"""Runs `fidelis` commands and records them."""

import gzip
import random
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from harness import Cluster, run_program
from promises.operations import Change, Operation, RecordDirectory
from promises.queries import KnownNames, Query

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
    return text if "#CHROM" in text else ""


class RecordingClient:
    def __init__(self, cluster: Cluster, record: RecordDirectory, seed: str) -> None:
        self.cluster, self.record = cluster, record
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
        for index in range(query.shard_count or 1):
            with tempfile.TemporaryDirectory() as directory:
                path = Path(directory) / f"answer.{query.output}"
                options = [f"--shard={index + 1}/{query.shard_count}"] * bool(query.shard_count)
                options += [f"--output={path}"] * (query.output != "text")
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
        return operation

    def list_names(self, command: str) -> list[str]:
        self.run_read(Query(command))
        return [line.split("\t")[0] for line in self.stdout.splitlines()]

    def fetch_known_names(self) -> KnownNames:
        return KnownNames(*map(self.list_names, ("samples", "batches", "freeze list")))
