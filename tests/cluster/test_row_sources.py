"""Which records give a row its site columns, its order and its ploidy."""

from harness.literal_batches import COMMON_KEYS

REFERENCE = "--unlisted=reference"


def run_all_sites(batches, command, sample_names, *options):
    arguments = [command, "-H", "--all-sites", "-s", ",".join(sample_names), *options]
    return [
        line.split("\t") for line in batches.cluster.run_command(*arguments).stdout.splitlines()
    ]


def test_unselected_batch_changes_no_site_column(batches, tmp_path):
    """Regression test for W112."""
    header = [
        "##fileformat=VCFv4.2",
        "##contig=<ID=chr1>",
        '##FILTER=<ID=LowQual,Description="">',
        *(f'##INFO=<ID={key},Number=1,Type=Integer,Description="">' for key in ("DP", "END")),
        '##FORMAT=<ID=GT,Number=1,Type=String,Description="">',
    ]
    records_by_name = {
        "other": ["100 rs1 A G 5000 LowQual DP=7", "200 rs2 A <DEL> 60 LowQual END=250;DP=8"],
        "patient": ["100 . A G 3 PASS DP=30"],
    }
    for name, records in records_by_name.items():
        lines = [f"#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT {name}"]
        lines += [f"chr1 {record} GT 1/1" for record in records]
        path = tmp_path / f"{name}.vcf"
        path.write_text("\n".join([*header, *(line.replace(" ", "\t") for line in lines), ""]))
        batches.cluster.ingest_batch(name, REFERENCE, path)
        batches.names.append(name)
    for options in ([], ["--merge-alleles"], ["--split-alleles"], ["--variants=rs1,rs2"]):
        rows = run_all_sites(batches, "view", ["patient"], *options)
        assert [" ".join([row[2], *row[5:8], row[9]]) for row in rows] == [
            "rs1 3 PASS DP=30;AC=2;AN=2;AF=1;N_UNLISTED=0 1/1",
            "rs2 . . END=250;AC=0;AN=2;AF=0;N_UNLISTED=0 0/0",
        ]


def test_unselected_batch_gives_the_partner_of_a_translocation(batches):
    """Regression test for W201."""
    keys = [*COMMON_KEYS, "INFO CHR2 1 String", "INFO POS2 1 Integer", "INFO DP 1 Integer"]
    batches.add_batch(["100 A <TRA> . CHR2=chr2;POS2=500;DP=9 GT 0/1"], REFERENCE, keys=keys)
    batches.add_batch(["900 A G . . GT 0/1"], REFERENCE)
    rows = run_all_sites(batches, "view", [f"{batches.names[1]}-0"])
    assert rows[0][7].startswith("CHR2=chr2;POS2=500;AC=0;")


def test_duplicate_of_an_unselected_batch_passes_no_bound(batches):
    """Regression test for W203."""
    batches.add_batch(["100 A G . . GT 0/1", "100 A G . . GT 0/1"], REFERENCE)
    batches.add_batch(["100 A G . . GT 0/1"], REFERENCE)
    for command in ("count", "view"):
        options = ["--variants=chr1:100:A:G", "--min-ac=1"]
        assert len(run_all_sites(batches, command, [f"{batches.names[1]}-0"], *options)) == 1


def test_row_without_a_call_has_the_ploidy_of_the_samples(batches):
    """Regression test for W160."""
    contigs = ("chr1", "chrX", "chrY")
    for position in (3_000_000, 4_000_000):
        calls = zip(contigs, ("0/1", "1", "1"), strict=True)
        records = [f"{contig}:{position} A G . . GT {call}" for contig, call in calls]
        batches.add_batch(records, "--unlisted=missing")
    rows = run_all_sites(batches, "view", [f"{batches.names[0]}-0"], "-rchr1,chrX,chrY")
    assert [row[9] for row in rows if row[1] == "4000000"] == ["./.", ".", "."]


def test_calls_has_the_order_of_count(batches):
    """Regression test for D90."""
    for record in ("T,G . . GT 1/2", "C,G . . GT 1/2", "G,T,C . . GT 1/3"):
        batches.add_batch([f"200 A {record}"], REFERENCE)
    names = [f"{name}-0" for name in batches.names[1:]]
    for waits in (False, True):
        if waits:
            batches.cluster.wait_for_chunks()
        assert [row[3] for row in run_all_sites(batches, "count", names)] == ["T", "G", "C"]
        assert [row[3] for row in run_all_sites(batches, "calls", names)] == ["G", "G", "C", "C"]


def test_per_sample_counts_include_monomorphic_records(batches):
    """Regression test for W161."""

    def count_first_sample(*options):
        """Returns N_CALLED, N_MISSING and MEAN_DP."""
        row = batches.run_query("count", "--per-sample", *options)[0][0]
        return row[1], row[2], row[-1]

    records = ["100 A G . . GT:DP 0/1:40", "200 C . . . GT:DP ./.:2", "300 C . . . GT:DP 0/0:3"]
    batches.add_batch(records, keys=[*COMMON_KEYS, "FORMAT DP 1 Integer"])
    assert count_first_sample() == ("2", "1", "15.00")
    assert count_first_sample("-rchr1:200") == ("0", "1", "2.00")
    assert count_first_sample("--min-ac=0") == ("1", "0", "40.00")
    # The call at 300 then counts in the row of that allele, and only there.
    batches.add_batch(["300 C T . . GT 0/1"], REFERENCE)
    assert count_first_sample()[:2] == ("2", "1")
    assert batches.run_query("count", "--per-sample")[0][1][1:3] == ["3", "0"]


def test_monomorphic_records_of_one_position_are_one_row(batches):
    """Regression test for W161."""
    keys = [*COMMON_KEYS, "FORMAT DP 1 Integer"]
    for site, cell in (("C .", "0/0:10"), ("C <NON_REF>", "./.:20"), ("CAT .", "0/0:30")):
        batches.add_batch([f"200 {site} . . GT:DP {cell}"], keys=keys)
    batches.add_batch(["100 A G . . GT 0/1"], REFERENCE)
    for regions in ("chr1:200", "chr1:101-", "chr1:202"):
        rows = batches.run_query("count", "--per-sample", "-r", regions)[0]
        counts = [f"{row[1]} {row[2]} {row[-1]}" for row in rows]
        assert counts == ["1 0 10.00", "0 1 20.00", "1 0 30.00", "1 0 ."]


def test_withdrawal_keeps_the_local_alleles(batches):
    """Regression test for W118."""
    keys = [*COMMON_KEYS, "FORMAT LAD LR Integer", "FORMAT LAA . Integer"]
    records = ["100 A G,T . . GT:LAD:LAA 1/2:0,15,14:1,2 0/0:30:. 0/0:28:."]
    batches.add_batch(records, "--unlisted=missing", keys=keys)
    name = batches.names[0]

    def view_records():
        selections = ([], ["--split-alleles"], ["--merge-alleles"])
        samples = f"-s{name}-1,{name}-2"
        return [
            row[8:] for form in selections for row in batches.run_query("view", samples, *form)[0]
        ]

    expected = view_records()
    assert expected[0] == ["GT:LAD:LAA", "0/0:30:.", "0/0:28:."]
    for command in (["withdraw", "--yes", f"{name}-0"], ["wait"]):
        batches.cluster.run_command(*command)
        assert view_records() == expected
