"""plink2 gets the same genotypes from the PGEN of `fidelis view` as from its BCF."""

import itertools
import random

import pytest

from harness import run_program, split_records
from harness.literal_batches import COMMON_KEYS, write_literal_batch

KEYS = [*COMMON_KEYS, "FORMAT DS A Float", "FORMAT DP 1 Integer"]
# More than 64 carriers, a difflist's group, are still a sixteenth of the first batch.
SAMPLES = {
    name: [f"{prefix}{index}" for index in range(sample_count)]
    for name, prefix, sample_count in [("a", "a", 2100), ("b", "b_", 45), ("c", "c_", 45)]
}
INSERTIONS = ["A" + "".join(bases) for bases in itertools.product("ACGT", repeat=4)]
DOSAGES = [".", "0", "0.1", "0.10003", "0.45", "0.5", "0.9", "1"]
DIPLOID_DOSAGES = [*DOSAGES, "1.05", "1.3", "1.95", "2"]


def draw_call(generator, allele_count, ploidies, separators):
    alleles = generator.choices([".", *map(str, range(allele_count))], k=generator.choice(ploidies))
    return generator.choice(separators).join(alleles)


def draw_call_records(generator, sample_count):
    shapes = itertools.product([1, 2, 3, 4, 5, 6, 7, 17, 18, 19, 70], [0.04, 0.9], ["/", "|", "/|"])
    for position, (allele_count, density, separators) in enumerate(shapes, 1):
        ploidies = generator.choice([[2], [2], [1, 2], [1, 2], [1], [1, 2, 3]])
        common_allele = generator.choice("00." if allele_count == 1 else "00.1")
        cells = [
            draw_call(generator, allele_count, ploidies, separators)
            if generator.random() < density
            else "/".join(common_allele * min(2, ploidies[-1]))
            for _ in range(sample_count)
        ]
        alternates = INSERTIONS[generator.randrange(2) :][: allele_count - 1]
        yield f"{position * 10} A {','.join(alternates) or '.'} . . GT {' '.join(cells)}"
    yield f"1000 A C . . DP {' 7' * sample_count}"


def draw_dosage_records(generator, sample_count):
    for position, (density, separators) in enumerate(itertools.product([0, 0.05, 1], "/|"), 1):
        cells = ["0/0:0"] * sample_count
        for index in generator.sample(range(sample_count), int(density * sample_count)):
            call = draw_call(generator, 2, [1, 2, 2, 2], separators)
            cells[index] = f"{call}:{generator.choice(DIPLOID_DOSAGES if call[1:] else DOSAGES)}"
        yield f"chr2:{position} A C . . GT:DS {' '.join(cells)}"
    yield f"chr2:20 A C . . DS {' '.join(generator.choices(DIPLOID_DOSAGES, k=sample_count))}"


def adopt_alternates(records, model_records):
    """Gives `records` the ALT lists of `model_records`, and omits every fifth of the first 60."""
    for index, (record, model) in enumerate(zip(records, model_records, strict=True)):
        if index % 5 != 2 or index >= 60:
            yield " ".join([*model.split(" ", 3)[:3], record.split(" ", 3)[3]])


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    generator = random.Random(1)
    for name, samples in SAMPLES.items():
        records = [
            *draw_call_records(generator, len(samples)),
            *draw_dosage_records(generator, len(samples)),
            "chr2:30 A C . . "
            + ("GT:DS" + " 0|1:1" * len(samples) if name == "a" else "DS" + " 0.4" * len(samples)),
            f"chr2:100 A C,G . . GT:DS {' 1|2:0.95,0.7' * len(samples)}",
            f"chr2:200 A C . . GT:DS {' 1:2' * len(samples)}",
            f"chr2:300 A {','.join(INSERTIONS[:255])} . . GT {' 0/255' * len(samples)}",
        ]
        # Batch b has other ALT lists than batch a, and so needs merged or split rows beside it.
        if name == "a":
            first_records = records
        elif name == "c":
            records = list(adopt_alternates(records, first_records))
        path = tmp_path_factory.mktemp("input") / "batch.vcf"
        cluster.ingest_batch(name, write_literal_batch(path, samples, records, KEYS))
    return cluster


