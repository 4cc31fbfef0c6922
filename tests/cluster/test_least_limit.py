"""A query keeps the least memory limit that it accepts, whichever part of its input is large."""

import hashlib
import random
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cohort, run_program
from harness.chunk_files import list_chunks
from harness.vcf_text import define_key, write_vcf

pytestmark = pytest.mark.timeout(900)

MIN_LIMIT_MIB = 64
GROUP_COUNT = 1024
LIKELIHOOD_LINE = define_key("FORMAT", "PL", "G", "Integer")


def list_names(count):
    return [f"S{index:07}" for index in range(count)]


def ingest_records(cluster, directory, sample_names, records, *options, name="a", **vcf_options):
    path = write_vcf(directory / f"{name}.vcf", sample_names, records, **vcf_options)
    cluster.ingest_batch(name, "--threads=2", "--memory-limit=1G", *options, path)
    path.unlink()


def format_records(sample_count, positions):
    return (f"chr1 {position} . A G . . . GT" + " 0/1" * sample_count for position in positions)


def ingest_cohort(cluster, cohort, batch_index=0, options=()):
    command = [*cohort.get_generate_command(batch_index), "-Ou", "--threads=2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        arguments = [f"--batch=b{batch_index}", "--threads=2", "--memory-limit=1G", *options]
        cluster.run_command("ingest", *arguments, "--commit-at-eof", "-", stdin=generator.stdout)


def write_table(path, rows):
    with path.open("w") as file:
        file.writelines(f"{row}\n" for row in rows)
    return path


def grow_listed_positions(cluster, directory):
    """Regression test for M37. A list of positions counted as one site."""
    ingest_cohort(cluster, Cohort(samples_per_batch=80_000, site_count=160))
    rows = [row.split("\t") for row in cluster.run_command("count", "-H").stdout.splitlines()]
    variants = write_table(directory / "variants.txt", (":".join(row[:4]) for row in rows))
    regions = write_table(directory / "regions.txt", ("\t".join(row[:2]) for row in rows))
    return [["view", "-Ou", "--variants-file", variants], ["view", "-Ou", "-R", regions]]


def grow_memberships(cluster, directory):
    """Regression test for M38. Each sample is in 50 groups."""
    names = list_names(20_000)
    ingest_records(cluster, directory, names, format_records(len(names), [100, 200]))
    rows = (
        f"{name}\t" + ",".join(f"trait{trait}_{(index + trait) % 7 == 0}" for trait in range(50))
        for index, name in enumerate(names)
    )
    return [["count", "--groups", write_table(directory / "groups.tsv", rows)]]


def write_groups(directory, names):
    rows = (f"{name}\tgroup{index % GROUP_COUNT}" for index, name in enumerate(names))
    return write_table(directory / "groups.tsv", rows)


def grow_alleles(cluster, directory):
    """Regression test for M38. Each split row kept the tallies of its whole record."""
    generator = random.Random(1)

    def format_record(position, alternate_count):
        bases = str.maketrans("01", "CT")
        alternates = [f"A{index + 1:b}".translate(bases) for index in range(alternate_count)]
        cells = [f"0/{generator.randrange(alternate_count + 1)}" for _ in names]
        return f"chr1 {position} . A {','.join(alternates)} . . . GT {' '.join(cells)}"

    names = list_names(GROUP_COUNT)
    records = [format_record(1000, 100), format_record(2000, 100), format_record(9000, 5000)]
    ingest_records(cluster, directory, names, records)
    groups = write_groups(directory, names)
    return [["count", "-rchr1:1-3000", "--groups", groups], ["count"], ["calls"]]


def grow_batches(cluster, directory):
    """Regression test for M38. Each batch had tallies for the groups that it lacks."""
    batch_count = 40
    names = list_names(GROUP_COUNT)

    def ingest_batch(index):
        batch_names = names[index::batch_count]
        records = format_records(len(batch_names), range(100, 1700, 100))
        ingest_records(cluster, directory, batch_names, records, name=f"b{index}")

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(ingest_batch, range(batch_count)))
    return [["count", "--groups", write_groups(directory, names)], ["view"], ["calls"]]


def grow_callable_ranges(cluster, directory):
    """Regression test for M39. Each batch holds its ranges."""
    rows = (f"chr1\t{200 * index}\t{200 * index + 150}" for index in range(500_000))
    options = ["--unlisted=reference", "--callable", write_table(directory / "targets.bed", rows)]
    for name in "abcd":
        ingest_records(cluster, directory, [name], format_records(1, [100]), *options, name=name)
    return [["count"], ["view"]]


def grow_contigs(cluster, directory):
    """Regression test for M39. The first contig list counted as empty."""
    names = ["chr1", *(f"scaffold{index}" for index in range(150_000))]
    ingest_records(cluster, directory, ["S"], format_records(1, [100]), contig_names=names)
    return [["count"], ["view"]]


