"""Header lines in repeated ingests and failed parts, and the documented ingest from a pipe."""

import os
import re

import pytest

from harness import REPOSITORY_DIRECTORY, get_program_path, run_program
from harness.ingest_checks import list_batch_names, view_bcf_records, withdraw_batches_at_exit
from harness.ingest_parts import PartedBatch, resume_process
from harness.literal_batches import COMMON_KEYS, write_literal_batch
from harness.small_vcf import write_small_vcf
from harness.stored_deployment import lock_fixed_ports, restore_deployment


@pytest.fixture
def batch(shared_cluster):
    with withdraw_batches_at_exit(shared_cluster), PartedBatch(shared_cluster) as batch:
        yield batch
    batch.run_ingest("--abort")


def write_input(path, records, keys=(), replacements=(), sample="A"):
    """Writes BCF if `path` ends with .bcf."""
    text = write_literal_batch(path, [sample], records, [*COMMON_KEYS, *keys]).read_text()
    for old, new in replacements:
        assert old in text
        text = text.replace(old, new)
    path.write_text(text)
    if path.suffix == ".bcf":
        run_program("bcftools", "view", "--no-version", "-Ob", "-o", path, input=text)
    return path


@pytest.mark.parametrize("options", [[], ["--part=1/1"]])
def test_repeat_with_another_declaration_is_refused(batch, tmp_path, options):
    def write_version(*replacements):
        keys = ["FORMAT VAF A Float", "INFO X R Integer"]
        records = ["5 A G . X=1,2 GT:VAF 0/1:0.5"]
        return write_input(tmp_path / "a.vcf", records, keys, replacements)

    batch.run_ingest(*options, write_version())
    for _ in range(2):
        for replacement in [("Number=A", "Number=."), ("=R", "=2"), ("chr1>", "chr1,length=9>")]:
            assert "different content" in batch.get_refusal(*options, write_version(replacement))
        path = write_version(('Description=""', 'Description="corrected"'))
        assert "already saved" in batch.run_ingest(*options, path).stderr
        assert "--position-fields" in batch.get_refusal(*options, "--position-fields=GT", path)
        batch.run_ingest("--commit")


def test_repeated_part_with_swapped_key_names_is_refused(batch, tmp_path):
    keys = ["FORMAT DP 1 Integer", "FORMAT GQ 1 Integer"]
    paths = [
        write_input(tmp_path / f"{contig}.bcf", [f"{contig}:5 A G . . GT:DP:GQ 0/1:7:99"], keys)
        for contig in ("chr1", "chr2")
    ]
    batch.run_ingest("--part=1/1", *paths)
    assert "already saved" in batch.run_ingest("--part=1/1", *paths[::-1]).stderr
    write_input(paths[1], ["chr2:5 A G . . GT:GQ:DP 0/1:7:99"], keys[::-1])
    assert "different content" in batch.get_refusal("--part=1/1", *paths)


def test_repeat_does_not_depend_on_later_batches(batch, tmp_path):
    records = ["5 A G . . GT:AD 0/1:3,4"]
    path = write_input(tmp_path / "a.vcf", records)
    batch.run_ingest(path)
    later_path = write_input(tmp_path / "b.vcf", records, ["FORMAT AD . Integer"], sample="B")
    batch.cluster.ingest_batch("later", later_path)
    assert "already saved" in batch.run_ingest(path).stderr


@pytest.mark.parametrize("is_killed", [False, True])
def test_failed_part_leaves_no_declaration(batch, tmp_path, is_killed):
    """Part 3 allocates its indexes after those of the failed writer, and keeps them."""
    store = batch.cluster
    batch.paths = [
        write_input(tmp_path / "1.vcf", ["5 A G . . GT 0/1"]),
        write_input(tmp_path / "2.vcf", ["chrM:5 A G . . GT:VAF 1:0.5"], ["FORMAT VAF A Float"]),
        write_input(tmp_path / "3.vcf", ["chr9:5 A G Late LATE=a GT:GQ 1/1:9"]),
    ]
    failed_path = write_input(
        tmp_path / "failed.vcf",
        ["MT:5 A G Failed ONLY=a GT:VAF:XX 1:NA:b"],
        ["FORMAT VAF 1 String"],
        [("chr1>", "chr1,length=9>"), ("VCFv4.2", "VCFv4.5")],
    )

    def read_outputs():
        commands = ["view", "calls", "count", "view --split-alleles"]
        outputs = [store.run_command(*command.split()).stdout for command in commands]
        fields = re.findall(r'"fields":[^]]*', store.run_command("batches", "--json").stdout)
        # The order of the keys is that in which the parts began.
        words = [sorted(text.split()) for text in outputs]
        return words, sorted(re.findall(r'"\w*"', fields[0])), view_bcf_records(store)

    batch.run_ingest(*batch.paths)
    expected = read_outputs()
    store.run_command("withdraw", "--yes", "--batch", batch.name)

    batch.ingest_part(1)
    failed = batch.start_ingest("--part=2/3", failed_path, failpoint="ingest.before_commit")
    assert "conflicts with that of another part" in batch.get_refusal("--part=3/3", batch.paths[1])
    batch.ingest_part(3)
    if is_killed:
        failed.kill()
    batch.ingest_part(2)
    assert resume_process(failed)[0] != 0
    batch.run_ingest("--commit")
    assert read_outputs() == expected


