"""No batch's header names a withdrawn sample."""

from harness.literal_batches import write_literal_batch

NAMING_LINES = [
    "##SAMPLE=<ID=NA-1,Sex=Male>",
    "##SAMPLE=<ID=tumor,File=/data/NA-1_L2.bam>",
    "##PEDIGREE=<ID=child,Father=NA-1>",
    "##command=call --sample NA-1",
    '##ALT=<ID=DUP,Description="Seen in NA-1.">',
    '##FORMAT=<ID=XS,Number=1,Type=Integer,Description="Relative to NA-1">',
    '##FORMAT=<ID=XT,Number=1,Type=Integer,Description="Depth",Source="NA-1.bam">',
    "##contig=<ID=assembled,length=9,assembly=NA-1>",
]
OTHER_LINES = ["##SAMPLE=<ID=NA-1_b,Sex=Male>", "##PEDIGREE=<ID=NA-1.2>", "##command=call NA-12"]


def test_lines_are_hidden_in_every_batch_that_lacks_the_sample(cluster, tmp_path):
    def ingest_batch(name, sample_name, *options):
        path = write_literal_batch(tmp_path / "a.vcf", [sample_name], ["5 A C . . GT:XS 0/1:7"])
        lines = "\n".join([*NAMING_LINES, *OTHER_LINES, "#CHROM"])
        path.write_text(path.read_text().replace("#CHROM", lines))
        cluster.ingest_batch(name, path, *options)

    def list_returned_lines(name):
        lines = cluster.run_command("view", "--batch", name).stdout.splitlines()
        assert lines[-1].endswith("GT:XS\t0/1:7")
        return [line for line in NAMING_LINES + OTHER_LINES if line in lines]

    ingest_batch("own", "NA-1")
    ingest_batch("earlier", "child")
    assert list_returned_lines("earlier") == NAMING_LINES + OTHER_LINES
    cluster.run_command("withdraw", "--yes", "NA-1")
    assert list_returned_lines("earlier") == OTHER_LINES

    cluster.run_command("withdraw", "--yes", "--batch", "own")
    ingest_batch("later", "NA-12")
    ingest_batch("again", "NA-1", "--allow-reused-names")
    assert list_returned_lines("later") == list_returned_lines("earlier") == OTHER_LINES
    assert list_returned_lines("again") == NAMING_LINES + OTHER_LINES


def test_incremental_search_follows_withdrawals_and_reused_names(cluster, tmp_path):
    lines_by_name = {
        "17": [
            "##SAMPLE=<ID=17,Sex=Male>",
            '##PEDIGREE=<Child="A_2",Father="17">',
            "##command=view -s 16,17",
            "##command=call /data/17.cram",
            "##command=call --min-depth 17",
        ],
        "1234567": ["##command=call 1234567.bam"],
        "A": ["##command=merge A_2.bam A.bam"],
    }
    unrelated_lines = ["##command=call --min-depth 170", "##command=call A_2.bam"]
    all_lines = sum(lines_by_name.values(), unrelated_lines)
    # More than kMaxSubstringSearchCount.
    many_names = [f"B{index}" for index in range(20)]

    def ingest_batch(name, sample_names, *options):
        record = "5 A C . . GT" + " 0/1" * len(sample_names)
        path = write_literal_batch(tmp_path / "a.vcf", sample_names, [record])
        path.write_text(path.read_text().replace("#CHROM", "\n".join([*all_lines, "#CHROM"])))
        cluster.ingest_batch(name, path, *options)

    def check_hidden_names(batch_name, *names):
        lines = cluster.run_command("view", "-h", "--batch", batch_name).stdout.splitlines()
        expected = {line for name in names for line in lines_by_name[name]}
        assert set(all_lines) - set(lines) == expected

    ingest_batch("earlier", ["A_2"])
    ingest_batch("own", [*lines_by_name, *many_names, "other"])
    check_hidden_names("earlier")
    cluster.run_command("withdraw", "--yes", "17")
    check_hidden_names("earlier", "17")
    cluster.run_command("withdraw", "--yes", "1234567", "A", *many_names)
    check_hidden_names("earlier", *lines_by_name)

    ingest_batch("again", ["A", "1234567"], "--allow-reused-names")
    ingest_batch("later", ["child"])
    check_hidden_names("earlier", *lines_by_name)
    check_hidden_names("later", "17")
    cluster.run_command("withdraw", "--yes", "--allow-reused-names", "1234567")
    check_hidden_names("later", "17", "1234567")


def test_number_is_hidden_wherever_it_is_a_token(cluster, tmp_path):
    naming_lines = [
        "##tumor_sample=4711",
        "##SAMPLE=<ID=kid,Father=4711>",
        '##SAMPLE=<ID=twin,MOTHER_ID="4711",Sex=Male>',
        '##GATKCommandLine=<ID=Mutect2,CommandLine="Mutect2 --normal-sample 4711 -L chr1">',
        "##command=select --exclude-sample-name 4711",
        "##command=call /data/4711.sorted.bam",
        "##command=align 4711_L001_R1.fastq.gz",
        '##FILTER=<ID=Swap,Description="Contaminated by sample 4711.">',
        "##command=call --max-reads-per-sample 4711",
        "##command=call --downsample 4711 kid.bam",
        "##command=call --num-samples 4711",
        "##command=call /data/4711/kid.bam",
        "##command=call --tumor 4711.5",
        "##SAMPLE=<ID=cousin,Father=F_4711>",
        '##inputs={"samples": ["4711"]}',
        r"##columns=kid\t4711",
        "##note=sample%204711",
    ]
    unrelated_lines = ["##command=call --seed 47110", "##SAMPLE=<ID=uncle,Father=F4711>"]
    path = write_literal_batch(tmp_path / "a.vcf", ["4711", "kept"], ["5 A C . . GT 0/1 0/1"])
    cluster.ingest_batch("numbered", path)
    path = write_literal_batch(tmp_path / "b.vcf", ["kid"], ["5 A C . . GT 0/1"])
    all_lines = naming_lines + unrelated_lines
    path.write_text(path.read_text().replace("#CHROM", "\n".join([*all_lines, "#CHROM"])))
    cluster.ingest_batch("relatives", path)
    cluster.run_command("withdraw", "--yes", "4711")
    lines = cluster.run_command("view", "-h", "--batch", "relatives").stdout.splitlines()
    assert [line for line in all_lines if line in lines] == unrelated_lines
