"""The cells and frequencies of samples whose batch has no record for a row."""

import pytest

from harness.batch_inputs import make_sample_names
from harness.modes import IS_CONTROL
from harness.record_store import STORE_HEADER, RecordStore

pytestmark = pytest.mark.timeout(900)


@pytest.mark.shares_cluster
def test_filtered_carrier_is_not_reference(directory, cluster):
    """Regression test for W32. With `--merge-alleles -f PASS`, the 1/1 carrier of a filtered record
    is 0/0, and counts in AF.

    docs/reference/matrix.md: "the samples of a batch whose record fails are missing". One batch has
    a passing A>T. The other has a passing A>G and a failing A>T. `--split-alleles` makes that batch
    missing for T, and without `-f` the merged row has no AF. The control omits `-f`.
    """
    store = RecordStore(cluster, directory)
    store.ingest_records("first", ["A0"], ["chr1 100 . A G,T . PASS . GT 1/2"])
    records = ["chr1 100 . A G . PASS . GT 0/0 0/1", "chr1 100 . A T . LowQual . GT 1/1 0/0"]
    store.ingest_records("second", ["CARRIER", "B1"], records)
    violations = [
        f"ALT={row['ALT']} has CARRIER=0/0 and {row['INFO']}"
        for row in store.read_rows(
            "view", "--merge-alleles", *([] if IS_CONTROL else ["-f", "PASS"])
        )
        if "T" in row["ALT"] and row["CARRIER"] == "0/0" and ";AF=" in row["INFO"]
    ]
    assert not violations


@pytest.mark.shares_cluster
def test_long_allele_frequency_beside_blocks(directory, cluster):
    """Regression test for W11. A deletion of over 200 bases gets a defined AF that ignores every
    batch with short blocks.

    docs/reference/matrix.md: "A joint call, split into carrier-only batches or batches with blocks,
    keeps its AC, AN, AF and carriers". Called blocks of 100 bases cover all 99 other samples
    without a gap. They are missing, as the documented limit of 200 bases says, but AF is then 0.5
    instead of 0.005 or undefined. With `--unlisted reference` the same limit makes AF undefined.
    The control deletes 150 bases.
    """
    store = RecordStore(cluster, directory)
    record = f"chr1 1000 . A <DEL> . PASS END={1150 if IS_CONTROL else 1350} GT 0/1"
    store.ingest_records("carrier", ["A0"], [record])
    blocks = [
        f"chr1 {position} . A <NON_REF> . . END={position + 99} GT" + " 0/0" * 99
        for position in range(900, 1500, 100)
    ]
    store.ingest_records("blocks", make_sample_names("B", 99), blocks)
    (row,) = store.read_rows("count")
    if row["AF"] in (".", "0.005"):
        return
    pytest.fail("a singleton among 100 covered samples has AN={AN} AF={AF}".format(**row))


@pytest.mark.shares_cluster
def test_max_af_does_not_drop_undefined_frequency(directory, cluster):
    """Regression test for W10. `--max-af` silently drops a rare structural variant whose AF is
    undefined.

    docs/reference/matrix.md: "The query fails at the first row whose AF is undefined". A deletion
    with one carrier among 1,000 samples is instead judged by the 10 samples of its own batch,
    because another batch has a structural record that starts over 200 bases inside it. A REF of
    over 200 bases needs no such record. The control has short alleles.
    """
    store = RecordStore(cluster, directory)
    end = 1100 if IS_CONTROL else 6000
    reference = "A" + "CG" * (20 if IS_CONTROL else 150) + "T"
    calls = "GT 0/1" + " 0/0" * 9
    store.ingest_records(
        "small",
        make_sample_names("A", 10),
        [
            f"chr1 1000 . A <DEL> . PASS END={end} {calls}",
            f"chr1 9000 . {reference} A . PASS . {calls}",
        ],
        "--unlisted=reference",
    )
    store.ingest_records(
        "large",
        make_sample_names("B", 990),
        ["chr1 3000 . A <DEL> . PASS END=3100 GT 0/1" + " 0/0" * 989],
        "--unlisted=reference",
    )
    violations = []
    for command in (["count"], ["calls"], ["view", "--split-alleles"]):
        result = store.run_query(*command, "-H", "--max-af", 0.01)
        if result.returncode == 1 and "--max-af" in result.stderr:
            continue
        result.check_returncode()
        positions = {line.split("\t")[1] for line in result.stdout.splitlines()}
        if dropped := sorted({"1000", "9000"} - positions):
            violations.append(
                f"{command[0]} --max-af 0.01 exits with 0 and stderr={result.stderr!r} "
                f"without the singletons at POS={dropped}"
            )
    assert not violations


