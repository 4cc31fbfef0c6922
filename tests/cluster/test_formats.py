"""VCF versions, users' tables and output suffixes, through the command line."""

import gzip

import pytest

from harness import run_program
from harness.ingest_checks import assert_refused, withdraw_batches_at_exit

META_LINES = """##contig=<ID=1,length=9000>
##INFO=<ID=SVLEN,Number=A,Type=Integer,Description="">
##FORMAT=<ID=GT,Number=1,Type=String,Description="">
##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="">
"""


@pytest.fixture
def store(shared_cluster):
    with withdraw_batches_at_exit(shared_cluster):
        yield shared_cluster


def write_vcf(path, version, samples, *records):
    """Spaces in `samples` and `records` stand for tabs."""
    lines = [f"#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT {samples}", *records, ""]
    body = "\n".join(lines).replace(" ", "\t")
    path.write_text(f"##fileformat=VCFv{version}\n{META_LINES}{body}")
    return path


def read_rows(store, command, *arguments):
    lines = store.run_command(command, "-H", *arguments).stdout.splitlines()
    return [line.split("\t") for line in lines]


def test_regions_find_the_spans_of_svlen_and_len(store, tmp_path):
    records = (
        "1 0 . N .[1:5[ . . . GT 0/1",
        "1 1 . A G . . . GT 0/1",
        "1 100 . A <DEL> . . SVLEN=50 GT 0/1",
        "1 200 . A <*> . . . GT:LEN 0/0:30",
    )
    store.ingest_batch("a", write_vcf(tmp_path / "a.vcf", "4.5", "A", *records))
    for position, expected in {0: ["0"], 150: ["100"], 151: [], 229: ["200"], 230: []}.items():
        assert [row[1] for row in read_rows(store, "view", f"-r1:{position}")] == expected


def test_phases_survive_a_mix_of_versions(store, tmp_path):
    def read_codes(samples):
        output = store.run_command("view", "-Ou", "-s", samples, text=False).stdout
        return list(output[-2 * len(samples.split(",")) :])

    for version, samples, calls in (
        ("4.2", "A B", "0|1 1"),
        ("4.4", "C", "0/1"),
        ("4.5", "D E F", "|0/1 /0|1 1|0"),
    ):
        path = write_vcf(tmp_path / "a.vcf", version, samples, f"1 9 . A G . . . GT {calls}")
        store.ingest_batch(samples[0], path)
    assert read_codes("A,B") == [2, 5, 4, 0x81]
    assert read_codes("A,B,C") == [3, 5, 5, 0x81, 2, 4]
    assert read_codes("E,A,D,F") == [2, 5, 3, 5, 3, 4, 5, 3]
    assert read_codes("D,E,F") == [3, 4, 2, 5, 5, 3]
    assert read_rows(store, "view", "-sE,A,D,F")[0][9:] == ["/0|1", "0|1", "|0/1", "1|0"]


def write_bcf_with_codes(vcf_path, codes):
    """Replaces the GT codes of the last record, which htslib's releases write differently."""
    content = run_program("bcftools", "view", "--no-version", "-Ou", vcf_path, text=False).stdout
    vcf_path.with_suffix(".bcf").write_bytes(content[: -len(codes)] + bytes(codes))
    return vcf_path.with_suffix(".bcf")


def test_bcf_output_has_no_phase_bit_in_a_haploid_call_before_version_4_4(store, tmp_path):
    """Regression test for W175."""
    for name in "AB":
        path = write_vcf(tmp_path / "a.vcf", "4.2", f"{name}1 {name}2", "1 9 . A G . . . GT 0 1")
        store.ingest_batch(name, write_bcf_with_codes(path, [3, 5]))
    for option, codes in (
        ("--batch=A", [2, 4]),
        ("-sA2", [4]),
        ("-sA2,A1", [4, 2]),
        ("--split-alleles", [2, 4, 2, 4]),
    ):
        assert store.run_command("view", "-Ou", option, text=False).stdout.endswith(bytes(codes))


@pytest.mark.parametrize(("version", "codes"), [("4.2", [3, 5, 2, 4]), ("4.4", [2, 5, 2, 4])])
def test_repeated_ingest_ignores_phase_bits_without_a_meaning(store, tmp_path, version, codes):
    """Regression test for W175."""
    for name in "AB":
        path = write_vcf(
            tmp_path / "a.vcf", version, f"{name}1 {name}2", "1 9 . A G . . . GT 0|1 0/1"
        )
        paths = [path, write_bcf_with_codes(path, codes)]
        for repeated_path in paths if name == "A" else reversed(paths):
            store.ingest_batch(name, repeated_path)
        path.write_text(path.read_text().replace("0|1", "0/1"))
        result = store.run_command("ingest", "--batch", name, path, check=False)
        assert "different content" in result.stderr


def test_stream_without_records_is_refused(store, tmp_path):
    assert_refused(store, write_vcf(tmp_path / "a.vcf", "4.2", "A"), "no records", from_stdin=True)


