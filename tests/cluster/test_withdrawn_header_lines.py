"""No batch's header names a withdrawn sample."""

from harness.literal_batches import write_literal_batch

NAMING_LINES = [
    "##SAMPLE=<ID=NA-1,Sex=Male>",
    "##SAMPLE=<ID=tumor,File=/data/NA-1_L2.bam>",
    "##PEDIGREE=<ID=child,Father=NA-1>",
    "##command=call --sample NA-1",
    '##ALT=<ID=DUP,Description="Seen in NA-1.">',
    '##FORMAT=<ID=XS,Number=1,Type=Integer,Description="Relative to NA-1">',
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
