"""Region files and gene annotations select what they mean, or are refused."""

import pytest

import fidelis
from harness.rpc import encode_message, fetch_final_response, open_connection
from harness.small_vcf import write_small_vcf

GRCH38_LENGTH = 248956422


def write_grch38_vcf(path, sample):
    text = write_small_vcf(path, [sample]).read_text()
    path.write_text(text.replace("length=1000000", f"length={GRCH38_LENGTH}"))
    return path


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    cluster.ingest_batch("a", write_grch38_vcf(tmp_path_factory.mktemp("input") / "a.vcf", "A"))
    return cluster


def get_refusal(store, *arguments, **options):
    result = store.run_command(*arguments, check=False, **options)
    assert (result.returncode, result.stdout) == (1, "")
    return result.stderr


@pytest.mark.parametrize("command", ["view", "count"])
@pytest.mark.parametrize("path", ["-", "/dev/stdin"])
def test_piped_ranges_need_a_format(store, command, path):
    arguments, text = (command, "-H", "-R", path), "chr1\t100\t200\n"
    assert "--regions-format" in get_refusal(store, *arguments, input=text)
    for name, expected in [("bed", ["200"]), ("table", ["100", "200"])]:
        output = store.run_command(*arguments, "--regions-format", name, input=text).stdout
        assert [line.split("\t")[1] for line in output.splitlines()] == expected


def test_python_and_dask_take_the_format(store, tmp_path):
    path = tmp_path / "regions"
    path.write_text("chr1\t100\t200\n")
    client = fidelis.connect(store.config_path)
    with pytest.raises(fidelis.InvalidArgumentError, match="regions_format"):
        client.read(regions_file=path)
    with pytest.raises(fidelis.InvalidArgumentError, match="needs a regions file"):
        client.read("chr1:100-200", regions_format="bed")
    options = {"regions_file": path, "regions_format": "bed"}
    assert client.read(**options)["variant_position"].tolist() == [200]
    assert client.open_dataset(**options).compute()["variant_position"].values.tolist() == [200]


@pytest.mark.parametrize(
    ("name", "template", "matching", "other"),
    [
        ("a.bed", "track name=a db={}\nchr1\t99\t100\n", "hg38", "hg19"),
        ("a.bed", "# {}\nchr1\t99\t100\n", "GRCh38", "CHM13"),
        ("a.csv", "Chr,Position ({})\nchr1,100\n", "hg38", "hg19"),
        ("a.vcf", "##contig=<ID=chr1,length={}>\nchr1\t100\n", GRCH38_LENGTH, 249250621),
    ],
)
def test_regions_of_another_assembly_are_refused(store, tmp_path, name, template, matching, other):
    path = tmp_path / name
    path.write_text(template.format(matching))
    assert len(store.view_records("-R", path)) == 2
    path.write_text(template.format(other))
    assert "assembly" in get_refusal(store, "view", "-R", name, cwd=tmp_path)
    options = ("--batch=b", "--unlisted=reference", "--callable", path)
    input_path = write_grch38_vcf(tmp_path / "b.vcf", "B")
    assert "the --callable file" in get_refusal(store, "ingest", *options, input_path)


def test_gtf_of_another_assembly_is_refused(store):
    text = '#!genome-build {}\n1\ts\tgene\t90\t110\t.\t+\t.\tgene_id "G";\n'
    store.run_command("genes", "import", "-", input=text.format("GRCh38.p14"))
    assert "GRCh37" in get_refusal(store, "genes", "import", "-", input=text.format("GRCh37.p13"))


def import_as_earlier_release(store, ranges):
    text = " ".join(
        f'genes {{ names: "{name}" interval {{ contig: "1" start: {start} end: {end} }} }}'
        for name, (start, end) in ranges.items()
    )
    message = encode_message("genes", "ImportGenesRequest", text)
    with open_connection(store, "coordinator", store.directory / "admin") as connection:
        assert fetch_final_response(connection, "ImportGenesRequest", message)[0] == 0


