"""The index, the IDs and the header of an export, for unusual records and names."""

import gzip
import struct

import pytest

from harness.commands import run_program
from harness.literal_batches import COMMON_KEYS, write_literal_batch
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.shares_cluster


def list_bins(path):
    """Returns the numbers of the first contig's bins in a CSI index."""
    data = gzip.decompress(path.read_bytes())
    offset = 20 + struct.unpack_from("<i", data, 12)[0]
    (bin_count,) = struct.unpack_from("<i", data, offset)
    offset += 4
    numbers = set()
    for _ in range(bin_count):
        number, _, chunk_count = struct.unpack_from("<IQi", data, offset)
        numbers.add(number)
        offset += 16 + 16 * chunk_count
    return numbers


@pytest.mark.parametrize("record", ["<DEL> . SVLEN=90000 GT 0/1", "<*> . . GT:LEN 0/0:90000"])
def test_index_of_vcf_covers_a_span_without_end(cluster, tmp_path, record):
    """Regression test for W174. The record was indexed as one base."""
    keys = [*COMMON_KEYS, "FORMAT LEN 1 Integer"]
    path = write_literal_batch(tmp_path / "input.vcf", ["only"], [f"100000 A {record}"], keys)
    path.write_text(path.read_text().replace("VCFv4.2", "VCFv4.5"))
    cluster.ingest_batch("batch", path)
    for name in ("output.vcf.gz", "output.bcf"):
        cluster.run_command("view", "-W", "-o", tmp_path / name)
    assert list_bins(tmp_path / "output.vcf.gz.csi") == list_bins(tmp_path / "output.bcf.csi")


def test_index_of_bcf_accepts_position_zero(cluster, tmp_path):
    """Regression test for D92."""
    records = [f"0 N .[chr1:{position}[ . . GT 0/1" for position in (500, 900)]
    records.append("100 A C . . GT 0/1")
    cluster.ingest_batch("batch", write_literal_batch(tmp_path / "input.vcf", ["only"], records))
    cluster.run_command("view", "-W", "-o", path := tmp_path / "output.bcf")
    assert run_program("bcftools", "index", "--nrecords", path).stdout == "3\n"
    assert run_program("bcftools", "query", "-rchr1:50-200", "-f%POS", path).stdout.strip() == "100"


def test_export_leaves_no_index_of_the_former_file(cluster, tmp_path):
    """Regression test for W212. With that index, bcftools found no record on chr2."""
    records = ["100 A C . . GT 0/1", "chr2:100 A C . . GT 0/1"]
    cluster.ingest_batch("batch", write_literal_batch(tmp_path / "input.vcf", ["only"], records))
    for name, index_type in (("output.bcf", "csi"), ("output.vcf.gz", "tbi")):
        path = tmp_path / name
        cluster.run_command("view", f"--write-index={index_type}", "-rchr1", "-o", path)
        cluster.run_command("view", "-o", path)
        result = run_program("bcftools", "view", "-H", "-rchr2", path, check=False)
        assert result.returncode != 0 and not list(tmp_path.glob(f"{name}.*")), result.stdout


def test_index_path_with_a_colon_is_a_file(cluster, tmp_path):
    """Regression test for H145. htslib read these paths as URLs."""
    cluster.ingest_batch("batch", write_small_vcf(tmp_path / "input.vcf", ["only"]))
    for name in ("chr1:1-500.bcf", "data:1.bcf", "mem:1.vcf.gz"):
        assert cluster.run_command("view", "-W", "-o", name, cwd=tmp_path).stderr == ""
        assert run_program("bcftools", "index", "--nrecords", tmp_path / name).stdout == "20\n"


def test_set_id_refuses_other_tags_of_bcftools(cluster, tmp_path):
    """Regression test for W179. A tag was matched by its prefix."""
    cluster.ingest_batch("batch", write_small_vcf(tmp_path / "input.vcf", ["only"], site_count=1))
    for text in ("%CHROM:%POS0", "%END0", "%REF:%ALT{0}", "%IDX"):
        result = cluster.run_command("view", "--set-id", text, check=False)
        assert result.returncode != 0 and "no other tag" in result.stderr, text
    assert "\tv100_A-0\t" in cluster.run_command("view", "--set-id", "v%POS_%REF-0").stdout


def test_freeze_name_stays_text_in_the_header(cluster, tmp_path):
    """Regression test for D93. A leading "<" made the line structured."""
    cluster.ingest_batch("batch", write_small_vcf(tmp_path / "input.vcf", ["only"]))
    cluster.run_command("freeze", "create", '<draft="1')
    # Cluster.run_command() would add --no-version.
    arguments = ["view", "--freeze", '<draft="1', "-o", tmp_path / "output.bcf"]
    run_program(cluster.program_path, *arguments, env=cluster.environment)
    result = run_program("bcftools", "view", tmp_path / "output.bcf")
    assert result.stderr == "" and '##fidelis_freeze=%3Cdraft="1\n' in result.stdout


def test_pgen_refuses_a_sample_name_with_a_control_character(cluster, tmp_path):
    """Regression test for D93. PLINK 2 ends a name at such a character."""
    cluster.ingest_batch("batch", write_small_vcf(tmp_path / "input.vcf", ["a\x0bb"]))
    result = cluster.run_command("view", "-o", tmp_path / "output.pgen", check=False)
    assert result.returncode != 0 and "control character" in result.stderr
