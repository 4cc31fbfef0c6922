"""ANS10, ANS16: the split row of a <CNV:TR> has its own RUS and RUC.

VCF 4.4 needs RN only if a <CNV:TR> has several repeat sequences. Without RN, a <DEL> before two
repeats shifts their values: the carrier of 10 units is in the row of 40 units, and is counted with
another batch's carrier of 40. With --control the record has RN.
"""

from common import IS_CONTROL, run_reproducer

from harness import Cluster
from harness.literal_batches import COMMON_KEYS, LiteralBatches

KEYS = [*COMMON_KEYS, "INFO RN A Integer", "INFO RUS . String", "INFO RUC . Float"]


def check_promise(directory):
    info = "SVLEN=30,30,30;RUS=CAG,CAG;RUC=10,40" + ";RN=0,1,1" * IS_CONTROL
    with Cluster(directory / "cluster") as cluster:
        batches = LiteralBatches(cluster, directory)
        batches.add_batch([f"100 A <DEL>,<CNV:TR>,<CNV:TR> . {info} GT 2/2 0/3"], keys=KEYS)
        batches.add_batch(["100 A <CNV:TR> . SVLEN=30;RUS=CAG;RUC=40 GT 0/1"], keys=KEYS)
        rows, _ = batches.run_query("view", "--split-alleles")
    actual = [row[9:] for row in rows if "RUC=40" in row[7]]
    expected = [["0/0", "0/1", "0/1"]]
    return [] if actual == expected else [f"the row of RUC=40 has {actual}, {expected=}"]


run_reproducer(check_promise)
