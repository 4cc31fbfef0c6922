"""A query has one snapshot, whichever of its requests a change of the store follows."""

import pytest

from harness.stopped_query import check_single_snapshot, start_stopped_queries
from harness.vcf_text import format_header, format_record, write_lines

pytestmark = pytest.mark.shares_cluster

WITHDRAWAL = ["withdraw", "--yes", "--allow-reused-names", "former"]


def write_batch(path, calls, loci):
    """Declares only the contigs of `loci`, at each of which the samples have their `calls`."""
    contigs = dict.fromkeys(locus.split(":")[0] for locus in loci)
    records = [format_record(*locus.split(":"), calls.values(), alternates="G") for locus in loci]
    return write_lines(path, format_header(contigs, list(calls)), records)


def make_ingest(directory, name, calls, loci=("chr1:100",)):
    path = write_batch(directory / f"{name}.vcf", calls, loci)
    return ["ingest", "--batch", name, "--unlisted=reference", path]


def check_commands(cluster, commands, changes, **options):
    commands = [cluster.make_command([*command, "--threads=1"]) for command in commands]
    check_single_snapshot(cluster, commands, changes, **options)


@pytest.fixture
def weights_path(tmp_path):
    path = tmp_path / "weights.txt"
    path.write_text("chr1:100:A:G\tG\t1\nchr2:200:A:G\tG\t100\n")
    return path


@pytest.mark.parametrize("command", ["score", "count", "calls", "view"])
def test_replaced_sample_is_in_a_variant_query(cluster, tmp_path, weights_path, command):
    """Regression test for W113. The search's batches were combined with a later withdrawal."""
    cluster.run_command(*make_ingest(tmp_path, "first", {"former": "0/1", "other": "1/1"}))
    options = {"score": ["--weights", weights_path], "count": ["--carriers"]}.get(command, [])
    selection = ["--force-variants"] if command == "score" else ["--variants=chr1:100:A:G"]
    changes = [make_ingest(tmp_path, "second", {"new": "0/1"}), WITHDRAWAL]
    check_commands(cluster, [[command, *options, *selection]], changes)


def test_replaced_sample_is_in_a_query_with_a_long_exclusion_list(cluster, tmp_path):
    """Regression test for W113. The list takes several requests."""
    names = [f"{index:01000}" for index in range(1100)]
    calls = dict.fromkeys(["former", "other", *names], "0/1")
    cluster.run_command(*make_ingest(tmp_path, "first", calls))
    (path := tmp_path / "excluded.txt").write_text("".join(f"{name}\n" for name in names))
    changes = [make_ingest(tmp_path, "second", {"new": "0/1"}), WITHDRAWAL]
    check_commands(cluster, [["calls", "-S", f"^{path}"]], changes, max_response_count=14)


def test_new_batch_is_seen_with_its_contig(cluster, tmp_path, weights_path):
    """Regression test for W114. Variants and genes used the contigs of an earlier state."""
    cluster.run_command(*make_ingest(tmp_path, "first", {"early": "0/1"}))
    (genes_path := tmp_path / "genes.bed").write_text("chr1\t50\t150\tG1\nchr2\t150\t250\tG1\n")
    cluster.run_command("genes", "import", genes_path)
    commands = [
        ["score", "--force-variants", "--weights", weights_path],
        ["calls", "--gene=G1"],
    ]
    ingest = make_ingest(tmp_path, "second", {"late": "1/1"}, ["chr1:100", "chr2:200"])
    check_commands(cluster, commands, [ingest])


def test_former_annotation_is_not_combined_with_a_later_batch(cluster, tmp_path):
    """Regression test for W114."""
    loci = ["chr1:100", "chr1:500"]
    cluster.run_command(*make_ingest(tmp_path, "first", {"early": "0/1"}, loci))
    (tmp_path / "former.bed").write_text("chr1\t50\t150\tG1\n")
    (tmp_path / "new.bed").write_text("chr1\t450\t550\tG1\n")
    cluster.run_command("genes", "import", tmp_path / "former.bed")
    ingest = make_ingest(tmp_path, "second", {"late": "1/1"}, loci)
    changes = [["genes", "import", tmp_path / "new.bed"], ingest]
    check_commands(cluster, [["calls", "--gene=G1"]], changes)


