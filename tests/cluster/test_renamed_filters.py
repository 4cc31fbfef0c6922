"""The former name of a FILTER that a withdrawal has renamed drops no row silently."""

from harness.literal_batches import write_literal_batch


def test_former_filter_name_drops_no_row_of_an_unselected_batch(cluster, tmp_path):
    """Regression test for W221. Batch c keeps the FILTER, which has the name of its sample."""

    def ingest_batch(name, samples, records):
        path = write_literal_batch(tmp_path / "a.vcf", samples, records)
        path.write_text(path.read_text().replace("LowQual", "F_bob_2"))
        cluster.ingest_batch(name, "--unlisted=reference", path)

    def list_positions(*arguments):
        lines = cluster.run_command(*arguments, "-H", "-sbob_2").stdout.splitlines()
        return [int(line.split("\t")[1]) for line in lines]

    ingest_batch("a", ["bob", "ann"], ["9 A G PASS . GT 0/1 0/1"])
    records = ["1 A G LowQual . GT 0/1", "1 A T PASS . GT 0/1", "2 A G LowQual . GT 0/1"]
    ingest_batch("b", ["sibling"], [*records, "20 A C LowQual . GT ./.", "30 A C LowQual . . ."])
    ingest_batch("c", ["bob_2"], ["2 A G LowQual . GT 0/1", "20 AC AA,A PASS . GT 1/2"])
    cluster.run_command("withdraw", "--yes", "bob")

    filters = "-fPASS,F_bob_2"
    (tmp_path / "weights.txt").write_text("chr1:1:A:G G 1\nchr1:2:A:G G 1\n")
    for query in (
        ["view", "--all-sites"],
        ["view", "--all-sites", "--merge-alleles"],
        ["count", "--variants=chr1:1:A:G"],
        ["score", "--weights", tmp_path / "weights.txt"],
    ):
        result = cluster.run_command(*query, "-sbob_2", filters, check=False)
        assert result.returncode == 1, query
        assert 'chr1:1 of the unselected batch "b"' in result.stderr, query
    # The record joins a row in the region, which it does not overlap itself.
    query = ["view", "--all-sites", "--merge-alleles", "-rchr1:21", "-sbob_2", filters]
    assert "chr1:20 of the unselected" in cluster.run_command(*query, check=False).stderr
    # These rows do not depend on the renamed FILTER.
    assert list_positions("view", "--all-sites", "-rchr1:2-9", filters) == [2, 9]
    assert list_positions("count", "--variants=chr1:1:A:T,chr1:2:A:G", filters) == [1, 2]
    assert list_positions("count", "--all-sites", "--non-reference", filters) == [2, 20, 21]
    assert list_positions("view", "--all-sites", "--non-reference", filters) == [2, 20]
    assert list_positions("view", "--all-sites", "--min-ac=1", filters) == [2, 20]
    new_name = cluster.run_command("view", "-H", "--batch=b").stdout.split("\t")[6]
    filters += f",{new_name}"
    assert list_positions("view", "--all-sites", filters) == [1, 1, 2, 9, 20, 20, 30]
    assert list_positions("count", "--all-sites", "--non-reference", filters) == [2, 20, 21]
    assert list_positions("view", "--all-sites", "--non-reference", filters) == [2, 20]