def grow_header_keys(cluster, directory):
    lines = [define_key("INFO", f"KEY{index}", 1, "Integer") for index in range(100_000)]
    ingest_records(cluster, directory, ["S"], format_records(1, [100]), header_lines=lines)
    return [["count"], ["view"]]


def grow_sample_list(cluster, directory):
    """Regression test for M39. The list, its pedigrees and the other names were not counted."""
    names = list_names(300_000)
    ingest_records(cluster, directory, names, format_records(len(names), range(10, 410, 10)))
    rows = (f"{name}\t{name}\t0\t0\t1\t-9" for name in names[::2])
    path = write_table(directory / "samples.fam", rows)
    return [
        ["view", "-S", path, "-o", directory / "output.pgen"],
        ["view", "-S", f"^{path}", "-Ou"],
        ["count", "--per-sample", "-S", path],
    ]


def grow_variant_entries(cluster, directory):
    """Regression test for M39. The text of a variant list was not counted."""
    ingest_records(cluster, directory, ["S"], format_records(1, [100]))
    rows = (f"chr1:{10 * index}:A:A{'C' * 1000}" for index in range(1, 50_000))
    path = write_table(directory / "variants.txt", ["chr1:100:A:G", *rows])
    return [["count", "--variants-file", path, "--force-variants"]]


def grow_fields(cluster, directory):
    """Regression test for M40. The estimate stopped at 5 fields, and ignored their widths."""
    keys = [f"K{index}" for index in range(15)]
    lines = [define_key("FORMAT", key, 3, "Integer") for key in keys]
    generator = random.Random(1)
    cells = [
        ":".join(["0/1", *(",".join(map(str, generator.sample(range(999), 3))) for _ in keys)])
        for _ in range(5000)
    ]
    names = list_names(20_000)
    records = (
        f"chr1 {position} . A G . . . GT:{':'.join(keys)} "
        + " ".join(generator.choices(cells, k=len(names)))
        for position in range(1, 71)
    )
    ingest_records(cluster, directory, names, records, header_lines=lines)
    return [["view", "-Ou"], ["view", "-Oz"], ["calls"]]


def grow_sites(cluster, directory):
    """Regression test for M41. Each counting thread kept the memory that it had freed."""
    ingest_records(cluster, directory, ["S"], format_records(1, range(10, 4_000_010, 10)))
    return [["calls"], ["count"], ["count", "--per-sample"], ["view"]]


def grow_samples(cluster, directory):
    """Regression test for M42. 64M was accepted without the allowance for failed machines."""
    cohort = Cohort(samples_per_batch=10_000, site_count=700)
    for index in range(3):
        ingest_cohort(cluster, cohort, index, ["--unlisted=reference"])
    return [
        ["view", "-Ou"],
        ["view", "--min-gq=20", "--split-alleles", "-o", directory / "output.pgen"],
        ["calls"],
        ["count", "--carriers"],
    ]


def grow_sparse_fallback(cluster, directory):
    """Regression test for M43. Tiles replaced a whole failed read of a sparse chunk at once."""
    ingest_cohort(cluster, Cohort(samples_per_batch=40_000, site_count=2400, gene_count=1))
    cluster.wait_for_chunks()
    cluster.run_command("admin", "pause-maintenance")
    # The indexes stay intact, so that the reads of pages fail.
    for path in (chunk.path for chunk in list_chunks(cluster) if chunk.is_sparse):
        with path.open("r+b") as file:
            for offset in range(8200, path.stat().st_size - 4096, 4096):
                file.seek(offset)
                file.write(b"corrupt")
    arguments = ["--split-alleles", "-o", directory / "output.pgen"]
    return [["view", "--min-gq=20", *arguments], ["view", *arguments]]


def format_insertions(positions, cells, info="."):
    alternates = ",".join("A" + "C" * length for length in range(1, 9))
    return (f"chr1 {position} . A {alternates} . . {info} GT:PL{cells}" for position in positions)


def format_likelihood_cell(first_value):
    return " 0/1:" + ",".join(map(str, range(first_value, first_value + 45)))


def grow_context(cluster, directory):
    """Regression test for M44. A block holds the cells of the indels within 200 bases."""
    names = list_names(20_000)
    records = format_insertions(range(1000, 1060), format_likelihood_cell(1000) * len(names))
    ingest_records(cluster, directory, names, records, header_lines=[LIKELIHOOD_LINE])
    return [["view", "--split-alleles", "-Ou"]]


