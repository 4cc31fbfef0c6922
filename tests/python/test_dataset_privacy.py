"""Arrays and their shapes reveal no withdrawn sample."""

import random
import warnings
from collections import Counter

import pytest

import fidelis
from harness import Cluster
from harness.errors import require_condition
from harness.modes import IS_CONTROL
from harness.servers import start_fast_erasure_cluster
from harness.vcf_text import GENOTYPE_LINE, define_key, write_vcf, write_vcf_with_header

pytestmark = pytest.mark.timeout(900)


REMAINING_LENGTH = 20


def test_block_span_omits_withdrawn_length(directory):
    """Regression test for S15. A withdrawn sample's FORMAT/LEN value survives the erasure as its
    record's span.

    docs/reference/withdrawal.md: maintenance "erases their cells", and "What remains" lists no cell
    value.

    The span of a VCF 4.5 reference block is its greatest FORMAT/LEN. Where that is the withdrawn
    sample's, Python's variant_length still equals the erased cell, and a region that only this
    sample covered still selects the record. In the control, a remaining sample has the greatest
    LEN.
    """
    header = [
        "##contig=<ID=chr1,length=100000>",
        GENOTYPE_LINE,
        '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">',
    ]
    withdrawn_length = 7 if IS_CONTROL else 4321
    records = [f"chr1 100 . A <*> . . . GT:LEN 0/0:{withdrawn_length} 0/0:{REMAINING_LENGTH}"]
    path = write_vcf_with_header(directory / "input.vcf", header, ["A1", "A2"], records, "4.5")
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", path)
        cluster.run_command("withdraw", "--yes", "A1", "--keep-info", "none")
        cluster.wait_for_chunks(60)
        require_condition(
            cluster.get_status()["erasure"]["has_erased_cells"], "the erasure is pending"
        )
        lengths = fidelis.connect(cluster.config_path).read()["variant_length"].tolist()
        rows = cluster.view_records("-r", "chr1:4000")[1:]
    violations = []
    if lengths != [REMAINING_LENGTH]:
        violations.append(
            f"variant_length={lengths} is the erased LEN; expected={REMAINING_LENGTH}"
        )
    if rows:
        violations.append(f"chr1:4000, which only the withdrawn sample covered, returns {rows=}")
    assert not violations


DIMENSIONS_HEADER = """##fileformat=VCFv4.2
##contig=<ID=chr21>
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
##FORMAT=<ID=XV,Number=.,Type=Integer,Description="A vector">
#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t"""


def read_dimensions(cluster, path, withdrawn_cell):
    """Returns the dimension sizes of `read` and of `open_dataset` after the erasure."""
    cells = {"kept": "0/1:7"} | ({} if IS_CONTROL else {path.stem: withdrawn_cell})
    record = "\t".join(["chr21\t10\t.\tA\tG\t.\t.\t.\tGT:XV", *cells.values()])
    path.write_text(DIMENSIONS_HEADER + "\t".join(cells) + f"\n{record}\n")
    cluster.ingest_batch("week", "--threads=2", path)
    if not IS_CONTROL:
        cluster.run_command("withdraw", "--yes", path.stem)
    cluster.wait_for_chunks(60)
    require_condition(cluster.get_status()["erasure"]["has_erased_cells"], "the erasure is pending")
    with fidelis.connect(cluster.config_path) as client:
        dimensions = {
            "read": dict(client.read(fields=["GT", "XV"]).to_xarray().sizes),
            "open_dataset": dict(client.open_dataset(fields=["GT", "XV"]).compute().sizes),
        }
    cluster.run_command("withdraw", "--yes", "--batch", "week")
    return dimensions


def test_dimensions_omit_withdrawn_sample(directory):
    """Regression test for S21. The dimensions of `open_dataset()` depend on the cells of a
    withdrawn, erased sample.

    Two batches differ only in the withdrawn sample: it is triploid on chr21 and has a longer vector
    in one of them. In the control, that sample is left out of both inputs.
    """
    with Cluster(directory / "cluster") as cluster:
        diploid = read_dimensions(cluster, directory / "diploid.vcf", "0/1:1")
        triploid = read_dimensions(cluster, directory / "triploid.vcf", "0/1/1:1,2,3,4,5")
    violations = [
        f"{method} has {name}={size} or {triploid[method].get(name)}, by the withdrawn sample"
        for method, sizes in diploid.items()
        for name, size in sizes.items()
        if size != triploid[method].get(name)
    ]
    assert not violations


# The withdrawn sample's cells, by their number of LAD values.
CELLS = {1: "0/0:.:9", 2: "0/1:1:4,5", 3: "1/2:1,2:0,4,5"}
WITHDRAWN_WIDTHS = [2, 1, 3, 1, 1, 2, 3, 2]


