"""The erasure changes the GT of an open dataset and of `view --fields GT` (API4, WDR7).

A row with DS and without GT is at least diploid. Only the withdrawn sample has a DS there, so the
erasure removes that key from the record. In the control, a remaining sample has a DS too.
"""

from common import define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    keys = [define_key("FORMAT", "DS", "A", "Float"), define_key("FORMAT", "DP", 1, "Integer")]
    dosage = "0.5" if is_control else "."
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
    return pending != erased, f"the cells of view and of one dataset are {pending=}, {erased=}"


run_reproducer(check_promise)
