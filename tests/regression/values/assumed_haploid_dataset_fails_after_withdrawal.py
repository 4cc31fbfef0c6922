"""A chrX dataset of males fails after an unselected withdrawal that changes none of its values.

API5: an assumed cell has its sample's ploidy, not that of its row. The control's batches have the
same site, so no cell is assumed.
"""

from common import TriggerError, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    for name, position in (("a", 100), ("b", 100 if is_control else 200)):
        samples = [f"{name}-male", f"{name}-female", f"{name}-other"]
        records = [f"chrX {position} . A G . . . GT 1 0/1 0/0"]
        path = write_vcf(directory / "a.vcf", samples, records, contig_names=["chrX"])
        cluster.ingest_batch(name, "--unlisted=reference", path)
    client = fidelis.connect(cluster.config_path)
    dataset = client.open_dataset(samples="a-male,b-male")
    expected = dataset.compute()
    client.withdraw("a-other", confirm=True)
    if not client.open_dataset(samples="a-male,b-male").compute().identical(expected):
        raise TriggerError("the withdrawal has changed the values")
    try:
        return not dataset.compute().identical(expected), "the dataset was computed"
    except fidelis.ConflictError as error:
        return True, f"a new dataset is identical, but the open one raises {error!r}"


run_reproducer(check_promise)
