"""After a withdrawal, `open_dataset` fails on another batch's triploid PL (API4, WDR2).

Until the erasure, the opening reads PL to find its width, but not the GT that gives its ploidy.
`read` succeeds. The control withdraws no sample.
"""

from common import define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    keys = [define_key("FORMAT", "PL", "G", "Integer")]
    batches = {
        "diploid": (["withdrawn", "kept"], "chr1 100 . A C . . . GT:PL 0/1:9,0,9 0/0:0,9,9"),
        "triploid": (["trisomy"], "chr1 200 . A C,G . . . GT:PL 0/1/2:9,8,7,6,5,0,1,2,3,4"),
    }
    for name, (samples, record) in batches.items():
        path = write_vcf(directory / f"{name}.vcf", samples, [record], keys)
        cluster.ingest_batch(name, "--unlisted=missing", path)
    cluster.run_command("admin", "pause-maintenance")
    if not is_control:
        cluster.run_command("withdraw", "--yes", "withdrawn")
    client = fidelis.connect(cluster.config_path, thread_count=2)
    expected = client.read(split_alleles=True)["call_PL"]
    try:
        values = client.open_dataset(split_alleles=True).call_PL.compute(scheduler="synchronous")
    except fidelis.FidelisError as error:
        return True, f"read() has shape={expected.shape}, but the dataset raises {error!r}"
    return values.values.tolist() != expected.tolist(), f"the dataset has shape={values.shape}"


run_reproducer(check_promise)
