"""Describes a read, and draws random ones."""

import random
from dataclasses import dataclass, field, replace

from promises.batches import Region
from promises.inputs import CONTIG_LENGTHS, FIELD_NAMES

LISTINGS = ("samples", "batches", "freeze list")


@dataclass(frozen=True)
class Query:
    command: str  # view, count, calls, or one of LISTINGS.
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
    max_af: float = 0
    non_reference: bool = False
    shard_count: int = 0
    # These must not change the answer.
    tuning_options: list[str] = field(default_factory=list)

    def list_regions(self) -> list[Region]:
        if not self.regions:
            return [Region(contig, 1, length) for contig, length in CONTIG_LENGTHS.items()]
        parts = (text.replace("-", ":").split(":") for text in self.regions)
        return [Region(contig, int(start), int(end)) for contig, start, end in parts]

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
            "max-af": self.max_af,
        }
        arguments = [f"--{name}={value}" for name, value in values.items() if value]
        if self.command == "view" and self.form != "stored":
            arguments.append(f"--{self.form}-alleles")
        if self.info_keys is not None:
            arguments.append(
                f"--info={','.join(self.info_keys)}" if self.info_keys else "--no-info"
            )
        arguments += ["--absent-mask-field=mask"] * bool(self.min_gq or self.min_dp)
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
        shard_count = generator.randint(2, 4) * has_shards
        return replace(query, freeze=generator.choice(names.freezes[-3:]), shard_count=shard_count)
    return query


def draw_query(generator: random.Random, names: KnownNames, is_python: bool) -> Query:
    def draw_flag(probability: float) -> bool:
        return generator.random() < probability

    command = generator.choice(["view", "view", "view", "count", "calls"])
    outputs = {"view": ["text"] * 4 + ["vcf.gz", "bcf", "pgen"]}
    if is_python:
        outputs = {"view": ["read", "scan"], "count": ["arrow"], "calls": ["arrow"]}
    output = generator.choice(outputs.get(command, ["text"]))
    form = generator.choice(["stored", "stored", "merge", "split"])
    fields = generator.choice([[], [], ["GT"], ["GT", "DP"], ["GT", "AD", "PL"]])
    tuning_options = [f"--threads={generator.choice([1, 2, 4])}"] * (command == "view")
    if draw_flag(0.2):
        tuning_options.append("--memory-limit=32M")
    query = Query(
        command,
        output,
        fields=[] if command == "count" or output == "pgen" else fields,
        form=form if command == "view" else "split",
        unlisted=generator.choice(["", "", "missing", "reference"]),
        apply_filters="PASS,." if draw_flag(0.2) else "",
        min_gq=20 * draw_flag(0.15),
        min_dp=10 * draw_flag(0.15),
        non_reference=command != "calls" and draw_flag(0.3),
        tuning_options=tuning_options,
    )
    if command == "view" and draw_flag(0.3):
        keys = generator.sample(["AC", "AN", "DP", "CSQ", "NOTE", "DB"], generator.randint(0, 3))
        query = replace(query, info_keys=keys)
    if query.form == "split" and query.unlisted and draw_flag(0.4):
        query = replace(query, max_af=generator.choice([0.0123, 0.0789]))
    return draw_selection(generator, names, query)