@pytest.mark.shares_cluster
def test_missing_cell_is_independent_of_selection(directory, cluster):
    """Regression test for W40. A female's missing cell on chrX is haploid when a male of her batch
    is selected too.

    docs/reference/matrix.md: "A missing cell has the ploidy of its row", and "No cell depends on
    ... the other selected samples of its batch". Her reference block is `./.`, and the row is
    diploid. The control makes the other sample diploid.
    """
    store = RecordStore(cluster, directory)
    store.ingest_records("variants", ["A0"], ["chrX 5000000 . A G . PASS . GT 0/1"])
    block = f"chrX 4999990 . A <NON_REF> . . END=5000100 GT {'0/0' if IS_CONTROL else '0'} ./."
    store.ingest_records("blocks", ["FATHER", "MOTHER"], [block])
    together, alone = (
        store.read_rows("view", "--split-alleles", "-s", names)[0]["MOTHER"]
        for names in ("A0,FATHER,MOTHER", "A0,MOTHER")
    )
    if together == alone:
        return
    pytest.fail(f"MOTHER is {together!r} with FATHER selected, and {alone!r} without him")


@pytest.mark.shares_cluster
def test_no_calls_keep_autosomal_ploidy(directory, cluster):
    """Regression test for W13. No-calls that are written as `.` make diploid samples haploid, or of
    unknown ploidy.

    docs/reference/matrix.md: a sample's ploidy is that of at least 90% of its calls, and 2 without
    a call on an autosome. "Where the ploidy of no sample of a batch is known, its samples stay
    unlisted and AF is undefined." All calls of the trio are diploid. In 3 of its 20 records on
    chr1, and in its only one on chr2, every GT is `.`. The control writes `./.`.
    """
    store = RecordStore(cluster, directory)
    records = [f"{contig} 500 . A G . PASS . GT 0/1" for contig in ("chr1", "chr2")]
    store.ingest_records("single", ["A0"], records, "--unlisted=reference")
    no_calls = " ".join(["./." if IS_CONTROL else "."] * 3)
    records = [
        f"chr1 {1000 + index} . A G . PASS . GT {no_calls if index < 3 else '0/1 0/1 0/0'}"
        for index in range(20)
    ]
    records.append(f"chr2 1000 . A G . PASS . GT {no_calls}")
    store.ingest_records("trio", ["CHILD", "FATHER", "MOTHER"], records, "--unlisted=reference")
    violations = [
        f"{row['#CHROM']}:500 has CHILD={row['CHILD']} and {row['INFO']}, expected 0/0 and AN=8"
        for row in store.read_rows("view", "--split-alleles", "-r", "chr1:500,chr2:500")
        if row["CHILD"] != "0/0"
    ]
    assert not violations