def test_unsorted_part_is_named_by_its_own_contig(batch, tmp_path):
    batch.run_ingest("--part=1/2", write_input(tmp_path / "1.vcf", ["chr9:5 A G . . GT 0/1"]))
    path = write_input(tmp_path / "2.vcf", ["chrM:9 A G . . GT 1", "chrM:5 A G . . GT 1"])
    assert "chrM:5 follows chrM:9" in batch.get_refusal("--part=2/2", path)


def test_ploidy_follows_a_length_that_only_a_later_part_gives(batch, tmp_path):
    records = [f"chrX:{position} A G . . GT 1" for position in (50_000_000, 155_000_000)]
    length_line = [("chr2>", "chrX,length=156040895>")]
    batch.paths = [
        write_input(tmp_path / "1.vcf", ["chrX:2500000 A G . . GT 0/1", *records]),
        write_input(tmp_path / "2.vcf", ["5 A G . . GT 0/1"], replacements=length_line),
    ]
    for part_number in (1, 2):
        batch.ingest_part(part_number, "--unlisted=reference")
    batch.run_ingest("--commit")
    loci = [f"chrX:{position}" for position in (100_000, 154_000_000, 156_000_000)]
    other_records = [f"{locus} A G . . GT 0/1" for locus in loci]
    batch.cluster.ingest_batch("other", write_input(tmp_path / "b.vcf", other_records, sample="B"))
    rows = batch.cluster.view_records("-H", "-r", ",".join(loci))
    assert [row.split()[9] for row in rows] == ["0/0", "0", "0/0"]


def test_callable_regions_must_name_a_contig_of_some_part(batch, tmp_path):
    batch.paths = [write_input(tmp_path / "1.vcf", ["5 A G . . GT 0/1"])]
    callable_path = tmp_path / "callable.bed"
    options = ["--unlisted=reference", "--callable", callable_path]
    for name in ("1", "NC_000001.11"):
        callable_path.write_text(f"{name}\t0\t9\n")
        assert "name no contig" in batch.get_refusal(*batch.get_part_arguments(1), *options)
    callable_path.write_text("CM000663.2\t0\t9\n")
    batch.ingest_part(1, *options)
    assert "name no contig" in batch.get_refusal("--commit")


def test_documented_pipeline_commits_only_a_complete_source(batch, tmp_path):
    text = (REPOSITORY_DIRECTORY / "docs/reference/ingest.md").read_text()
    script = re.findall(r"## From a pipe.*?```\w+\n(.*?)```", text, re.DOTALL)[0]
    store = batch.cluster
    search_path = f"{get_program_path().parent}{os.pathsep}{os.environ['PATH']}"
    environment = {**store.environment, "PATH": search_path}
    source_path = tmp_path / "chr1.bcf"
    text_path = write_small_vcf(tmp_path / "source.vcf", ["A", "B"], site_count=9000)
    run_program("bcftools", "view", "-Ob", "-o", source_path, text_path)
    content = source_path.read_bytes()
    block_offset = content.index(content[:16], len(content) // 2)
    eof_block_offset = content.rindex(content[:16])
    for size in (block_offset, block_offset + 100, eof_block_offset, len(content)):
        source_path.write_bytes(content[:size])
        result = run_program("bash", "-c", script, cwd=tmp_path, env=environment, check=False)
        is_complete = size == len(content)
        assert (result.returncode == 0) == is_complete, result.stderr
        assert len(list_batch_names(store)) == is_complete
    assert len(store.view_records("-H")) == 9000


@pytest.fixture
def stored_directory(tmp_path_factory):
    """Has the batches and the inputs of tests/fixtures/write_stored_parts.py."""
    directory = tmp_path_factory.mktemp("cluster")
    restore_deployment(REPOSITORY_DIRECTORY / "tests/fixtures/format-2/parts.tar.xz", directory)
    with lock_fixed_ports():
        yield directory


def test_ingests_of_an_earlier_version_are_repeated_and_finished(stored_directory, start_cluster):
    store = start_cluster(stored_directory, machine_count=7)
    batches = [PartedBatch(store, name) for name in ("whole", "committed", "unfinished")]
    whole, committed, unfinished = batches
    for batch in batches:
        batch.paths = sorted(stored_directory.glob(f"inputs/{batch.name}.*"), reverse=True)
    assert "already saved" in whole.run_ingest(*whole.paths).stderr
    for batch, part_number in [(committed, 1), (committed, 2), (unfinished, 1)]:
        assert "already saved" in batch.ingest_part(part_number)

    changed_path = stored_directory / "changed.vcf"
    for replacement in [("Number=A", "Number=1"), ("chr1>", "chr1,length=9>")]:
        changed_path.write_text(unfinished.paths[0].read_text().replace(*replacement))
        assert "but was stored with" in unfinished.get_refusal("--part=1/2", changed_path)

    conflict_path = stored_directory / "conflict.vcf"
    write_input(conflict_path, [], ["FORMAT DP 1 Float"], sample="unfinished")
    assert "Type=Float" in unfinished.get_refusal("--part=2/2", conflict_path)
    unfinished.ingest_part(2)
    unfinished.run_ingest("--commit")
    rows = store.view_records("-H", "--batch=unfinished")
    assert [row.split()[8:] for row in rows] == [["GT:DP", "0/1:7"], ["GT:VAF", "1/1:1"]]

    for path in (whole.paths[0], committed.paths[0]):
        path.write_text(path.read_text().replace("Number=A", "Number=1"))
    assert "stored with Number=A" in whole.get_refusal(*whole.paths)
    assert "stored with Number=A" in committed.get_refusal(*committed.get_part_arguments(1))
