"""The reference model of `score` and of `count --per-sample`."""

from collections import Counter
from collections.abc import Iterable, Iterator

from promises.batches import split_call
from promises.cells import Cell
from promises.queries import Query
from promises.rows import MatrixRow, format_row_allele
from promises.tables import SUM_COLUMNS, Table

Rows = Iterable[tuple[MatrixRow, dict[str, Cell]]]


def list_score_values(query: Query, samples: list[str], rows: Rows) -> Iterator[list[float]]:
    """promises.inputs has haploid calls on chrY, and diploid ones elsewhere."""
    weights = {
        allele: (effect, weight) for allele, effect, weight in map(str.split, query.variants)
    }
    allele_counts, sums = dict.fromkeys(samples, 0), dict.fromkeys(samples, 0)
    for row, cells in rows:
        effect_allele, weight = weights[format_row_allele(row)]
        for name, (_, fields) in cells.items():
            if "." not in (call := split_call(fields["GT"])):
                allele_counts[name] += len(call)
                copy_count = call.count("0" if effect_allele == row.ref else "1")
                sums[name] += copy_count * round(float(weight) * 1000)
    return ([allele_counts[name], sums[name] / 1000] for name in samples)


def classify_allele(row: MatrixRow) -> str:
    if len(row.ref) != len(row.alts[0]):
        return "N_INDEL"
    is_transition = {row.ref, row.alts[0]} in ({"A", "G"}, {"C", "T"})
    return "N_TRANSITION" if is_transition else "N_TRANSVERSION"


def list_count_values(samples: list[str], rows: Rows) -> Iterator[list[float | None]]:
    counts = {name: Counter[str]() for name in samples}
    for row, cells in rows:
        carriers = []
        for name, (origin, fields) in cells.items():
            call = "".join(sorted(split_call(fields["GT"])))
            counts[name]["N_MISSING" if "." in call else "N_CALLED"] += 1
            counts[name][{"01": "N_HET", "11": "N_HOM", "1": "N_HEMI"}.get(call, "")] += 1
            if call in ("01", "11"):
                carriers.append(name)
                counts[name][classify_allele(row)] += 1
            if origin == "stored" and fields.get("DP", ".") != ".":
                counts[name].update(depth_sum=int(fields["DP"]), depth_count=1)
        if len(carriers) == 1:
            counts[carriers[0]]["N_SINGLETON"] += 1
    for values in counts.values():
        mean = values["depth_sum"] / values["depth_count"] if values["depth_count"] else None
        yield [*(values[column] for column in SUM_COLUMNS["count --per-sample"][:-1]), mean]


def compute_sample_sums(query: Query, samples: list[str], rows: Rows) -> Table:
    is_score = query.command == "score"
    values = (
        list_score_values(query, samples, rows) if is_score else list_count_values(samples, rows)
    )
    texts = (["." if value is None else str(value) for value in row] for row in values)
    return Table(list(SUM_COLUMNS[query.command]), list(zip(samples, texts, strict=True)))