def test_widths_omit_withdrawn_calls(directory, cluster):
    """Regression test for S21. After a complete erasure, the shapes of `open_dataset` give a
    withdrawn sample's genotypes.

    The width of call_LAD at one position is that sample's number of local alleles, and the ploidy
    dimension is its ploidy. The control takes the shapes from `read`.
    """
    records = [
        f"chr1 {100 + row} . A G,T . . . GT:LAA:LAD {CELLS[1]} {CELLS[width]}"
        for row, width in enumerate(WITHDRAWN_WIDTHS)
    ]
    records.append("chr2 100 . A G . . . GT 0/0 0/0/1")
    header_lines = [define_key("FORMAT", name, ".", "Integer") for name in ("LAA", "LAD")]
    path = write_vcf(directory / "a.vcf", ["kept", "withdrawn"], records, header_lines)
    cluster.ingest_batch("a", path)
    cluster.run_command("withdraw", "withdrawn", "--yes")
    cluster.wait_for_chunks()
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        run_query = client.read if IS_CONTROL else client.open_dataset
        widths = [
            run_query(f"chr1:{100 + row}")["call_LAD"].shape[2]
            for row in range(len(WITHDRAWN_WIDTHS))
        ]
        ploidy = run_query("chr2")["call_genotype"].shape[2]
    summary = f"LAD widths {widths} and ploidy {ploidy}; withdrawn: {WITHDRAWN_WIDTHS} and 3"
    assert not (len(set(widths)) > 1) and ploidy == 2, summary


OPENING_COUNT = 100


def test_split_dataset_omits_filtered_width(directory, cluster):
    """Regression test for S56. A split dataset's shape shows the length of a withdrawn sample's
    vector.

    The opening ignores a block without rows, and block boundaries depend on timing. Its first scan
    can thus miss a filtered record's long AD, so that the second scan, which reads only the cells
    of PL and GT, takes that record's stored width. In the control the record passes the filter.
    """
    lines = [
        '##FILTER=<ID=LowQual,Description="Low quality">',
        define_key("FORMAT", "AD", ".", "Integer"),
        define_key("FORMAT", "PL", "G", "Integer"),
    ]
    cell = "0/1:5,6:9,0,9"
    filter_name = "PASS" if IS_CONTROL else "LowQual"
    records = [
        f"chr1 40 . A C . {filter_name} . GT:AD:PL 0/1:1,2,3,4,5,6,7:9,0,9 {cell}",
        f"chr1 60 . A C . PASS . GT:AD:PL {cell} {cell}",
        f"chr1 80 . A C . PASS . GT:AD:PL {cell} {cell}",
    ]
    cluster.ingest_batch("first", write_vcf(directory / "1.vcf", ["A", "B"], records, lines))
    cluster.ingest_batch("second", write_vcf(directory / "2.vcf", ["C", "D"], records[1:], lines))
    cluster.wait_for_chunks()
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "A")
    client = fidelis.connect(cluster.config_path, thread_count=1)
    options = {"split_alleles": True, "apply_filters": "PASS", "unlisted": "reference"}
    expected_width = client.read(**options)["call_AD"].shape[-1]
    widths = Counter(
        client.open_dataset(**options)["call_AD"].shape[-1] for _ in range(OPENING_COUNT)
    )
    assert set(widths) == {expected_width}, f"{expected_width=} {widths=}"


def test_running_scan_recomputes_allele_counts(directory, cluster):
    """Regression test for W2. A running query's rows after a withdrawal have the recomputed AC, AN
    and AF.

    A reader opens scan() before a withdrawal, and reads its first block after `withdraw` has
    exited. The withdrawn sample's cells are missing, but AC is the stored one, so subtracting the
    other samples gives that sample's genotypes. Maintenance is paused only to hold the interval
    before the erasure open. The control opens the scan after the withdrawal.
    """
    warnings.simplefilter("ignore")
    rng = random.Random(1)
    rows = [rng.choices(range(3), k=4) for _ in range(30)]
    records = [
        f"chr1 {100 + index} . A G . . AC={sum(row)};AN=8 GT "
        + " ".join(("0/0", "0/1", "1/1")[count] for count in row)
        for index, row in enumerate(rows)
    ]
    keys = [define_key("INFO", "AC", "A", "Integer"), define_key("INFO", "AN", 1, "Integer")]
    path = write_vcf(directory / "a.vcf", ["S0", "S1", "S2", "S3"], records, keys)
    cluster.ingest_batch("a", path, wait=True)
    cluster.run_command(
        "user", "add", "ada", "--role=reader", "--output-directory", directory / "ada"
    )
    cluster.run_command("admin", "pause-maintenance")
    client = fidelis.connect(directory / "ada" / "client.toml", thread_count=2)
    blocks = None if IS_CONTROL else client.scan()
    cluster.run_command("withdraw", "S0", "--yes")
    differences = ""
    try:
        for block in blocks or client.scan():
            counts = block["variant_AC"][:, 0]
            remainders = counts - (block["call_genotype"] > 0).sum(axis=(1, 2))
            differences += "".join(map(str, remainders[counts >= 0]))
    except fidelis.ConflictError:
        return
    genotypes = "".join(str(row[0]) for row in rows)
    assert not differences.strip("0"), (
        f"AC minus the returned cells is {differences}; the withdrawn sample has {genotypes}"
    )