def test_annotation_of_an_earlier_release_is_refused_where_it_is_wrong(store):
    ranges = {"SHORT": (90, 110), "LONG": (0, 50_000)}
    import_as_earlier_release(store, ranges)
    store.run_command("genes", "confirm")
    assert len(store.view_records("--gene=LONG")) == 21
    # A confirmation overrides no evidence.
    import_as_earlier_release(store, {**ranges, "JOINED": (90, 9_000_000)})
    store.run_command("genes", "confirm")
    assert len(store.view_records("--gene=SHORT")) == 2
    for name in ("LONG", "JOINED"):
        assert "genes import" in get_refusal(store, "view", "--gene", name)
    import_as_earlier_release(store, {**ranges, "LAST": (249_200_000, 249_210_000)})
    store.run_command("genes", "confirm")
    assert "another assembly" in get_refusal(store, "view", "--gene=SHORT")


def test_regions_are_compared_with_the_assembly_that_a_batch_names(cluster, tmp_path):
    path = write_small_vcf(tmp_path / "a.vcf", ["A"])
    path.write_text(path.read_text().replace("length=1000000", "assembly=GRCh38"))
    cluster.ingest_batch("a", path)
    text = "track db=hg19\nchr1\t99\t100\n"
    assert "GRCh37" in get_refusal(cluster, "view", "-R", "-", input=text)


def test_contig_lengths_are_compared_with_a_named_assembly_other_than_grch(cluster, tmp_path):
    path = write_small_vcf(tmp_path / "a.vcf", ["A"])
    text = path.read_text()
    path.write_text(text.replace("length=1000000", "assembly=CHM13"))
    cluster.ingest_batch("a", path)
    path.write_text(text.replace("length=1000000", "length=248387328"))
    assert cluster.view_records("-R", path) == cluster.view_records()
    path.write_text(text.replace("length=1000000", "length=249250621"))
    assert "another assembly" in get_refusal(cluster, "view", "-R", path)


def test_nearby_copies_that_an_earlier_release_joined_are_refused(store):
    import_as_earlier_release(store, {"JOINED": (90, 900_020), "SMN1": (1_000_000, 1_903_000)})
    store.run_command("genes", "confirm")
    for name in ("JOINED", "SMN1"):
        assert "genes import" in get_refusal(store, "view", "--gene", name)


def test_assembly_of_an_earlier_annotation_is_identified_by_its_genes(store):
    import_as_earlier_release(store, {"SHORT": (90, 110), "PCSK9": (55_505_220, 55_530_525)})
    message = get_refusal(store, "view", "--gene=SHORT")
    assert "PCSK9 has its position of GRCh37" in message and "genes import" in message
    # The gene, with flanks of 100 kb, and with flanks that contain its position of GRCh37.
    for flank_bases, is_ambiguous in [(0, False), (100_000, False), (500_000, True)]:
        interval = (55_039_547 - flank_bases, 55_064_852 + flank_bases)
        import_as_earlier_release(store, {"SHORT": (90, 110), "PCSK9": interval})
        if is_ambiguous:
            assert "may be of another assembly" in get_refusal(store, "view", "--gene=SHORT")
            store.run_command("genes", "confirm")
        result = store.run_command("view", "-H", "--gene=SHORT")
        assert [line.split("\t")[1] for line in result.stdout.splitlines()] == ["100"]


def test_gene_that_may_be_joined_copies_needs_a_confirmation(store):
    # A GTF file with copies at 91-110 and 900,001-900,020 and this BED line stored the same bytes.
    ranges = {"LONG": (90, 900_020), "SHORT": (90, 110), "PCSK9": (55_039_547, 55_064_852)}
    import_as_earlier_release(store, ranges)
    assert "several copies" in get_refusal(store, "view", "--gene=LONG")
    assert len(store.view_records("--gene=SHORT,PCSK9")) == 2
    store.run_command("genes", "confirm")
    expected = store.view_records("--regions=chr1:91-900020")
    assert store.view_records("--gene=LONG") == expected
    store.run_command("genes", "import", "-", input="1\t90\t900020\tLONG\n")
    assert store.view_records("--gene=LONG") == expected


def test_joined_copies_without_other_evidence_are_refused(store):
    """Regression test for W103."""
    # Of copies at 91-110 and 900,001-900,020.
    import_as_earlier_release(store, {"JOINED": (90, 900_020)})
    assert "genes import" in get_refusal(store, "view", "--gene=JOINED")
