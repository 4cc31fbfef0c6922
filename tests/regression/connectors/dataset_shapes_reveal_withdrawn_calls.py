"""After a complete erasure, the shapes of `open_dataset` give a withdrawn sample's genotypes.

The width of call_LAD at one position is that sample's number of local alleles, and the ploidy
dimension is its ploidy. The control takes the shapes from `read`.
"""

from common import define_key, run_reproducer, write_vcf

import fidelis

# The withdrawn sample's cells, by their number of LAD values.
CELLS = {1: "0/0:.:9", 2: "0/1:1:4,5", 3: "1/2:1,2:0,4,5"}
WITHDRAWN_WIDTHS = [2, 1, 3, 1, 1, 2, 3, 2]


def check_promise(cluster, directory, is_control):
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
        run_query = client.read if is_control else client.open_dataset
        widths = [
            run_query(f"chr1:{100 + row}")["call_LAD"].shape[2]
            for row in range(len(WITHDRAWN_WIDTHS))
        ]
        ploidy = run_query("chr2")["call_genotype"].shape[2]
    summary = f"LAD widths {widths} and ploidy {ploidy}; withdrawn: {WITHDRAWN_WIDTHS} and 3"
    return len(set(widths)) > 1 or ploidy != 2, summary


run_reproducer(check_promise)
