"""The DP and GQ that rule 3 derives from a monomorphic locus are lost in a query without GT.

API4, ANS6, ANS11: `call_DP` and `call_GQ` of open_dataset() differ from those of read(), and
`--fields DP` from `--fields GT,DP`. The control's record is an ordinary block.
"""

from common import define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    key_name = "NS" if is_control else "PERIOD"
    keys = [define_key("INFO", name, 1, "Integer") for name in ("END", key_name)]
    keys += [define_key("FORMAT", name, 1, "Integer") for name in ("DP", "GQ")]
    for name, record in (
        ("a", "chr1 205 . C T . PASS . GT:DP:GQ 0/1:20:50"),
        ("b", f"chr1 200 . C . . PASS END=220;{key_name}=3 GT:DP:GQ 0/0:30:60"),
    ):
        path = write_vcf(directory / f"{name}.vcf", [name], [record], keys)
        cluster.ingest_batch(name, "--unlisted=missing", path)
    client = fidelis.connect(cluster.config_path)
    arrays, dataset = client.read("chr1:205"), client.open_dataset("chr1:205")
    expected = [int(arrays[name][-1, 1]) for name in ("call_DP", "call_GQ")]
    actual = [int(dataset[name].values[-1, 1]) for name in ("call_DP", "call_GQ")]
    cells = [
        cluster.view_records(f"--fields={fields}")[-1].split("\t")[10] for fields in ("GT,DP", "DP")
    ]
    return actual != expected or cells != ["0/0:30", "30"], (
        f"DP and GQ are {expected} in read() and {actual} in the dataset; "
        f"--fields GT,DP and DP give {cells}"
    )


run_reproducer(check_promise)
