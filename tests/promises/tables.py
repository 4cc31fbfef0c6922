"""The form in which answers are compared, and the parsers that produce it."""

import math
from dataclasses import dataclass, field

from promises.queries import SAMPLE_SUMS, Query

TALLY_KEYS = ("AC", "AN", "AF", "N_UNLISTED")
SITE_COLUMNS = ("ID", "QUAL", "FILTER", "INFO", *TALLY_KEYS)
COUNT_COLUMNS = (
    *("AC", "AN", "AF", "N_HET", "N_HOM", "N_HEMI", "N_NONCARRIER", "N_MISSING", "N_UNLISTED"),
    *("END", "CARRIERS", "N_DERIVED", "N_ASSUMED"),
)
SUM_COLUMNS = {
    "score": ("ALLELE_CT", "SCORE_SUM"),
    "count --per-sample": (
        *("N_CALLED", "N_MISSING", "N_HET", "N_HOM", "N_HEMI", "N_SINGLETON"),
        *("N_TRANSITION", "N_TRANSVERSION", "N_INDEL", "MEAN_DP"),
    ),
}
# Replaces an AF that agrees with the row's AC and AN, so that rounding does not matter.
CONSISTENT_AF = "AC/AN"


@dataclass
class Table:
    columns: list[str]
    # Each row's identity, and its value in each column.
    rows: list[tuple[str, list[str]]] = field(default_factory=list)


def abbreviate_frequency(values: dict[str, str]) -> None:
    try:
        pairs = zip(values["AC"].split(","), values["AF"].split(","), strict=True)
        allele_number = int(values["AN"])
        if all(math.isclose(int(ac) / allele_number, float(af), rel_tol=1e-5) for ac, af in pairs):
            values["AF"] = CONSISTENT_AF
    except (KeyError, ValueError, ZeroDivisionError):
        return


def format_site_columns(leading_columns: list[str], info: list[str]) -> list[str]:
    """The order of different INFO keys is not compared, but that of a repeated key's values is."""
    tallies = {key: value for key, _, value in (entry.partition("=") for entry in info)}
    tallies = {key: value for key, value in tallies.items() if value.strip(".,")}
    abbreviate_frequency(tallies)
    others = [entry for entry in info if entry.partition("=")[0] not in (*TALLY_KEYS, ".")]
    others.sort(key=lambda entry: entry.partition("=")[0])
    return [*leading_columns, ";".join(others), *(tallies.get(key, ".") for key in TALLY_KEYS)]


def format_cell(fields: dict[str, str], names: list[str]) -> str:
    """A vector of missing values equals a missing vector, as it does in the Python arrays."""
    values = [fields.get(name, ".") for name in names]
    return ":".join([value if value.strip(".,") else "." for value in values])


def format_pgen_call(genotype: str) -> str:
    """Keeps what docs/reference/output.md says that a PGEN keeps."""
    alleles = genotype.replace("|", "/").split("/")
    if "." in alleles:
        return "./."
    is_phased = "|" in genotype and alleles[0] != alleles[-1]
    return genotype if is_phased else "/".join(sorted([alleles[0], alleles[-1]]))


def has_site_columns(query: Query) -> bool:
    return query.output != "pgen"


def parse_vcf(query: Query, header: list[str], rows: list[list[str]]) -> Table:
    table = Table([*SITE_COLUMNS * has_site_columns(query), *header[9:]])
    names = query.list_fields()
    for row in rows:
        keys = row[8].split(":")
        if query.output == "pgen":
            cells = [format_pgen_call(cell) for cell in row[9:]]
        else:
            converted = {
                cell: format_cell(dict(zip(keys, cell.split(":"), strict=False)), names)
                for cell in set(row[9:])
            }
            cells = [converted[cell] for cell in row[9:]]
        if has_site_columns(query):
            cells[:0] = format_site_columns([row[2], row[5], row[6]], row[7].split(";"))
        table.rows.append((" ".join([*row[:2], *row[3:5]]), cells))
    return table


def parse_answer(query: Query, outputs: list[str]) -> Table:
    """Joins the outputs of all shards. Raises ValueError or LookupError for malformed text."""
    lines = [line for text in outputs for line in text.splitlines()]
    rows = [line.split("\t") for line in lines if not line.startswith("#")]
    if query.command == "batches":
        return Table(["samples", "sites", "withdrawn"], [(row[0], row[1:4]) for row in rows])
    if query.command in ("samples", "freeze list", "admin list-damage"):
        return Table([], [(row[0], []) for row in rows])
    if query.command in SAMPLE_SUMS:
        return Table(lines[0].split("\t")[1:], [(row[0], row[1:]) for row in rows])
    [header_line] = {line for line in lines if line.startswith("#CHROM")}
    header = header_line.split("\t")
    if query.command == "view":
        return parse_vcf(query, header, rows)
    is_count = query.command == "count"
    table = Table(list(COUNT_COLUMNS) if is_count else query.list_fields())
    for row in rows:
        values = dict(zip(header, row, strict=True))
        abbreviate_frequency(values)
        identity = " ".join(row[: 4 if is_count else 5])
        table.rows.append((identity, [values.get(name, ".") for name in table.columns]))
    return table
