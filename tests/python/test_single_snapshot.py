"""The methods of the client have one snapshot, and a dataset keeps its own."""

import pickle
import sys

import pytest
import xarray

import fidelis
from harness.small_vcf import write_small_vcf
from harness.stopped_query import check_single_snapshot

pytestmark = pytest.mark.shares_cluster

WITHDRAWAL = ["withdraw", "--yes", "--allow-reused-names", "former"]

QUERY_PROGRAM = """
import sys, fidelis
client = fidelis.connect(sys.argv[-1], thread_count=1)
print(*client.read(variants=["chr1:100:A:G"])["sample_id"])
"""


def test_replaced_sample_is_in_a_variant_query(cluster, tmp_path):
    """Regression test for W113."""
    cluster.ingest_batch("first", write_small_vcf(tmp_path / "a.vcf", ["former", "other"]))
    ingest = ["ingest", "--batch=second", write_small_vcf(tmp_path / "b.vcf", ["new"])]
    commands = [[sys.executable, "-c", QUERY_PROGRAM]]
    check_single_snapshot(cluster, commands, [ingest, WITHDRAWAL])


def test_digest_of_a_table_changes_with_its_options(cluster, tmp_path):
    """Regression test for W173."""
    cluster.ingest_batch("first", write_small_vcf(tmp_path / "a.vcf", ["only"]))
    client = fidelis.connect(cluster.config_path)
    client.create_freeze("digests")

    def read_digests(**options):
        options |= {"freeze": "digests", "shard": (1, 2)}
        tables = [client.calls(**options).read_all(), client.scan_counts(**options).read_all()]
        digests = {table.schema.metadata[b"snapshot_digest"].decode() for table in tables}
        return digests | {client.count(**options).snapshot_digest}

    assert read_digests(min_dp=5).isdisjoint(read_digests())


def write_batch(path, sample, contigs, filters, records):
    lines = ["##fileformat=VCFv4.2", *(f"##contig=<ID={name}>" for name in contigs)]
    lines += [f'##FILTER=<ID={name},Description="">' for name in filters]
    lines.append('##INFO=<ID=AC,Number=A,Type=Integer,Description="">')
    lines.append('##INFO=<ID=DP,Number=1,Type=Integer,Description="">')
    lines.append('##FORMAT=<ID=GT,Number=1,Type=String,Description="">')
    lines.append(f"#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{sample}")
    path.write_text("\n".join([*lines, *(record.replace(" ", "\t") for record in records), ""]))
    return path


@pytest.mark.parametrize(
    "selection",
    [{"variants": ["chr1:100:A:C", "chr1:200:A:G"]}, {"regions": "chr1", "all_sites": True}],
    ids=["variants", "all_sites"],
)
def test_dataset_outlives_a_batch_without_its_rows(cluster, tmp_path, selection):
    """Regression test for D86. The batch `unrelated` set the order of the contigs and filters."""
    batches = {
        "unrelated": (["chrX", "chr1"], ["s50", "own", "q10"], ["chrX 5 . A C . own . GT 0/1"]),
        "kept": (
            ["chr1"],
            ["q10", "s50"],
            ["chr1 100 rs1 A C 7 q10 AC=9;DP=4 GT 0/1", "chr1 200 . A G,T . s50 . GT 1/2"],
        ),
    }
    for name, content in batches.items():
        cluster.ingest_batch(name, write_batch(tmp_path / f"{name}.vcf", name, *content))
    client = fidelis.connect(cluster.config_path)
    dataset = client.open_dataset(batches="kept", chunk_row_count=1, **selection)
    expected = dataset.compute()
    client.withdraw(batch="unrelated", confirm=True)
    xarray.testing.assert_identical(pickle.loads(pickle.dumps(dataset)).compute(), expected)

    content = (["chr1"], [], ["chr1 100 . A C . . . GT 0/1"])
    cluster.ingest_batch("related", write_batch(tmp_path / "related.vcf", "related", *content))
    dataset = client.open_dataset(batches="kept", **selection)
    client.withdraw(batch="related", confirm=True)
    with pytest.raises(fidelis.ConflictError, match='"related" has been withdrawn'):
        dataset.compute()


def test_scan_batches_sets_ids(cluster, tmp_path):
    """Regression test for W179. `set_id` had no effect."""
    for name in ("first", "second"):
        path = write_small_vcf(tmp_path / f"{name}.vcf", [name], site_count=1)
        cluster.ingest_batch(name, path)
    blocks = fidelis.connect(cluster.config_path).scan_batches(set_id="%CHROM:%POS:%REF:%ALT")
    assert [name for block in blocks for name in block["variant_id"]] == ["chr1:100:A:G"] * 2
