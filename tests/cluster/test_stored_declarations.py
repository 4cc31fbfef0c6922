"""Batches of earlier versions, from tests/fixtures/write_stored_declarations.py."""

import contextlib

from earlier_stores import start_earlier_store

from harness import REPOSITORY_DIRECTORY, Cluster, wait_until
from harness.deployment import retry_etcdctl
from harness.literal_batches import write_literal_batch
from harness.stored_deployment import lock_fixed_ports, restore_deployment


@contextlib.contextmanager
def open_store(fixture_name, directory, archive_name="declarations"):
    path = REPOSITORY_DIRECTORY / "tests/fixtures" / fixture_name / f"{archive_name}.tar.xz"
    restore_deployment(path, directory)
    with lock_fixed_ports(), Cluster(directory, machine_count=7) as cluster:
        yield cluster


def visit_record_kind_states(cluster, batch_count):
    """Yields once the maintenance leader has measured the batches, and once without its results."""

    def list_keys():
        keys = retry_etcdctl(cluster, "get", "--prefix", "--keys-only", "manifests/")
        return [key for key in keys.split() if key.endswith("/record_kinds")]

    wait_until(lambda: len(list_keys()) == batch_count)
    yield
    cluster.run_command("admin", "pause-maintenance")
    for key in list_keys():
        retry_etcdctl(cluster, "del", key)
    retry_etcdctl(cluster, "put", "ploidy_revision", "0")
    yield


def get_frequency(cluster, batch_name, position, *options):
    """Returns "AC AN AF" of the allele of the batch "variants"."""
    selection = [f"--batch={batch_name},variants", f"-rchr1:{position}", *options]
    rows = map(str.split, cluster.run_command("count", "-H", *selection).stdout.splitlines())
    return next(" ".join(row[4:7]) for row in rows if row[4] == "1")


def test_locus_and_fixed_site_list_of_the_first_release(tmp_path):
    """Regression test for W164. Regression test for W165."""
    with open_store("release-0.1.0", tmp_path) as cluster:
        assert get_frequency(cluster, "loci", 118, "--unlisted=reference") == "1 6 0.166667"
        assert get_frequency(cluster, "array", 500, "--unlisted=missing") == "1 2 0.5"
        assert get_frequency(cluster, "array", 500) == "1 6 0.166667"


def test_ambiguous_block_and_erased_local_alleles(tmp_path):
    """Regression test for W149. Regression test for W118."""
    with open_store("format-4", tmp_path) as cluster:
        assert get_frequency(cluster, "loci", 500) == "1 2 ."
        # The only carrier is withdrawn, so another batch must form the rows.
        path = write_literal_batch(tmp_path / "carrier.vcf", ["carrier"], ["700 A G,T . . GT 1/2"])
        cluster.ingest_batch("carrier", path)
        for form, row_count in (([], 1), (["--split-alleles"], 2)):
            records = cluster.view_records(
                "-H", "--batch=local", "--all-sites", "-rchr1:700", *form
            )
            assert [line.split("\t")[8:] for line in records] == row_count * [
                ["GT:LAD:LAA", "0/0:30:."]
            ]


def test_stored_sample_of_a_high_ploidy_is_not_assumed_to_be_diploid(tmp_path):
    """Regression test for W157."""
    with open_store("format-4", tmp_path) as cluster:
        for _ in visit_record_kind_states(cluster, batch_count=4):
            assert get_frequency(cluster, "pool", 500) == "1 2 ."
            assert get_frequency(cluster, "local", 500) == "1 4 0.25"


def test_stored_bases_without_reads_and_split_chromosomes(tmp_path):
    """Regression test for W150. Regression test for W120. Regression test for W151."""
    with open_store("format-4", tmp_path, "contigs") as cluster:
        for _ in visit_record_kind_states(cluster, batch_count=5):
            assert get_frequency(cluster, "bases", 500) == "1 4 0.25"
            query = ["count", "-H", "--batch=hail", "-rY"]
            assert cluster.run_command(*query).stdout.split()[4:7] == ["1", "1", "1"]
            result = cluster.run_command(*query, "--max-missing-fraction=0.1", check=False)
            assert "ingest that batch again" in result.stderr
        for options in ([], ["-rX"], ["-r23"], ["--variants=X:5000000:A:G"], ["-rXY"]):
            for command in ("view", "count", "calls"):
                result = cluster.run_command(command, *options, check=False)
                assert result.returncode == 1 and "has two rows" in result.stderr
        assert len(cluster.view_records("-H", "-rchr1")) == 2
        for name in ("named", "coded"):
            assert len(cluster.view_records("-H", f"--batch={name}")) == 2


def test_stored_number_is_ambiguous_without_the_batch_that_decides_it(tmp_path):
    """Regression test for H157. The store is from tests/fixtures/write_stored_autosomes.py."""
    with open_store("format-4", tmp_path, "autosomes") as cluster:
        path = tmp_path / "weights.txt"
        path.write_text("24:100:A:G G 1\n")
        score = ["score", "-H", "-snumbers-0", "--weights", path]

        def count_alleles(*options):
            return cluster.run_command("count", "-H", "-r24:50", *options).stdout.split()[4:7]

        for _ in visit_record_kind_states(cluster, batch_count=3):
            assert count_alleles() == ["1", "8", "0.125"]
            assert count_alleles("--batch=numbers,variants") == ["1", "2", "."]
            # A score reads the sites of the unselected batches too.
            assert cluster.run_command(*score, "--batch=numbers").stdout.split()[1:] == ["2", "2"]
        cluster.run_command("withdraw", "--yes", "--batch=letter")
        assert "autosome or PLINK's code" in cluster.run_command(*score, check=False).stderr


def ingest_distant_spellings(store):
    insertion, respelled = "chr1 100 . A AT . . . GT 0/1", "chr1 5000 . T TT . . . GT 1/1"
    store.ingest_records("variants", ["variants"], [insertion])
    store.ingest_records("later", ["later"], [respelled])
    store.ingest_records("both", ["both"], [insertion, respelled])


def test_stored_batches_have_their_distant_spellings(directory, exit_stack):
    """Regression test for W155."""
    cluster = start_earlier_store(
        directory, exit_stack, "format-4/distant_spellings", ingest_distant_spellings
    ).cluster
    for _ in visit_record_kind_states(cluster, batch_count=3):
        assert get_frequency(cluster, "later", 100, "--unlisted=reference") == "1 2 ."
        row = cluster.run_command("count", "-H", "--batch=both", "-rchr1:100").stdout
        assert row.split()[4:7] == ["1", "2", "."]