def run_plink2(directory, *arguments):
    run_program("plink2", "--threads", 1, "--memory", 700, "--out", directory / "plink", *arguments)


def export_with_plink2(directory, has_dosages, *arguments):
    modifiers = ["vcf-dosage=HDS"] if has_dosages else []
    run_plink2(directory, *arguments, "--export", "vcf", *modifiers)
    return split_records((directory / "plink.vcf").read_text())


def check_pgen_equals_import(
    store, directory, *selection, source_format="bcf", half_call="missing"
):
    has_dosages = "--fields=GT,DS" in selection
    options = ["--half-call", half_call, "--allow-ploidy-conflicts"]
    store.run_command("view", "-o", directory / "x.pgen", *options, *selection)
    store.run_command("view", "-o", directory / f"x.{source_format}", *selection)
    run_plink2(directory, "--pfile", directory / "x", "--validate")
    source = [f"--{source_format}", directory / f"x.{source_format}"]
    source += ["dosage=DS"] if has_dosages else []
    expected = export_with_plink2(directory, has_dosages, *source, "--vcf-half-call", half_call)
    actual = export_with_plink2(directory, has_dosages, "--pfile", directory / "x")
    assert len(expected) > 1
    for actual_record, expected_record in zip(actual, expected, strict=True):
        assert actual_record.split("\t") == expected_record.split("\t")


@pytest.mark.parametrize(
    ("source_format", "content"),
    [
        # plink2 2.00a3 misreads BCF with 16-bit GT, which the rows of 70 alleles have.
        ("bcf", ["-r", "chr1:1-600,chr1:1000"]),
        ("vcf", ["-r", "chr1:601-999"]),
        ("bcf", ["-r", "chr2:1-99", "--fields=GT,DS"]),
    ],
)
@pytest.mark.parametrize(
    "selection",
    [
        ["--batch=a"],
        ["--batch=a,c"],
        ["--batch=a,c", "--unlisted=reference", "--layout=sample"],
        ["-s", "c_7,a5,c_1"],
        ["--batch=a,b", "--merge-alleles"],
        ["--batch=a,b", "--unlisted=reference", "--layout=sample", "--merge-alleles"],
        ["--batch=a", "-s", "^a3,a700", "--non-reference"],
        ["--batch=a,b", "--merge-alleles", "--unlisted=reference"],
        ["--batch=b", "--split-alleles", "--non-reference"],
        ["-s", "b_7,a5,b_1", "--merge-alleles"],
        # The width of a sample index changes here.
        ["-s", ",".join(SAMPLES["a"][:256]), "--no-info"],
    ],
)
def test_plink2_reads_the_genotypes_of_the_bcf(store, tmp_path, source_format, content, selection):
    check_pgen_equals_import(store, tmp_path, *content, *selection, source_format=source_format)


def test_half_calls_are_those_of_plink2s_import(store, tmp_path):
    calls = ["0/.", "./0", "1/.", "./1", "1|.", ".|1", "./.", "0|1"]
    cells = " ".join(calls)
    records = [f"1500 A C . . GT {cells}", f"1501 A C,G . . GT {cells.replace('1', '2')}"]
    samples = [f"half{index}" for index in range(len(calls))]
    store.ingest_batch("half", write_literal_batch(tmp_path / "half.vcf", samples, records))
    for mode in ("haploid", "missing", "reference"):
        check_pgen_equals_import(
            store, tmp_path, "--batch=half", source_format="vcf", half_call=mode
        )


