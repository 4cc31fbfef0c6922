"""T3: cells per second per core, server CPU included, beside the peers, with warm caches.

Programs write uncompressed BCF to /dev/null (plink2 writes a .bed file), and their start-up counts.
Libraries decode to arrays in a running process. For GT only, each peer reads a file that has no
other field. The CLI's answers are compared with bcftools', and the library's with the generator's.
"""

import hashlib
import json
import resource
import statistics
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy
import pgenlib
import zarr
from load_records import QueryRecord
from loaded_store import LoadedStore, make_parser, open_loaded_store

from harness import get_program_path, run_program

FIELDS = {"all": ["genotype", "AD", "DP", "GQ", "PL"], "gt": ["genotype"]}


@dataclass(frozen=True)
class Query:
    """A gene across all samples, or one sample's genome."""

    region: str | None
    sample_index: int
    sample_name: str
    # Of the batch's records.
    sites: slice


Reader = Callable[[Query], object]


def run_silently(*command: object) -> None:
    run_program(*command, stdout=subprocess.DEVNULL, timeout=None)


class PeerFiles:
    """One batch in each peer's format."""

    def __init__(self, directory: Path, source: Path, fields: str) -> None:
        self.fields = fields
        self.bcf_path = source
        if fields == "gt":
            self.bcf_path = directory / "gt.bcf"
            self.write_bcf("annotate", "-x", "^FORMAT/GT", source, path=self.bcf_path)
            plink_options = ("--bcf", self.bcf_path, "--allow-extra-chr", "--make-pgen")
            run_silently("plink2", *plink_options, "--out", self.bcf_path.with_suffix(""))
        with ThreadPoolExecutor() as executor:
            sav_import = executor.submit(
                run_silently,
                "sav",
                "import",
                "--phasing=none",
                self.bcf_path,
                self.get_path(".sav"),
            )
            run_silently("vcf2zarr", "convert", "-p", 16, self.bcf_path, self.get_path(".vcz"))
            sav_import.result()
        self.zarr_group = zarr.open_group(self.get_path(".vcz"), mode="r")

    @staticmethod
    def write_bcf(*arguments: object, path: Path) -> None:
        run_silently("bcftools", *arguments, "--threads=8", "-Ob", "-o", path)
        run_silently("bcftools", "index", "--threads=8", path)

    def get_path(self, suffix: str) -> Path:
        return self.bcf_path.with_suffix(suffix)

    def read_array(self, name: str, *selection: slice | int) -> numpy.ndarray:
        array = self.zarr_group[name]
        assert isinstance(array, zarr.Array)
        return numpy.asarray(array[selection])

    def make_query(self, record: QueryRecord, sample_names: list[str]) -> Query:
        positions = self.read_array("variant_position")
        if not record.regions:
            index = record.sample_indexes[0]
            name = sample_names[index]
            self.write_bcf("view", "-s", name, self.bcf_path, path=self.get_path(f".{name}.bcf"))
            return Query(None, index, name, slice(0, len(positions)))
        contig, _, interval = record.regions[0].partition(":")
        start, end = map(int, interval.split("-"))
        contigs = self.read_array("contig_id")[self.read_array("variant_contig")]
        sites = numpy.flatnonzero((contigs == contig) & (positions >= start) & (positions <= end))
        return Query(record.regions[0], 0, "", slice(int(sites[0]), int(sites[-1]) + 1))

    def get_bcftools_command(self, query: Query) -> list[object]:
        if query.region:
            return ["bcftools", "view", "-Ou", "-r", query.region, self.bcf_path]
        return ["bcftools", "view", "-Ou", self.get_path(f".{query.sample_name}.bcf")]

    def read_savvy(self, query: Query) -> None:
        selection = ("-r", query.region) if query.region else ("-i", query.sample_name)
        run_silently("sav", "export", "-Obcf", "-0", *selection, self.get_path(".sav"))

    def read_zarr(self, query: Query) -> None:
        for field in FIELDS[self.fields]:
            samples = slice(None) if query.region else query.sample_index
            self.read_array(f"call_{field}", query.sites, samples)

    def read_plink2(self, query: Query) -> None:
        selection: list[object] = ["--keep", self.get_path(".keep")]
        self.get_path(".keep").write_text(f"#IID\n{query.sample_name}\n")
        if query.region:
            contig, start, end = query.region.replace("-", ":").split(":")
            selection = ["--chr", contig, "--from-bp", start, "--to-bp", end]
        options = ("--threads", 1, "--allow-extra-chr", "--max-alleles", 2, "--make-bed")
        paths = ("--pfile", self.get_path(""), "--out", self.get_path(".export"))
        run_silently("plink2", *options, *selection, *paths)

    def read_pgenlib(self, query: Query) -> None:
        """Returns ALT counts, one byte per cell, which is its fastest form."""
        subset = None if query.region else numpy.array([query.sample_index], numpy.uint32)
        with pgenlib.PgenReader(
            bytes(self.get_path(".pgen")), pvar=self.pvar, sample_subset=subset
        ) as reader:
            sample_count = reader.get_raw_sample_ct() if query.region else 1
            counts = numpy.empty((query.sites.stop - query.sites.start, sample_count), numpy.int8)
            reader.read_range(query.sites.start, query.sites.stop, counts)

    def make_readers(self) -> dict[str, Reader]:
        readers: dict[str, Reader] = {
            "bcftools": lambda query: run_silently(*self.get_bcftools_command(query)),
            "sav": self.read_savvy,
            "zarr-python": self.read_zarr,
        }
        if self.fields == "gt":
            self.pvar = pgenlib.PvarReader(bytes(self.get_path(".pvar")))
            readers |= {"plink2": self.read_plink2, "pgenlib": self.read_pgenlib}
        return readers


