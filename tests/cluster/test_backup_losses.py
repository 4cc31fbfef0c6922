"""A backup that runs after a loss still restores what it held."""

import pytest

from harness.backups import SMALL_TILES, ingest_samples, list_sample_names, write_batch
from harness.chunk_files import list_chunks

QUERIES = (("--batch=old",), ("--freeze=first", "--gene=ALPHA"))


@pytest.fixture(scope="module")
def restored(start_module_cluster, tmp_path_factory):
    """Returns the new cluster, the result of its restore, and the source's answers to QUERIES.

    After its first backup, the source erases a sample, gains a batch, and loses every chunk.
    """
    directory = tmp_path_factory.mktemp("losses")
    backup = directory / "backup"
    source = start_module_cluster(coordinator_options={"maintenance.erasure_delay_seconds": 0})
    path = write_batch(directory / "old.vcf", list_sample_names("old"))
    path.write_text(path.read_text().replace("#CHROM", "##PEDIGREE=<ID=old0,Father=new3>\n#CHROM"))
    source.ingest_batch("old", *SMALL_TILES, path)
    (directory / "genes.bed").write_text("chr1\t100\t700\tALPHA\n")
    source.run_command("genes", "import", directory / "genes.bed")
    source.run_command("freeze", "create", "first")
    source.run_command("backup", "create", backup)

    ingest_samples(source, directory, "new")
    source.run_command("freeze", "create", "second")
    source.run_command("withdraw", "--yes", "old5", "new3", "--keep-info=MQ")
    source.wait_for_chunks()
    assert "new3" not in source.run_command("view", "-h", "--batch=old").stdout
    answers = [source.view_records(*query) for query in QUERIES]
    source.stop_cluster()
    for chunk in list_chunks(source):
        chunk.path.unlink()
    source.start_cluster()
    result = source.run_command("backup", "create", backup, "--timeout=0", check=False)
    assert result.returncode == 1 and "The backup cannot restore that batch" in result.stderr
    source.stop_cluster()

    cluster = start_module_cluster()
    return cluster, cluster.run_command("backup", "restore", backup, "--yes", check=False), answers


def test_batch_that_was_never_copied_blocks_no_earlier_data(restored):
    cluster, result, expected_answers = restored
    assert result.returncode == 1
    assert 'chunks of batch "new"' in result.stderr
    assert 'freeze "second" is not restored' in result.stderr
    assert [cluster.view_records(*query) for query in QUERIES] == expected_answers


def test_erasure_that_the_files_lack_is_repeated(restored):
    cluster, _, expected_answers = restored
    cluster.wait_for_chunks()
    erasure = cluster.get_status()["erasure"]
    assert (erasure["withdrawn_sample_count"], erasure["is_complete"]) == (1, True)
    assert [cluster.view_records(*query) for query in QUERIES] == expected_answers


def test_sample_of_the_omitted_batch_stays_withdrawn(restored, directory):
    cluster, _, _ = restored
    assert "new3" not in cluster.run_command("view", "-h").stdout
    path = write_batch(directory / "again.vcf", ["new3"])
    result = cluster.run_command("ingest", "--batch=again", path, check=False)
    assert result.returncode == 1 and "was withdrawn" in result.stderr
