"""A dataset survives the withdrawal of samples that it does not select."""

import pytest

import fidelis
from harness import Cluster
from harness.errors import TriggerError
from harness.literal_batches import write_literal_batch
from harness.modes import IS_CONTROL
from harness.vcf_text import define_key, write_vcf

pytestmark = pytest.mark.timeout(900)


def test_unrelated_withdrawal_fails_no_chunk(directory, cluster):
    """Regression test for D5. Only the withdrawal of a selected sample or batch ends a lazy
    dataset.

    1. A dataset of named samples fails in every chunk after the withdrawal of a batch that has none
       of them, because it pins the names of all batches.
    2. After the withdrawal of an unselected sample of its own batch, computing it raises
       InvalidArgumentError ("unknown INFO key"), neither succeeding nor raising ConflictError.

    The control withdraws nothing.
    """
    for name in ("a", "b"):
        records = ["chr1 100 . A G . . DP=5 GT 0/1 1/1"]
        keys = [define_key("INFO", "DP", 1, "Integer")]
        path = write_vcf(directory / f"{name}.vcf", [f"{name}1", f"{name}2"], records, keys)
        cluster.ingest_batch(name, path)
    client = fidelis.connect(cluster.config_path, thread_count=2)
    failures = []
    for arguments, allowed_errors in ((["--batch", "b"], ()), (["a2"], fidelis.ConflictError)):
        dataset = client.open_dataset(samples=["a1"])
        if not IS_CONTROL:
            cluster.run_command("withdraw", *arguments, "--yes")
        try:
            assert dataset.compute()["call_genotype"].values.tolist() == [[[0, 1]]]
        except allowed_errors:
            pass
        except fidelis.FidelisError as error:
            failures.append(f"after `withdraw {' '.join(arguments)}`: {error!r}")
    assert not failures, f"the dataset of sample a1: {'; '.join(failures) or 'no error'}"


STUDY_ROWS = [("chr1", 100, 1), ("chr1", 200, 2), ("chr2", 300, 0), ("chr2", 400, 1)]


def list_rows(dataset):
    """Returns the contig, the position and the first sample's ALT allele count of each row."""
    contig_names = dataset["contig_id"].values[dataset["variant_contig"].values]
    counts = dataset["call_genotype"].values[:, 0].sum(axis=1)
    return list(
        zip(
            contig_names, dataset["variant_position"].values.tolist(), counts.tolist(), strict=False
        )
    )


def test_contig_indexes_are_stable(directory, cluster):
    """Regression test for W8. open_dataset() equals read().to_xarray(), with one snapshot in all
    workers.

    A dataset selects only batch "study". Batch "pilot", which it does not select, has the header
    that set the store's contig order. After `withdraw --batch pilot`, the dataset's chunks number
    and order the contigs anew while `contig_id` stays, so rows get another chromosome without any
    error. The control withdraws nothing.
    """
    # UCSC's hg19 dictionary starts with chrM, and most other dictionaries end with it.
    pilot_path = write_vcf(
        directory / "pilot.vcf",
        ["P1"],
        ["chr1 100 . A G . . . GT 0/1"],
        contig_names=["chrM", "chr1", "chr2"],
    )
    study_path = write_vcf(
        directory / "study.vcf",
        ["S1"],
        [f"{c} {p} . A G . . . GT {('0/0', '0/1', '1/1')[n]}" for c, p, n in STUDY_ROWS],
        contig_names=["chr1", "chr2", "chrM"],
    )
    cluster.ingest_batch("pilot", pilot_path)
    cluster.ingest_batch("study", study_path)
    dataset = fidelis.connect(cluster.config_path, thread_count=2).open_dataset(batches=["study"])
    assert list_rows(dataset) == STUDY_ROWS, list_rows(dataset)
    if not IS_CONTROL:
        cluster.run_command("withdraw", "--batch", "pilot", "--yes")
    try:
        rows = list_rows(dataset)
    except fidelis.ConflictError:
        return
    assert rows == STUDY_ROWS, f"the dataset has rows={rows}, expected {STUDY_ROWS}"


