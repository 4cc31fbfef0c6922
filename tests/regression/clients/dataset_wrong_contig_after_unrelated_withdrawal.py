"""API4: open_dataset() equals read().to_xarray(), with one snapshot in all workers.

A dataset selects only batch "study". Batch "pilot", which it does not select, has the header that
set the store's contig order. After `withdraw --batch pilot`, the dataset's chunks number and order
the contigs anew while `contig_id` stays, so rows get another chromosome without any error.
The control withdraws nothing.
"""

from common import run_reproducer, write_vcf

import fidelis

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


def check_promise(cluster, directory, is_control):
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
    if not is_control:
        cluster.run_command("withdraw", "--batch", "pilot", "--yes")
    try:
        rows = list_rows(dataset)
    except fidelis.ConflictError as error:
        return False, f"the dataset refused: {error}"
    return rows != STUDY_ROWS, f"the dataset has rows={rows}, expected {STUDY_ROWS}"


if __name__ == "__main__":
    run_reproducer(check_promise)
