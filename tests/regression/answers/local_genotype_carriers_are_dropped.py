"""ANS15, ANS19, ING11: `count` and `calls` silently omit carriers whose call is in LGT.

docs/matrix.md: "A batch with LGT instead of GT is counted by LGT". That fails if the header also
defines GT, although no record has it, and for an LGT with a phase prefix of VCF 4.4. The control
has neither.
"""

from common import HEADER, run_reproducer

GENOTYPE_LINE = '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">\n'
LOCAL_HEADER = HEADER.replace("VCFv4.2", "VCFv4.5").replace("ID=GT,", "ID=LGT,")
LOCAL_HEADER += '##FORMAT=<ID=LAA,Number=.,Type=Integer,Description="Local alleles">\n'


def find_violations(store, is_control):
    record = "chr1 100 . A G,T . PASS . LGT:LAA "
    header = LOCAL_HEADER if is_control else LOCAL_HEADER + GENOTYPE_LINE
    store.ingest_records("defines-gt", ["UNUSED_GT_LINE"], [record + "0/1:2"], header=header)
    call = "0|1:2" if is_control else "|0|1:2"
    store.ingest_records("prefix", ["PHASE_PREFIX"], [record + call], header=LOCAL_HEADER)
    carriers = [row["SAMPLE"] for row in store.read_rows("calls", "--fields", "GT")]
    row = store.read_rows("count")[1]
    if carriers == ["UNUSED_GT_LINE", "PHASE_PREFIX"] and row["AC"] == "2":
        return []
    return [f"A>T has AC={row['AC']} and carriers={carriers}, expected both samples"]


run_reproducer(find_violations)