def test_line_that_expands_beyond_the_memory_limit_is_not_parsed(store, tmp_path):
    samples = " ".join(f"S{index}" for index in range(2000))
    record = f"1 9 . A G . . . XS {'x' * 500_000}{' .' * 1999}"
    path = write_vcf(tmp_path / "a.vcf", "4.2", samples, record)
    # The ru_maxrss of a direct child includes the peak of this process, which other tests raise.
    command = store.make_command(["ingest", "--batch=a", "--memory-limit=1G", path])
    log = run_program("/usr/bin/time", "--format=%M", *command, env=store.environment, check=False)
    assert "line 7: memory-limit is too low" in log.stderr
    assert int(log.stderr.split()[-1]) < 1 << 20


@pytest.fixture
def small_store(store, tmp_path):
    record = "1 9 . A G . . . GT 0/1 0/0 1/1 0|1"
    store.ingest_batch("a", write_vcf(tmp_path / "a.vcf", "4.2", "A,B A 5% ID", record))
    return store


def test_sample_lists(small_store, tmp_path):
    def run_view(text, *arguments):
        (tmp_path / "list").write_text(text)
        return small_store.run_command("view", "-HS", tmp_path / "list", *arguments, check=False)

    assert run_view("age,sample\n7,ID\n9,A\n").stdout.endswith("GT\t0|1\t0/0\n")
    assert '"ID" is a sample, but reads as a header' in run_view("ID\nA\n").stderr
    assert run_view("X\nA\n").returncode == 1
    result = run_view("X\nA\n", "--force-samples")
    assert result.stdout.endswith("GT\t0/0\n")
    assert '1 of 2 listed samples are unknown, such as "X"' in result.stderr
    assert run_view("X\n", "--force-samples").returncode == 1
    assert len(read_rows(small_store, "view", "-s^X", "--force-samples")[0][9:]) == 4


def test_carriers_are_percent_encoded(small_store):
    assert "A%2CB,5%25,ID" in read_rows(small_store, "count", "--carriers")[0]


def test_output_has_the_format_of_its_suffix(small_store, tmp_path):
    small_store.run_command("count", "-o", tmp_path / "x.tsv.gz")
    text = gzip.decompress((tmp_path / "x.tsv.gz").read_bytes()).decode()
    assert text == small_store.run_command("count").stdout
    for command, name in (("view", "x.bgen"), ("view", "x.vcf.zst"), ("count", "x.bcf")):
        result = small_store.run_command(command, "-o", tmp_path / name, check=False)
        assert "does not write the format" in result.stderr
        assert not (tmp_path / name).exists()


def test_annotation_of_another_assembly_is_refused(small_store):
    text = "##sequence-region chr1 1 {}\nchr1\ts\tgene\t5\t10\t.\t+\t.\tName=G\n"
    small_store.run_command("genes", "import", "-", input=text.format(9000))
    result = small_store.run_command("genes", "import", "-", input=text.format(9001), check=False)
    assert "length=9001, but the store has length=9000" in result.stderr


def test_ensembl_identifier_matches_with_or_without_its_version(small_store):
    table = "chrom,start,end,gene_id\n1,5,10,ENSG01.7\n1,5,10,ENSG02\n"
    small_store.run_command("genes", "import", "-", input=table)
    for name in ("ENSG01", "ENSG01.7", "ENSG02", "ENSG02.3"):
        assert len(read_rows(small_store, "view", "--gene", name)) == 1


@pytest.mark.parametrize("contig", ["chrX", "NC_000023.11"])
def test_refseq_gtf_needs_the_assembly_of_the_store(store, tmp_path, contig):
    path = write_vcf(tmp_path / "a.vcf", "4.2", "A", f"{contig} 9 . A G . . . GT 0/1")
    path.write_text(path.read_text().replace("1,length=9000", f"{contig},length=156040895"))
    store.ingest_batch("a", path)
    text = 'NC_000023.{}\ts\tgene\t5\t10\t.\t+\t.\tgene_id "G";\n'
    store.run_command("genes", "import", "-", input=text.format(11))
    assert len(read_rows(store, "view", "--gene=G")) == 1
    if contig == "chrX":
        result = store.run_command("genes", "import", "-", input=text.format(10), check=False)
        assert "another assembly" in result.stderr


def test_description_may_look_like_an_attribute(store, tmp_path):
    line = '##FILTER=<ID=Low,Description="a, idx -1,IDX=-1">'
    path = write_vcf(tmp_path / "a.vcf", f"4.2\n{line}", "A", "1 5 . A G . Low . GT 0/1")
    store.ingest_batch("a", path)
    assert line in store.run_command("view", "-h").stdout.splitlines()


def test_inventory_columns_may_be_named(shared_cluster, tmp_path):
    rows = "".join(f"/a /b;r1;127.0.0.{index};h{index}\r\n" for index in range(1, 8))
    (tmp_path / "hosts").write_text("\ufeffHosts\r\nDirectories;Rack;Address;Name\r\n" + rows)
    arguments = ("configure", tmp_path / "hosts", "--output-directory", tmp_path / "site")
    shared_cluster.run_command("cluster", *arguments)
    texts = [path.read_text() for path in sorted(tmp_path.glob("site/config/h3/node*.toml"))]
    assert ['"/a"' in text for text in texts] == [True, False]
    assert '"/b"' in texts[1]
