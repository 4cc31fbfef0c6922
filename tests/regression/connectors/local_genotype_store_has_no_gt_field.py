"""Where every batch has LGT instead of GT, PGEN, Dask and the documented examples fail.

Split rows have a GT, but no query may name it. The control adds an unselected batch with GT.
"""

from common import GENOTYPE_LINE, TriggerError, define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    header_lines = [
        define_key("FORMAT", "LGT", 1, "String"),
        define_key("FORMAT", "LAA", ".", "Integer"),
    ]
    records = ["chr1 100 . A G . . . LGT:LAA 0/1:1 1/1:1"]
    path = write_vcf(directory / "a.vcf", ["a1", "a2"], records, header_lines)
    path.write_text(path.read_text().replace(GENOTYPE_LINE + "\n", ""))
    cluster.ingest_batch("a", path)
    if is_control:
        records = ["chr2 100 . A G . . . GT 0/1"]
        cluster.ingest_batch("b", write_vcf(directory / "b.vcf", ["b1"], records))
    errors = {}
    for name, arguments in {
        "--fields GT": ["--fields=GT"],
        "PGEN": ["-o", directory / "a.pgen"],
        "-G --max-af": ["-G", "--max-af=1"],
    }.items():
        command = ["view", "--batch=a", "--split-alleles", *arguments]
        result = cluster.run_command(*command, check=False)
        if result.returncode != 0:
            errors[name] = result.stderr.strip()
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        options = {"batches": "a", "split_alleles": True}
        if client.read(**options)["call_genotype"].tolist() != [[[0, 1], [1, 1]]]:
            raise TriggerError("read() does not derive GT from LGT")
        try:
            client.open_dataset(**options)["call_genotype"].compute()
        except fidelis.FidelisError as error:
            errors["open_dataset"] = str(error)
    return bool(errors), f"errors: {errors}"


run_reproducer(check_promise)
