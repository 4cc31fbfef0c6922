"""One gene or one genome in each output form, to a file and to a pipe, beside the peers.

The store is realistic, its disks have no limit, and each run starts with empty caches. A file is
checked against the generator, and a pipe's bytes against that file. The peers merge no batches, so
they are compared with the same command on the first batch.
"""

import argparse
import functools
import os
import shlex
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from ingest_runs import compute_record_digest, measure_node_seconds, measure_process
from main_benchmark.devices import DeviceSpeed, read_device_counters
from main_benchmark.programs import TOOL_DIRECTORY, select_programs
from main_benchmark.queries import CHECKSUM_MODULUS, FILTER_OPTIONS, SPARSE_COMMANDS, format_region
from main_benchmark.shape import StoreShape, add_shape_options
from main_benchmark.store import Store, list_disk_paths
from scenarios.local_faults import choose_victims
from scenarios.report import Figures, Report

from harness import Cluster, get_program_path, run_program

SPARSE_FORMS = ("calls/plain", "calls/masked-rare", "count/plain", "count/masked", "pgen/plain")
GENOME_FORMS = ("genome/plain", "genome/cached-sites", "genome/non-reference")
PYTHON_FORMS = ("python/scan", "python/scan_batches")
FORMS = (*SPARSE_FORMS, "view/u", "view/b", "view/z", *PYTHON_FORMS, *GENOME_FORMS)
PEER_FORMS = ("view/u", "calls/plain", "count/plain", "genome/plain")
CALL_FORMAT = r"[%CHROM\t%POS\t%REF\t%ALT\t%SAMPLE\t%GT\t%AD\t%DP\t%GQ\t%PL\n]"


@dataclass(frozen=True)
class Command:
    arguments: Sequence[object]
    cell_count: int
    # Of the command's output file.
    compute_checksum: Callable[[], int]
    expected_checksum: int
    sinks: Sequence[str] = ("file", "pipe")
    # Runs first, to fill the nodes' caches.
    warmup_arguments: Sequence[object] = ()


def join_commands(*commands: Sequence[object]) -> list[object]:
    script = " | ".join(shlex.join(map(str, command)) for command in commands)
    return ["bash", "-o", "pipefail", "-c", script]


def read_number(*commands: Sequence[object]) -> int:
    return int(run_program(*join_commands(*commands), timeout=None).stdout)