def test_split_rows_have_the_dosages_of_each_allele(store, tmp_path):
    options = ["--batch=b", "--fields=GT,DS", "--split-alleles"]
    check_pgen_equals_import(store, tmp_path, "-r", "chr2:100", *options)


def test_carrier_inside_a_long_deletion_is_missing(store, tmp_path):
    records = {
        "outer": f"900000 A{'C' * 300} A . . GT 0/1 0/0 0/0",
        "inner": "900250 C CG . . GT 0/0 0/1 0/0",
        "last": "900300 C CG . . GT 0/1 0/0 0/0",
    }
    for name, record in records.items():
        samples = [f"{name}{index}" for index in range(3)]
        path = write_literal_batch(tmp_path / f"{name}.vcf", samples, [record])
        store.ingest_batch(name, "--unlisted=reference", path)
    options = [f"--batch={','.join(records)}", "--split-alleles"]
    cells = store.run_command("view", "-H", *options).stdout.split()[12:18]
    assert cells == ["0/0", "./.", "0/0", "./.", "0/0", "0/0"]
    check_pgen_equals_import(store, tmp_path, *options)


def test_rows_fill_several_variant_blocks(store, tmp_path):
    calls = ["0/0", "0|1", "1|0", "1/1", "./."]
    records = [f"{2000 + index} A C . . GT {calls[index % 5]}" for index in range(2**16 + 9)]
    store.ingest_batch("long", write_literal_batch(tmp_path / "long.vcf", ["long"], records))
    check_pgen_equals_import(store, tmp_path, "--batch=long")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["-r", "chr2:100", "--fields=GT,DS"], "chr2:100: PGEN has no dosages for allele_count=3"),
        (["-r", "chr2:1-99,chr2:200", "--fields=GT,DS"], "DS=2 at ploidy=1"),
        (["-r", "chr2"], "allele_count=256 exceeds"),
    ],
)
def test_failed_export_has_no_magic_number(store, tmp_path, options, message):
    options = ["--batch=b", "--half-call=missing", "--allow-ploidy-conflicts", *options]
    result = store.run_command("view", "-o", tmp_path / "x.pgen", *options, check=False)
    assert result.returncode == 1 and message in result.stderr
    assert not (tmp_path / "x.pgen").read_bytes().startswith(b"\x6c\x1b")


def test_refused_export_changes_no_file(store, tmp_path):
    spaced_path = write_literal_batch(tmp_path / "spaced.vcf", ["c d"], ["5 A C . . GT 0/1"])
    store.ingest_batch("spaced", spaced_path)
    samples_path = tmp_path / "x.psam"
    samples_path.write_text("a1\n")
    for options, message in [
        (["--fields=GT,DP"], "only the fields GT and DS"),
        (["-G"], "only the fields GT and DS"),
        (["-H"], "cannot omit"),
        (["-Ob"], "no output type"),
        (["-S", samples_path], "are the same file"),
        (["--batch=spaced"], 'sample name "c d"'),
    ]:
        result = store.run_command("view", "-o", tmp_path / "x.pgen", *options, check=False)
        assert result.returncode != 0 and message in result.stderr
        assert list(tmp_path.glob("x.*")) == [samples_path] and samples_path.read_text() == "a1\n"


def test_plink2_reads_all_of_an_info_with_spaces(store, tmp_path):
    keys = [*COMMON_KEYS, "INFO NOTE 1 String", "INFO NS 1 Integer"]
    path = write_literal_batch(
        tmp_path / "n.vcf", ["noted"], ["5 A C . NOTE=a_b;NS=1 GT 0/1"], keys
    )
    path.write_text(path.read_text().replace("a_b", "a b"))
    store.ingest_batch("noted", path)
    store.run_command("view", "--batch=noted", "-o", tmp_path / "x.pgen")
    records = export_with_plink2(tmp_path, False, "--pfile", tmp_path / "x")
    assert records[1].split("\t")[7] == "NOTE=a%20b;NS=1"
