"""Describes a read, and draws random ones."""

import random
from dataclasses import dataclass, field, replace

from promises.batches import Region
from promises.inputs import CONTIG_LENGTHS, FIELD_NAMES

LISTINGS = ("samples", "batches", "freeze list", "admin list-damage")
# The allele and the ID of a variant that is in no batch.
UNKNOWN_VARIANT = ("chr1:149990:A:C", "rs149990")
# These commands return one row per sample.
SAMPLE_SUMS = ("score", "count --per-sample")


def list_entry_regions(entry: str) -> list[Region]:
    """promises.inputs names a record rsPOS on every contig."""
    name = entry.split()[0]
    if name.startswith("rs"):
        return [Region(contig, int(name[2:]), int(name[2:])) for contig in CONTIG_LENGTHS]
    contig, position, *_ = name.split(":")
    return [Region(contig, int(position), int(position))]


@dataclass(frozen=True)
class Query:
    command: str  # view, count, calls, or one of SAMPLE_SUMS or LISTINGS.
    output: str = "text"  # text, vcf.gz, bcf, pgen, or Python's read, scan or arrow.
    regions: list[str] = field(default_factory=list)
    samples: list[str] = field(default_factory=list)
    batches: list[str] = field(default_factory=list)
    freeze: str = ""
    fields: list[str] = field(default_factory=list)
    info_keys: list[str] | None = None
    form: str = "stored"  # stored, merge or split.
    unlisted: str = ""
    apply_filters: str = ""
    min_gq: int = 0
    min_dp: int = 0
    absent_mask_field: str = ""
    # The frequency filters by option name, such as {"max-af": "0.01:minor"}.
    bounds: dict[str, str] = field(default_factory=dict)
    # CHROM:POS:REF:ALT or IDs. For `score`, the lines of the weights file.
    variants: list[str] = field(default_factory=list)
    force_variants: bool = False
    all_sites: bool = False
    non_reference: bool = False
    shard_count: int = 0
    # These must not change the answer.
    tuning_options: list[str] = field(default_factory=list)

    def list_regions(self) -> list[Region]:
        if self.variants:
            return [region for entry in self.variants for region in list_entry_regions(entry)]
        if not self.regions:
            return [Region(contig, 1, length) for contig, length in CONTIG_LENGTHS.items()]
        parts = (text.replace("-", ":").split(":") for text in self.regions)
        return [Region(contig, int(start), int(end)) for contig, start, end in parts]

    def has_all_sites(self) -> bool:
        return self.all_sites or bool(self.variants)

    def list_fields(self) -> list[str]:
        return self.fields or list(FIELD_NAMES)

    def format_arguments(self) -> list[str]:
        values = {
            "regions": ",".join(self.regions),
            "samples": ",".join(self.samples),
            "batch": ",".join(self.batches),
            "freeze": self.freeze,
            "fields": ",".join(self.fields),
            "unlisted": self.unlisted,
            "apply-filters": self.apply_filters,
            "min-gq": self.min_gq,
            "min-dp": self.min_dp,
            "absent-mask-field": self.absent_mask_field,
            "variants": ",".join(self.variants) * (self.command != "score"),
            **self.bounds,
        }
        arguments = [f"--{name}={value}" for name, value in values.items() if value]
        if self.command == "view" and self.form != "stored":
            arguments.append(f"--{self.form}-alleles")
        if self.info_keys is not None:
            arguments.append(
                f"--info={','.join(self.info_keys)}" if self.info_keys else "--no-info"
            )
        arguments += ["--force-variants"] * self.force_variants
        arguments += ["--all-sites"] * self.all_sites
        arguments += ["--half-call=missing"] * (self.output == "pgen")
        arguments += ["--non-reference"] * self.non_reference
        arguments += ["--carriers"] * (self.command == "count")
        return [*self.command.split(), *arguments, *self.tuning_options]


@dataclass
class KnownNames:
    """What a client has seen in listings. It may be out of date."""

    samples: list[str] = field(default_factory=list)
    batches: list[str] = field(default_factory=list)
    freezes: list[str] = field(default_factory=list)
    # The normalized CHROM:POS:REF:ALT and the ID of each allele of one listed batch.
    alleles: list[tuple[str, str]] = field(default_factory=list)