@pytest.mark.shares_cluster
def test_record_without_end_is_no_block(directory, cluster):
    """Regression test for W9. One `ALT=.` record with SVTYPE cancels `--unlisted reference` for its
    batch.

    docs/reference/matrix.md: "A reference block has END or FORMAT/LEN". This record has neither. It
    is what `bcftools view --trim-alt-alleles` leaves of an insertion for which the batch has only a
    no-call. All 99 samples are then missing at every unlisted site of every contig, AF is defined
    as 0.5 for a singleton among 100, and `--max-af` drops it. The control has an empty INFO in that
    record.
    """
    store = RecordStore(cluster, directory)
    store.ingest_records(
        "single", ["A0"], ["chr1 500 . A G . PASS . GT 0/1"], "--unlisted=reference"
    )
    info = "." if IS_CONTROL else "SVTYPE=ALU;SVLEN=280"
    records = [
        "chr1 1000 . A G . PASS . GT 0/1" + " 0/0" * 98,
        f"chr2 1000 . A . . PASS {info} GT ./." + " 0/0" * 98,
    ]
    store.ingest_records("cohort", make_sample_names("B", 99), records, "--unlisted=reference")
    (row,) = store.read_rows("count", "-r", "chr1:500")
    rare_rows = store.read_rows("calls", "-r", "chr1:500", "--max-af", 0.01)
    if row["AN"] == "200" and len(rare_rows) == 1:
        return
    pytest.fail(
        "chr1:500 has AN={AN} AF={AF} N_MISSING={N_MISSING}, expected AN=200; ".format(**row)
        + f"calls --max-af 0.01 has {len(rare_rows)} lines, expected 1"
    )


@pytest.mark.shares_cluster
def test_short_end_counts_are_independent_of_region(directory, cluster):
    """Regression test for W30. With an END before the end of REF, a split row's cells depend on the
    region.

    docs/reference/matrix.md: "No cell depends on the query's regions", and "A region selects the
    split rows that overlap it after normalization". Ingest accepts `100 ACGT A END=100`. Its split
    row ends at 103, but the record and its context are found by END. The control has END=103.
    """
    store = RecordStore(cluster, directory)
    record = f"chr1 100 . ACGT A . PASS END={103 if IS_CONTROL else 100} GT 0/1"
    store.ingest_records("deletion", ["A0"], [record], "--unlisted=reference")
    store.ingest_records("snv", ["B0"], ["chr1 103 . T G . PASS . GT 1/1"], "--unlisted=reference")

    def read_deletion(*arguments):
        rows = store.read_rows("count", *arguments)
        return ["END={END} AN={AN}".format(**row) for row in rows if row["POS"] == "100"]

    expected = read_deletion()
    regions = ["chr1:100"] + (["chr1:102"] if "END=103" in expected[0] else [])
    violations = [
        f"-r {region} gives {actual}, and the whole scan {expected}"
        for region in regions
        if (actual := read_deletion("-r", region)) != expected
    ]
    assert not violations


@pytest.mark.shares_cluster
def test_unknown_ploidy_leaves_frequency_undefined(directory, cluster):
    """Regression test for W12. AF is defined, and too high, where no sample of a batch has a known
    ploidy.

    docs/reference/matrix.md: "Where the ploidy of no sample of a batch is known, its samples stay
    unlisted and AF is undefined." The header gives chrX no length, so the 49 males of one batch
    have a diploid and a haploid run, and an unknown ploidy between them. They are counted in
    N_MISSING there, and a singleton among 50 samples gets AF=0.5. The control puts the singleton
    inside the haploid run.
    """
    store = RecordStore(cluster, directory)
    header = STORE_HEADER.replace("ID=chrX,length=156040895", "ID=chrX")
    records = [f"chrX {3000400 if IS_CONTROL else 3000200} . A G . PASS . GT 0/1"]
    store.ingest_records("single", ["A0"], records, "--unlisted=reference", header=header)
    records = [
        "chrX 3000100 . A G . PASS . GT 0/1" + " 0/0" * 48,
        "chrX 3000300 . A G . PASS . GT 1" + " 0" * 48,
        "chrX 3000500 . A G . PASS . GT 1" + " 0" * 48,
    ]
    names = make_sample_names("M", 49)
    store.ingest_records("males", names, records, "--unlisted=reference", header=header)
    violations = [
        "POS={POS} has AN={AN} AF={AF} N_MISSING={N_MISSING} N_UNLISTED={N_UNLISTED}, "
        "expected AF=. and N_UNLISTED=49".format(**row)
        for row in store.read_rows("count")
        if row["AN"] == "2" and (row["AF"], row["N_UNLISTED"]) != (".", "49")
    ]
    assert not violations