def test_first_annotation_is_not_combined_with_earlier_batches(start_cluster, tmp_path):
    """Regression test for W219. The store had no annotation while it had only the first batch."""
    cluster = start_cluster()
    cluster.run_command(*make_ingest(tmp_path, "first", {"early": "0/1"}))
    (genes_path := tmp_path / "genes.bed").write_text("chr1\t50\t150\tG1\n")
    query = ["calls", "--gene=G1", "--threads=1"]
    with start_stopped_queries(cluster, cluster.make_command(query), 3) as queries:
        cluster.run_command(*make_ingest(tmp_path, "second", {"late": "1/1"}))
        cluster.run_command("genes", "import", genes_path)
        results = [stopped.finish_query() for stopped in queries]
    outputs = {result.stdout for result in results if result.returncode == 0}
    assert outputs == {cluster.run_command(*query).stdout}


def test_forced_samples_are_looked_up_in_the_snapshot(cluster, tmp_path):
    """Regression test for W115. A name that was unknown at first was dropped for a later state."""
    cluster.run_command(*make_ingest(tmp_path, "first", {"early": "0/1"}))
    (groups_path := tmp_path / "groups.tsv").write_text("sample\tgroup\nearly\tA\nlate\tB\n")
    commands = [
        ["calls", "--force-samples", "-s", "^late"],
        ["count", "--force-samples", "--all-sites", "-s", "early,late"],
        ["count", "--force-samples", "--all-sites", "--groups", groups_path],
    ]
    ingest = make_ingest(tmp_path, "second", {"late": "1/1"}, ["chr1:100", "chr1:200"])
    check_commands(cluster, commands, [ingest])


def test_forced_sample_that_is_withdrawn_meanwhile_is_skipped(cluster, tmp_path):
    """Regression test for W115. The query failed with "has been withdrawn"."""
    cluster.run_command(*make_ingest(tmp_path, "first", {"former": "0/1", "other": "1/1"}))
    commands = [["calls", "--force-samples", "-s", "former,other"]]
    check_commands(cluster, commands, [WITHDRAWAL])


def test_later_batch_does_not_decide_the_assembly_of_a_freeze(cluster, tmp_path):
    """Regression test for D73. A file's assembly was compared with the whole store's."""
    cluster.run_command(*make_ingest(tmp_path, "first", {"early": "0/1"}))
    cluster.run_command("freeze", "create", "assembly")
    path = write_batch(tmp_path / "sites.vcf", {"any": "0/1"}, ["chr1:100"])
    text = path.read_text()
    path.write_text(text.replace("ID=chr1", "ID=chr1,length=249250621"))
    queries = [["view", "--freeze=assembly", option, path] for option in ("-R", "--variants-file")]
    expected = [cluster.run_command(*query).stdout for query in queries]
    text = text.replace("ID=chr1", "ID=chr1,length=248956422").replace("any", "late")
    (tmp_path / "second.vcf").write_text(text)
    cluster.ingest_batch("second", tmp_path / "second.vcf")
    assert [cluster.run_command(*query).stdout for query in queries] == expected
    assert "assembly" in cluster.run_command("view", "-R", path, check=False).stderr


def test_later_sample_does_not_fail_the_fam_file_of_a_freeze(cluster, tmp_path):
    """Regression test for D73. The later sample has the name of the family."""
    cluster.run_command(*make_ingest(tmp_path, "first", {"father": "0/1", "mother": "1/1"}))
    cluster.run_command("freeze", "create", "parents")
    path = tmp_path / "parents.fam"
    path.write_text("child\tfather\t0\t0\t1\t-9\nchild\tmother\t0\t0\t2\t-9\n")
    expected = cluster.run_command("view", "--freeze=parents", "-S", path).stdout
    cluster.run_command(*make_ingest(tmp_path, "second", {"child": "0/1"}))
    assert cluster.run_command("view", "--freeze=parents", "-S", path).stdout == expected