class CommandFactory:
    def __init__(self, arguments: argparse.Namespace, store: Store, directory: Path) -> None:
        self.arguments = arguments
        self.store = store
        self.directory = directory
        self.output_path = directory / "output"

    def make_command(self, form: str, batch_count: int) -> Command:
        if form in GENOME_FORMS:
            return self.make_genome_command(form)
        kind, variant = form.split("/")
        gene = self.store.load_gene_answers(batch_count)["genes"][0]
        # The output for one batch has no absent cells, and is small.
        share = 1 if form in SPARSE_FORMS or batch_count == 1 else self.arguments.dense_share
        end = gene["start"] + round(share * (gene["end"] - gene["start"]))
        sites = [site for site in gene["sites"] if site["start"] < end]
        cell_count = sum(site["cell_count"] for site in sites)
        names = ",".join(batch.name for batch in self.store.shape.list_gene_batches()[:batch_count])
        selection = ["-r", format_region(gene["contig"], gene["start"], end), f"--batch={names}"]
        checker = TOOL_DIRECTORY / "fidelis-checksum"
        if kind == "python":
            command = [
                self.arguments.python,
                Path(__file__).with_name("gene_reader.py"),
                f"--method={variant}",
                *selection,
            ]
            check = functools.partial(read_number, [*command, "--sum"])
            return Command(
                command, cell_count, check, sum(site["value_sum"] for site in sites), ["file"]
            )
        if kind == "view":
            check = functools.partial(
                read_number,
                ["bcftools", "view", "-Ou", self.output_path],
                [checker, "bcf", f"--samples={self.store.shape.samples}"],
            )
            command = [get_program_path(), "view", f"-O{variant}", *selection]
            return Command(
                command, cell_count, check, sum(site["bcf"] for site in sites) % CHECKSUM_MODULUS
            )
        command = [get_program_path(), *SPARSE_COMMANDS[kind], *FILTER_OPTIONS[variant], *selection]
        if kind == "pgen":
            path = self.directory / "output.pgen"
            check = functools.partial(read_number, [checker, path])
            return Command([*command, "-o", path], cell_count, check, gene["forms"][form], ["file"])
        check = functools.partial(read_number, ["cat", self.output_path], [checker, kind])
        return Command(command, cell_count, check, gene["forms"][form])

    def write_expected_genome(self, *options: str) -> Path:
        """Returns a BCF of the batch's first sample."""
        path = self.store.directory / f"genome{''.join(options)}.bcf"
        if not path.with_suffix(".bcf.csi").exists():
            batch = self.store.shape.make_genome_batch()
            run_program(
                *batch.get_generate_command(), "--view-sample=0", *options, "-o", path, timeout=None
            )
            run_program("bcftools", "index", path)
        return path

    def make_genome_command(self, form: str) -> Command:
        options = ["--non-reference"] if form == "genome/non-reference" else []
        batch = self.store.shape.make_genome_batch()
        names = batch.cohort.get_sample_names(batch.index)
        command = [get_program_path(), "view", "-Ou", *options, "-s"]
        return Command(
            [*command, names[0]],
            read_number(["bcftools", "index", "--nrecords", self.write_expected_genome()]),
            functools.partial(compute_record_digest, ["cat", self.output_path], os.environ),
            compute_record_digest(
                ["bgzip", "-dc", self.write_expected_genome(*options)], os.environ
            ),
            warmup_arguments=[*command, names[-1]] if form == "genome/cached-sites" else (),
        )

    @functools.cached_property
    def peer_path(self) -> Path:
        """The first gene of the first batch as BCF, with a PGEN beside it."""
        path = self.directory / "peer.bcf"
        generator = self.store.shape.make_gene_batch(0).get_generate_command()
        run_program(*generator, "--gene-index=0", "-o", path, timeout=None)
        run_program(
            "plink2",
            "--bcf",
            path,
            "--allow-extra-chr",
            "--memory",
            2000,
            "--make-pgen",
            "--out",
            path,
        )
        return path

    def make_peer_command(self, form: str) -> Command:
        own = self.make_command(form, 1)
        arguments: Sequence[object]
        if form == "count/plain":
            return self.make_plink_command(own.cell_count)
        if form == "calls/plain":
            arguments = join_commands(
                ["bcftools", "norm", "--multiallelics=-any", "-Ou", self.peer_path],
                ["bcftools", "query", "-i", 'GT="alt"', "-f", CALL_FORMAT],
            )
        else:
            path = self.write_expected_genome() if form in GENOME_FORMS else self.peer_path
            arguments = ["bcftools", "view", "--no-version", "-Ou", path]
        return Command(
            arguments, own.cell_count, own.compute_checksum, own.expected_checksum, ["file"]
        )

    def make_plink_command(self, cell_count: int) -> Command:
        def sum_counts(texts: Sequence[str]) -> int:
            return sum(int(count) for text in texts for count in text.split()[-1].split(","))

        arguments = ["plink2", "--pfile", self.peer_path, "--threads", 1, "--memory", 2000]
        arguments += ["--freq", "counts", "cols=altfreq", "--out", self.output_path]
        counts_path = self.output_path.with_suffix(".acount")
        input_counts = run_program("bcftools", "query", "-f", "%AC\n", self.peer_path).stdout
        return Command(
            arguments,
            cell_count,
            lambda: sum_counts(counts_path.read_text().splitlines()[1:]),
            sum_counts(input_counts.splitlines()),
            ["file"],
        )


