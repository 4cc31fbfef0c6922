"""The oracle for the rows of one batch after a withdrawal."""

from collections.abc import Collection, Sequence

from harness.cluster import Cluster


def get_site(record: str) -> tuple[str, ...]:
    return tuple(record.split("\t", 5)[:5])


def omit_private_records(
    records: Sequence[str], whole_records: Sequence[str], withdrawn_names: Collection[str]
) -> list[str]:
    """Removes from `records` the sites that only the withdrawn samples carry in `whole_records`.

    `whole_records` are the #CHROM line and the records of all samples, with GT first.
    """
    names = whole_records[0].split("\t")[9:]
    private_sites = set()
    for record in whole_records[1:]:
        calls = (cell.partition(":")[0] for cell in record.split("\t")[9:])
        carriers = {name for name, call in zip(names, calls, strict=True) if call.strip("0./|")}
        if carriers and carriers.issubset(withdrawn_names):
            private_sites.add(get_site(record))
    return [record for record in records if get_site(record) not in private_sites]


def predict_records(
    cluster: Cluster, withdrawn_names: Collection[str], *options: object
) -> list[str]:
    """Returns view_records() of a store of one batch, without the rows that a withdrawal hides."""
    whole_records = cluster.view_records("--fields=GT")
    return omit_private_records(cluster.view_records(*options), whole_records, withdrawn_names)