def grow_context_of_batches(cluster, directory):
    """Regression test for M44. With several batches, the later indels are context too."""
    names = list_names(12_001)
    generator = random.Random(1)
    cells = [format_likelihood_cell(value) for value in range(200, 30_000, 7)]
    for index, batch_names in enumerate([names[:6000], names[6000:-1], names[-1:]]):
        row = "".join(generator.choices(cells, k=len(batch_names)))
        records = format_insertions(range(1000 + index, 1390, 3), row)
        options = {"name": f"b{index}", "header_lines": [LIKELIHOOD_LINE]}
        ingest_records(cluster, directory, batch_names, records, "--unlisted=reference", **options)
    return [["view", "-Ou"], ["view", "--batch=b0", "--all-sites", "--split-alleles", "-Ou"]]


def grow_narrowed_context(cluster, directory):
    """Regression test for M44. Each block copied the context that a withdrawal had narrowed."""
    names = list_names(8000)
    cells = format_likelihood_cell(100_000) + format_likelihood_cell(1000) * (len(names) - 1)
    records = format_insertions(range(1000, 1100), cells)
    ingest_records(cluster, directory, names, records, header_lines=[LIKELIHOOD_LINE])
    cluster.run_command("withdraw", "--yes", names[0])
    return [["view", "--split-alleles", "-Ou"]]


def grow_context_info(cluster, directory):
    """Regression test for M44. The context has INFO too."""
    info = "TEXT=" + "x" * 800_000
    records = format_insertions(range(1000, 1060), format_likelihood_cell(1000), info)
    lines = [LIKELIHOOD_LINE, define_key("INFO", "TEXT", 1, "String")]
    ingest_records(cluster, directory, ["S"], records, header_lines=lines)
    return [["view", "--split-alleles", "-G", "-Ou"]]


def grow_context_ids(cluster, directory):
    """Regression test for M44. The context of a query without cells and INFO has IDs too."""
    records = (
        f"chr1 {position} {'x' * 800_000} A AC . . . GT 0/1" for position in range(1000, 1060)
    )
    ingest_records(cluster, directory, ["S"], records)
    return [["view", "--split-alleles", "-G", "--no-info", "-Ou"]]


def run_query(cluster, directory, arguments, *options):
    """Returns the result, whose stderr ends with the peak in KiB, and the digest of the rows."""
    path = directory / "output"
    with path.open("wb") as output:
        result = run_program(
            *("/usr/bin/time", "--format=%M", cluster.program_path, *arguments, *options),
            *(["--no-version"] if arguments[0] == "view" else []),
            env=cluster.environment,
            stdout=output,
            check=False,
        )
    with (arguments[-1] if "-o" in arguments else path).open("rb") as output:
        return result, hashlib.file_digest(output, "sha256").digest()


def find_excess(cluster, directory, arguments, expected_digest):
    """Describes the peak at the least accepted limit, if it exceeds 1.25 times that limit."""
    limit_mib = MIN_LIMIT_MIB
    result, digest = run_query(cluster, directory, arguments, f"--memory-limit={limit_mib}M")
    if match := re.search(r"at least --memory-limit (\d+)M", result.stderr):
        limit_mib = int(match[1])
        result, digest = run_query(cluster, directory, arguments, f"--memory-limit={limit_mib}M")
    assert result.returncode == 0, result.stderr
    assert digest == expected_digest, arguments
    peak_mib = int(result.stderr.split()[-1]) >> 10
    description = f"{arguments}: {limit_mib=} {peak_mib=}"
    print(description)
    return [description] if peak_mib > 1.25 * limit_mib else []


@pytest.mark.parametrize(
    "grow_input",
    [
        grow_samples,
        grow_sites,
        grow_batches,
        grow_alleles,
        grow_fields,
        grow_contigs,
        grow_header_keys,
        grow_callable_ranges,
        grow_listed_positions,
        grow_variant_entries,
        grow_sample_list,
        grow_memberships,
        grow_sparse_fallback,
        grow_context,
        grow_context_of_batches,
        grow_narrowed_context,
        grow_context_info,
        grow_context_ids,
    ],
)
def test_least_limit_is_kept(directory, start_cluster, grow_input):
    """The default limit is accepted, and gives the expected output."""
    cluster = start_cluster(machine_count=9)
    queries = grow_input(cluster, directory)
    cluster.wait_for_chunks()
    cluster.run_command("admin", "pause-maintenance")
    digests = []
    for arguments in queries:
        result, digest = run_query(cluster, directory, arguments, "--threads=2")
        assert result.returncode == 0, result.stderr
        digests.append(digest)
    excesses = []
    for failed_machines in [], cluster.get_machine_names()[-3:]:
        cluster.kill_machines(failed_machines)
        for arguments, digest in zip(queries, digests, strict=True):
            excesses += find_excess(cluster, directory, arguments, digest)
    assert excesses == []