@dataclass
class CommandTimer:
    cluster: Cluster
    report: Report
    output_path: Path

    def read_disk_bytes(self) -> int:
        return sum(
            read_device_counters(path).transferred_bytes for path in list_disk_paths(self.cluster)
        )

    def measure_costs(self, command: Command, output: IO[bytes] | None) -> Figures:
        run_program(
            get_program_path("fidelis-node-stats"), "--drop-caches", env=self.cluster.environment
        )
        if command.warmup_arguments:
            measure_process(command.warmup_arguments)
        disk_bytes, node_seconds = self.read_disk_bytes(), measure_node_seconds(self.cluster)
        usage = measure_process(command.arguments, output=output)
        node_seconds = measure_node_seconds(self.cluster) - node_seconds
        return {
            "seconds": usage.seconds,
            "client_ns_per_cell": 1e9 * usage.cpu_seconds / command.cell_count,
            "client_system_ns_per_cell": 1e9 * usage.system_seconds / command.cell_count,
            "node_ns_per_cell": 1e9 * node_seconds / command.cell_count,
            "disk_bytes_per_cell": (self.read_disk_bytes() - disk_bytes) / command.cell_count,
            "peak_memory_bytes": usage.peak_memory_bytes,
        }

    def measure_run(self, command: Command, sink: str) -> tuple[Figures, str]:
        """Also returns the CRC and the size of all output."""
        if sink == "pipe":
            with subprocess.Popen(
                ["cksum"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
            ) as reader:
                return self.measure_costs(command, reader.stdin), reader.communicate()[0].decode()
        for path in self.output_path.parent.glob("output*"):
            path.unlink()
        with self.output_path.open("wb") as output:
            figures = self.measure_costs(command, output)
        paths = sorted(self.output_path.parent.glob("output*"))
        return figures, run_program(*join_commands(["cat", *paths], ["cksum"])).stdout

    def measure_command(self, name: str, command: Command, sinks: Sequence[str]) -> None:
        checked_digests = set()
        for sink in sinks:
            runs = []
            for _ in range(self.report.arguments.repeats):
                figures, digest = self.measure_run(command, sink)
                if digest not in checked_digests and (
                    sink == "pipe" or command.compute_checksum() != command.expected_checksum
                ):
                    self.report.errors.append(f"{name}/{sink}: wrong answer")
                checked_digests.add(digest)
                runs.append({**figures, "output_bytes": int(digest.split()[1])})
            values = {key: [run[key] for run in runs] for key in runs[0]}
            self.report.add_figures(f"{name}/{sink}", {**values, "cell_count": command.cell_count})


def print_summary(report: Report) -> None:
    print("\nMedians: seconds; per stored cell, CPU ns of the client + the nodes, and disk bytes")
    for name, figures in report.figures.items():
        keys = ("seconds", "client_ns_per_cell", "node_ns_per_cell", "disk_bytes_per_cell")
        print(
            name,
            "{:.3g} {:.3g}+{:.3g} {:.2g}".format(
                *(statistics.median(figures[key]) for key in keys)
            ),
        )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_option = parser.add_argument
    add_option("--forms", nargs="+", choices=FORMS, default=FORMS, help="output forms")
    add_option("--dense-share", type=float, default=0.1, help="of the gene, for view and Python")
    add_option("--repeats", type=int, default=3, help="runs of each command")
    add_option("--store", type=Path, help="keep the store here for further runs")
    add_option("--output", type=Path, default=Path(os.devnull), help="JSON file")
    add_option("--programs", type=Path, help="build/release/bin of another checkout")
    add_option(
        "--python", default=sys.executable, help="the interpreter with that version's package"
    )
    add_shape_options(parser)
    parser.set_defaults(machines=24, racks=12, samples=20_000, genes=1, gene_sites=16_000)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    select_programs(arguments.programs)
    report = Report(arguments, arguments.output)
    with tempfile.TemporaryDirectory(prefix="fidelis-") as directory:
        store = Store(
            arguments.store or Path(directory) / "store", StoreShape.parse_arguments(arguments), 1
        )
        factory = CommandFactory(arguments, store, Path(directory))
        # The idle threads of OpenBLAS spin.
        os.environ.update(
            FIDELIS_CONFIG=str(store.get_user_config_path(0)), OPENBLAS_NUM_THREADS="1"
        )
        commands = {form: factory.make_command(form, arguments.batches) for form in arguments.forms}
        with store.open_copy({}, DeviceSpeed()) as cluster:
            timer = CommandTimer(cluster, report, factory.output_path)
            for form, command in commands.items():
                timer.measure_command(form, command, command.sinks)
                if form in PEER_FORMS:
                    timer.measure_command(f"batch/{form}", factory.make_command(form, 1), ["file"])
                    timer.measure_command(f"peer/{form}", factory.make_peer_command(form), ["file"])
            # A repair would end the degraded reads.
            cluster.run_command("admin", "pause-maintenance")
            cluster.kill_machines(choose_victims(cluster))
            for form, command in commands.items():
                timer.measure_command(f"down/{form}", command, ["file"])
    print_summary(report)
    report.exit_on_errors()


if __name__ == "__main__":
    main()