def get_view_command(store: LoadedStore, query: Query, fields: str) -> list[object]:
    selection = ["-r", query.region] if query.region else ["-s", query.sample_name]
    options = [f"--config={store.cluster.config_path}", "--batch=batch-0", "--threads=1", "-Ou"]
    return [get_program_path(), "view", *options, *selection, *["--fields=GT"] * (fields == "gt")]


def hash_records(command: list[object]) -> str:
    with (
        subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as source,
        subprocess.Popen(
            ["bcftools", "view", "-H"], stdin=source.stdout, stdout=subprocess.PIPE
        ) as text,
    ):
        assert text.stdout is not None
        digest = hashlib.sha256()
        while block := text.stdout.read(1 << 20):
            digest.update(block)
    if source.returncode != 0 or text.returncode != 0:
        raise RuntimeError(f"failed: {command}")
    return digest.hexdigest()


def measure_cpu_seconds(reader: Reader, queries: list[Query]) -> float:
    """Returns the CPU time of this process and of the programs that it runs."""

    def get_cpu_seconds() -> float:
        children = resource.getrusage(resource.RUSAGE_CHILDREN)
        return time.process_time() + children.ru_utime + children.ru_stime

    start_seconds = get_cpu_seconds()
    for query in queries:
        reader(query)
    return get_cpu_seconds() - start_seconds


def read_node_cpu_seconds(store: LoadedStore) -> float:
    command = (get_program_path("fidelis-node-stats"), f"--config={store.cluster.config_path}")
    lines = run_program(*command).stdout.splitlines()
    return sum(float(json.loads(line)["stats"]["cpu_seconds"]) for line in lines)


def compare_readers(
    store: LoadedStore, files: PeerFiles, kind: str, query_count: int, repeat_count: int
) -> None:
    load_options = [f"--classes={kind}/{files.fields}", f"--queries={query_count}", "--sweep"]
    load_options += ["--seconds=1e6", "--batches=1", "--threads=1", "--site-cache=0"]
    trace = store.run_load(*load_options)
    queries = [files.make_query(r, store.cohort.get_sample_names()) for r in trace.records]
    commands = [get_view_command(store, query, files.fields) for query in queries]
    with ThreadPoolExecutor() as executor:
        own_hashes = executor.map(hash_records, commands)
        expected_hashes = executor.map(hash_records, map(files.get_bcftools_command, queries))
        if list(own_hashes) != list(expected_hashes):
            raise RuntimeError(f"fidelis view differs from bcftools in one of {queries}")

    def read_with_cli(*prefix: str) -> float:
        return measure_cpu_seconds(
            lambda query: run_silently(*prefix, *get_view_command(store, query, files.fields)),
            queries,
        )

    def read_with_library() -> float:
        result = store.run_load(*load_options)
        return result.client_core_count * result.get_seconds()

    own_runs: dict[str, Callable[[], float]] = {
        "fidelis view": read_with_cli,
        "view, AVX2 only": lambda: read_with_cli("env", "FIDELIS_SIMD=avx2"),
        "fidelis library": read_with_library,
    }
    peers = files.make_readers()
    seconds: dict[str, list[float]] = {name: [] for name in [*own_runs, *peers]}
    for _ in range(repeat_count):
        for name, run in own_runs.items():
            start_seconds = read_node_cpu_seconds(store)
            seconds[name].append(run() + read_node_cpu_seconds(store) - start_seconds)
        for name, reader in peers.items():
            seconds[name].append(measure_cpu_seconds(reader, queries))

    million_cells = sum(record.cell_count for record in trace.records) / 1e6
    best_peer_seconds = min(statistics.median(seconds[name]) for name in peers)
    print(f"{kind}/{files.fields}: {million_cells:.1f} M cells; M cells/s/core, and / best peer")
    for name, values in seconds.items():
        median = statistics.median(values)
        print(
            f"  {name:16}{million_cells / median:10.2f} ({million_cells / max(values):.2f} to "
            f"{million_cells / min(values):.2f}){best_peer_seconds / median:8.3f}",
            flush=True,
        )


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--region-queries", type=int, default=10, help="genes per run")
    parser.add_argument("--genome-queries", type=int, default=3, help="samples per run")
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs of each reader")
    parser.set_defaults(users=1, disk_rate=0, batches=1, samples=4096, sites=500_000)
    arguments = parser.parse_args()
    with open_loaded_store(arguments) as store:
        directory = store.cluster.directory.parent / "peers"
        source = store.cohort.write_batch(directory)
        for fields in FIELDS:
            files = PeerFiles(directory, source, fields)
            compare_readers(store, files, "region", arguments.region_queries, arguments.repeats)
            compare_readers(store, files, "genome", arguments.genome_queries, arguments.repeats)


if __name__ == "__main__":
    main()
