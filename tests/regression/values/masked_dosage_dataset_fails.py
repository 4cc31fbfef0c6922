"""With `min_dp`, a dataset of a batch without GT raises ConflictError where read() succeeds (API4).

The control has no mask.
"""

from common import GENOTYPE_LINE, define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    keys = [define_key("FORMAT", "DS", "A", "Float"), define_key("FORMAT", "DP", 1, "Integer")]
    path = write_vcf(directory / "a.vcf", ["S"], ["chr1 100 . A G . . . DS:DP 1:30"], keys)
    path.write_text(path.read_text().replace(GENOTYPE_LINE + "\n", ""))
    cluster.ingest_batch("a", path)
    client = fidelis.connect(cluster.config_path)
    options = {} if is_control else {"min_dp": 10}
    try:
        expected = client.read(**options)["call_DS"].tolist()
    except fidelis.InvalidArgumentError as error:
        return False, f"read() refuses the mask: {error}"
    try:
        actual = client.open_dataset(**options)["call_DS"].values.tolist()
    except fidelis.ConflictError as error:
        return True, f"read() succeeds, but the dataset raises {error!r}"
    return actual != expected, f"call_DS={actual}, expected {expected}"


run_reproducer(check_promise)