def test_kept_renamed_key_is_readable(directory):
    """Regression test for D4. A withdrawal fails the array of an INFO key that it keeps, if that
    array is renamed.

    Its chunks read all INFO keys, the hidden ones included. The control's key needs no other name.
    """
    key, name = ("size", "variant_size") if IS_CONTROL else ("length", "variant_INFO_length")
    keys = [f"INFO {key} 1 Integer", "INFO DP 1 Integer", "FORMAT GT 1 String"]
    with (
        Cluster(directory / "cluster") as cluster,
        fidelis.connect(cluster.config_path, thread_count=2) as client,
    ):
        records = [f"10 A G . {key}=3;DP=9 GT 0/1 0/1"]
        client.ingest("week1", write_literal_batch(directory / "in.vcf", ["a", "b"], records, keys))
        dataset = client.open_dataset(samples="a")
        cluster.run_command("withdraw", "--yes", "b", "--keep-info", key)
        try:
            actual = dataset[name].values.tolist()
        except fidelis.ConflictError as error:
            pytest.fail(repr(error))
    assert actual == [3], f"{name}={actual}"


def test_frequency_is_stable(directory, cluster):
    """Regression test for W69. An open dataset's AF and N_UNLISTED change after an unselected
    sample is withdrawn.

    That sample is the only one of its batch with a known ploidy on chrY. The control has a second
    one.
    """
    for batch, position in (("a", 100), ("b", 200)):
        names = [f"{batch}_male", f"{batch}_female", f"{batch}_other"]
        records = [f"chrY {position} . A G . . . GT 1 . {0 if IS_CONTROL else '.'}"]
        path = write_vcf(directory / f"{batch}.vcf", names, records, contig_names=["chrY"])
        cluster.ingest_batch(batch, "--unlisted=reference", path)
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        dataset = client.open_dataset(samples=["a_male", "b_female"])

        def format_values():
            return str([dataset[f"variant_{key}"].values.tolist() for key in ("AF", "N_UNLISTED")])

        expected = format_values()
        client.withdraw(["b_male"], confirm=True)
        try:
            values = format_values()
        except fidelis.ConflictError:
            return
    assert values == expected, f"AF and N_UNLISTED are {values}, and were {expected}"


def test_erased_dosage_keeps_missing_ploidy(directory, cluster):
    """Regression test for W86. The erasure changes the GT of an open dataset and of `view --fields
    GT`.

    A row with DS and without GT is at least diploid. Only the withdrawn sample has a DS there, so
    the erasure removes that key from the record. In the control, a remaining sample has a DS too.
    """
    keys = [define_key("FORMAT", "DS", "A", "Float"), define_key("FORMAT", "DP", 1, "Integer")]
    dosage = "0.5" if IS_CONTROL else "."
    batches = {
        "imputed": (["withdrawn", "kept"], f"chrY 100 . A C . . . DP:DS 9:1 7:{dosage}"),
        "called": (["male"], "chrY 100 . A C . . . GT 1"),
    }
    for name, (samples, record) in batches.items():
        path = write_vcf(directory / f"{name}.vcf", samples, [record], keys, ["chrY"])
        cluster.ingest_batch(name, path)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    dataset = fidelis.connect(cluster.config_path, thread_count=2).open_dataset(fields=["GT"])

    def read_genotypes():
        cells = cluster.view_records("--fields", "GT")[1].split("\t")[9:]
        return cells, dataset.call_genotype.compute(scheduler="synchronous").values.tolist()

    pending = read_genotypes()
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    erased = read_genotypes()
    assert pending == erased, f"the cells of view and of one dataset are {pending=}, {erased=}"


