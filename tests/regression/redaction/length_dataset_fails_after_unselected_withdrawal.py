"""A dataset fails after an unselected withdrawal if its batch's header defines FORMAT/LEN.

API5, and docs/python.md: "Other withdrawals change nothing". No record has LEN here, so no span
can change. The control's header lacks the definition.
"""

from common import define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    keys = [] if is_control else [define_key("FORMAT", "LEN", 1, "Integer")]
    records = ["chr1 500 . A C . . . GT 0/0 0/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["withdrawn", "kept"], records, keys))
    client = fidelis.connect(cluster.config_path)
    dataset = client.open_dataset(samples=["kept"], fields=["GT"], info=False, split_alleles=True)
    cluster.run_command("withdraw", "--yes", "withdrawn")
    try:
        return False, f"call_genotype={dataset['call_genotype'].values.tolist()}"
    except fidelis.ConflictError as error:
        return True, f"the dataset raises {error!r}"


run_reproducer(check_promise)