def draw_regions(generator: random.Random, contigs: list[str], max_length: int) -> list[str]:
    regions = []
    for contig in generator.choices(contigs, k=generator.choice([1, 1, 1, 2, 5])):
        start = generator.randint(1, CONTIG_LENGTHS[contig])
        length = generator.choice([0, 60, max_length // 5, max_length])
        regions.append(f"{contig}:{start}-{start + length}")
    return regions


def draw_selection(generator: random.Random, names: KnownNames, query: Query) -> Query:
    # plink2 changes the calls on chrY.
    contigs = ["chr1", "chr1", "chr2"] + ["chrY"] * (query.output != "pgen")
    kind = generator.choice(["region"] * 4 + ["genome"] * 2 + ["samples", "batches", "freeze"])
    if kind == "genome":
        samples = generator.sample(names.samples, generator.choice([1, 1, 2]))
        is_whole = query.output != "pgen"
        return replace(query, samples=samples, regions=[] if is_whole else ["chr2:1-40000"])
    query = replace(query, regions=draw_regions(generator, contigs, 2500))
    if kind == "samples":
        sample_count = generator.randint(1, min(40, len(names.samples)))
        return replace(query, samples=generator.sample(names.samples, sample_count))
    if kind == "batches":
        batches = sorted(set(generator.choices(names.batches, k=generator.randint(1, 3))))
        max_length = generator.choice([12_000, 100_000]) if len(batches) == 1 else 12_000
        return replace(query, batches=batches, regions=draw_regions(generator, contigs, max_length))
    if kind == "freeze" and names.freezes:
        has_shards = query.output == "text" and generator.random() < 0.7
        has_shards &= query.command not in SAMPLE_SUMS
        shard_count = generator.randint(2, 4) * has_shards
        return replace(query, freeze=generator.choice(names.freezes[-3:]), shard_count=shard_count)
    return query


def draw_variants(generator: random.Random, names: KnownNames, query: Query) -> Query:
    """Replaces the regions with a list of variants or weights, of which one may be in no batch."""
    # plink2 changes the calls on chrY, where an ID may match too.
    is_pgen = query.output == "pgen"
    alleles = [pair for pair in names.alleles if not (is_pgen and pair[0].startswith("chrY"))]
    start = generator.randrange(len(alleles))
    # Consecutive alleles include those of one record, and overlapping ones.
    chosen = alleles[start : start + generator.choice([1, 10, 60])]
    chosen += generator.sample(alleles, min(len(alleles), generator.choice([0, 3, 30])))
    chosen += [UNKNOWN_VARIANT] * (generator.random() < 0.15)
    id_share = generator.choice([0, 0, 0.5, 1]) * (query.command != "score" and not is_pgen)
    entries = dict.fromkeys(
        identifier if identifier != "." and generator.random() < id_share else allele
        for allele, identifier in chosen
    )
    variants = list(entries)
    if query.command == "score":
        variants = [
            f"{entry} {entry.split(':')[generator.choice([2, 3, 3])]} {weight / 1000}"
            for entry in entries
            for weight in [generator.randint(-2000, 2000)]
        ]
    is_forced = generator.random() < 0.6 or query.shard_count > 0
    return replace(query, regions=[], form="split", variants=variants, force_variants=is_forced)


def draw_bounds(generator: random.Random, query: Query) -> dict[str, str]:
    """No ratio of the inputs' counts equals one of the fractions."""
    values = {
        "min-ac": ["1", "3"],
        "max-ac": ["3", "8"],
        "max-missing-fraction": ["0.0511", "0.4567"],
    }
    # Most other queries have an undefined AF.
    has_frequencies = (query.form == "split" and query.unlisted) or generator.random() < 0.15
    if has_frequencies:
        values |= {"min-af": ["0.00234", "0.0123"], "max-af": ["0.0123", "0.0789"]}
    bounds = {}
    for name in generator.sample(list(values), generator.choice([1, 1, 2])):
        is_minor = has_frequencies and "missing" not in name and generator.random() < 0.25
        bounds[name] = generator.choice(values[name]) + ":minor" * is_minor
    return bounds


def draw_query(generator: random.Random, names: KnownNames, is_python: bool) -> Query:
    def draw_flag(probability: float) -> bool:
        return generator.random() < probability

    command = generator.choice(["view"] * 4 + ["count", "calls"] * 2 + list(SAMPLE_SUMS))
    outputs = {"view": ["text"] * 4 + ["vcf.gz", "bcf", "pgen"]}
    if is_python:
        outputs = {"view": ["read", "scan"], "count": ["arrow"], "calls": ["arrow"]}
        outputs |= {name: ["read"] for name in SAMPLE_SUMS}
    output = generator.choice(outputs.get(command, ["text"]))
    form = generator.choice(["stored", "stored", "merge", "split"])
    fields = generator.choice([[], [], ["GT"], ["GT", "DP"], ["GT", "AD", "PL"]])
    tuning_options = [f"--threads={generator.choice([1, 2, 4])}"] * (command == "view")
    if draw_flag(0.2):
        tuning_options.append("--memory-limit=32M")
    query = Query(
        command,
        output,
        fields=fields if command in ("view", "calls") and output != "pgen" else [],
        form=form if command == "view" else "split",
        unlisted=generator.choice(["", "", "missing", "reference"]),
        apply_filters="PASS,." if draw_flag(0.2) else "",
        min_gq=20 * draw_flag(0.15),
        min_dp=10 * draw_flag(0.15),
        non_reference=command in ("view", "count") and draw_flag(0.3),
        all_sites=command != "score" and draw_flag(0.15),
        tuning_options=tuning_options,
    )
    if command == "view" and draw_flag(0.3):
        keys = generator.sample(["AC", "AN", "DP", "CSQ", "NOTE", "DB"], generator.randint(0, 3))
        query = replace(query, info_keys=keys)
    if query.min_gq or query.min_dp:
        query = replace(query, absent_mask_field=generator.choice(["", "mask", "keep"]))
    query = draw_selection(generator, names, query)
    if command == "score" or draw_flag(0.15):
        query = draw_variants(generator, names, query)
    return replace(query, bounds=draw_bounds(generator, query)) if draw_flag(0.3) else query