def test_haploid_dataset_is_readable(directory, cluster):
    """Regression test for D21. A chrX dataset of males fails after a withdrawal that changes no
    row's ploidy.

    The withdrawn sample is haploid and not selected, and both batches list every row.
    """
    for batch in "ab":
        names = [f"{batch}_male", f"{batch}_female", f"{batch}_other_male"]
        records = ["chrX 5000000 . A G . . . GT 1 0/1 0"]
        path = write_vcf(directory / f"{batch}.vcf", names, records, contig_names=["chrX"])
        cluster.ingest_batch(batch, path)
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        samples = ["a_female" if IS_CONTROL else "a_male", "b_male"]
        genotypes = client.open_dataset(samples=samples, info=False)["call_genotype"]
        expected = genotypes.values.tolist()
        client.withdraw(["a_other_male"], confirm=True)
        try:
            values = genotypes.values.tolist()
        except fidelis.ConflictError as error:
            pytest.fail(f"the dataset raises {error!r}")
    assert values == expected, f"call_genotype={values}, expected {expected}"


def test_assumed_haploid_dataset_is_readable(directory, cluster):
    """Regression test for D29. A chrX dataset of males fails after an unselected withdrawal that
    changes none of its values.

    An assumed cell has its sample's ploidy, not that of its row. The control's batches have the
    same site, so no cell is assumed.
    """
    for name, position in (("a", 100), ("b", 100 if IS_CONTROL else 200)):
        samples = [f"{name}-male", f"{name}-female", f"{name}-other"]
        records = [f"chrX {position} . A G . . . GT 1 0/1 0/0"]
        path = write_vcf(directory / "a.vcf", samples, records, contig_names=["chrX"])
        cluster.ingest_batch(name, "--unlisted=reference", path)
    client = fidelis.connect(cluster.config_path)
    dataset = client.open_dataset(samples="a-male,b-male")
    expected = dataset.compute()
    client.withdraw("a-other", confirm=True)
    if not client.open_dataset(samples="a-male,b-male").compute().identical(expected):
        raise TriggerError("the withdrawal has changed the values")
    try:
        assert dataset.compute().identical(expected), "the dataset was computed"
        return
    except fidelis.ConflictError as error:
        pytest.fail(f"a new dataset is identical, but the open one raises {error!r}")


def test_padding_is_stable(directory, cluster):
    """Regression test for W83. A dataset's missing vector changes from [-1, -2] to [-1, -1] after
    an unselected withdrawal.

    docs/reference/python.md: "Other withdrawals change nothing". The record loses the key that only
    the withdrawn sample had. In the control, a remaining sample has it too.
    """
    records = [f"chr1 100 . A C . . . GT:AD 0/1:3,4 0/0:. 0/1:{'5,6' if IS_CONTROL else '.'}"]
    keys = [define_key("FORMAT", "AD", "R", "Integer")]
    path = write_vcf(directory / "a.vcf", ["withdrawn", "kept", "other"], records, keys)
    cluster.ingest_batch("a", path)
    dataset = fidelis.connect(cluster.config_path).open_dataset(samples=["kept"])
    values = [dataset["call_AD"].values.tolist()]
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    values.append(dataset["call_AD"].values.tolist())
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    values.append(dataset["call_AD"].values.tolist())
    assert values == values[:1] * 3, f"call_AD at the opening, withdrawal and erasure: {values}"


def test_length_dataset_is_readable(directory, cluster):
    """Regression test for D34. A dataset fails after an unselected withdrawal if its batch's header
    defines FORMAT/LEN.

    docs/reference/python.md: "Other withdrawals change nothing". No record has LEN here, so no span
    can change. The control's header lacks the definition.
    """
    keys = [] if IS_CONTROL else [define_key("FORMAT", "LEN", 1, "Integer")]
    records = ["chr1 500 . A C . . . GT 0/0 0/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["withdrawn", "kept"], records, keys))
    client = fidelis.connect(cluster.config_path)
    dataset = client.open_dataset(samples=["kept"], fields=["GT"], info=False, split_alleles=True)
    cluster.run_command("withdraw", "--yes", "withdrawn")
    assert dataset["call_genotype"].values.tolist() == [[[0, 1]]]
