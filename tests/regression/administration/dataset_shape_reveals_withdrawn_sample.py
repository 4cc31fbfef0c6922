"""WDR7: the dimensions of `open_dataset()` depend on the cells of a withdrawn, erased sample.

Two batches differ only in the withdrawn sample: it is triploid on chr21 and has a longer vector in
one of them. With --control, that sample is left out of both inputs.
"""

from common import IS_CONTROL, require_condition, run_reproducer

import fidelis
from harness import Cluster

HEADER = """##fileformat=VCFv4.2
##contig=<ID=chr21>
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
##FORMAT=<ID=XV,Number=.,Type=Integer,Description="A vector">
#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t"""


def read_dimensions(cluster, path, withdrawn_cell):
    """Returns the dimension sizes of `read` and of `open_dataset` after the erasure."""
    cells = {"kept": "0/1:7"} | ({} if IS_CONTROL else {path.stem: withdrawn_cell})
    record = "\t".join(["chr21\t10\t.\tA\tG\t.\t.\t.\tGT:XV", *cells.values()])
    path.write_text(HEADER + "\t".join(cells) + f"\n{record}\n")
    cluster.ingest_batch("week", "--threads=2", path)
    if not IS_CONTROL:
        cluster.run_command("withdraw", "--yes", path.stem)
    cluster.wait_for_chunks(60)
    require_condition(cluster.get_status()["erasure"]["is_complete"], "the erasure is pending")
    with fidelis.connect(cluster.config_path) as client:
        dimensions = {
            "read": dict(client.read(fields=["GT", "XV"]).to_xarray().sizes),
            "open_dataset": dict(client.open_dataset(fields=["GT", "XV"]).compute().sizes),
        }
    cluster.run_command("withdraw", "--yes", "--batch", "week")
    return dimensions


def check_promise(directory):
    with Cluster(directory / "cluster") as cluster:
        diploid = read_dimensions(cluster, directory / "diploid.vcf", "0/1:1")
        triploid = read_dimensions(cluster, directory / "triploid.vcf", "0/1/1:1,2,3,4,5")
    return [
        f"{method} has {name}={size} or {triploid[method].get(name)}, by the withdrawn sample"
        for method, sizes in diploid.items()
        for name, size in sizes.items()
        if size != triploid[method].get(name)
    ]


run_reproducer(check_promise)
