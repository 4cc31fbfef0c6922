"""An open dataset's AF and N_UNLISTED change after an unselected sample is withdrawn (API4, API5).

That sample is the only one of its batch with a known ploidy on chrY. The control has a second one.
"""

from common import run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    for batch, position in (("a", 100), ("b", 200)):
        names = [f"{batch}_male", f"{batch}_female", f"{batch}_other"]
        records = [f"chrY {position} . A G . . . GT 1 . {0 if is_control else '.'}"]
        path = write_vcf(directory / f"{batch}.vcf", names, records, contig_names=["chrY"])
        cluster.ingest_batch(batch, "--unlisted=reference", path)
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        dataset = client.open_dataset(samples=["a_male", "b_female"])

        def format_values():
            return str([dataset[f"variant_{key}"].values.tolist() for key in ("AF", "N_UNLISTED")])

        expected = format_values()
        client.withdraw(["b_male"], confirm=True)
        try:
            values = format_values()
        except fidelis.ConflictError as error:
            return False, repr(error)
    return values != expected, f"AF and N_UNLISTED are {values}, and were {expected}"


run_reproducer(check_promise)
