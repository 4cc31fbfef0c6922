#!/usr/bin/env bash
# Prints each sample's polygenic score from a scoring file of the PGS Catalog, and its z-score among
# the selected samples. A missing call counts as the mean of the called ones, as in `plink2 --score`.
# It fails if under 75% of the file's variants can be scored, and prints NA for a sample that has
# under 75% as many calls as the best one.
# Usage: catalog_score.sh FILE [OPTION...], where an option is such as --freeze=release-3
set -euo pipefail

directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

fidelis score --weights "$@" --force-variants -H -o "$directory/scores.tsv" --stats "$directory/stats.json"
python3 - "$directory" "$@" <<'PYTHON'
import argparse, collections, csv, functools, gzip, json, pathlib, re, statistics, subprocess, sys

directory, weights_path, options = pathlib.Path(sys.argv[1]), pathlib.Path(sys.argv[2]), sys.argv[3:]
stats = json.loads((directory / "stats.json").read_text())


def check_variant_count(count):
    if count < 0.75 * stats["weight_count"]:
        sys.exit(f"only {count} of {stats['weight_count']} variants were scored")


def run_query(*arguments, stderr=None):
    text = subprocess.check_output(["fidelis", *arguments, "-H"], text=True, stderr=stderr)
    return [line.split("\t") for line in text.splitlines()]


def strip_prefix(name):
    return name.upper().removeprefix("CHR")


def normalize_contig(name):
    name = strip_prefix(name)
    return {"23": "X", "XY": "X", "PAR1": "X", "PAR2": "X", "25": "X", "24": "Y", "M": "MT", "26": "MT"}.get(name, name)


def selects_variant(name, variant):
    """Returns whether the store finds `variant` under the contig `name`."""
    path = write_table("variant.tsv", ["chrom", "pos", "ref", "alt"], [(name, *variant[1:])])
    rows = run_query("count", "--variants-file", path, "--force-variants", *options, stderr=subprocess.DEVNULL)
    return any(row[0] == variant[0] for row in rows)


@functools.cache
def list_store_contigs(name, variants):
    """`variants` has one of each contig. Only the store can tell whether 23 and 25 are parts of X."""
    aliases = {variant[0]: variant for variant in variants if normalize_contig(variant[0]) == normalize_contig(name)}
    contigs = [contig for contig in aliases if strip_prefix(contig) == strip_prefix(name)]
    if not contigs or not strip_prefix(name).isdigit():
        contigs = [contig for contig in aliases if not strip_prefix(contig).isdigit()] or aliases
    return [contig for contig, variant in aliases.items() if contig in contigs or selects_variant(name, variant)]


def trim_allele(contig, position, first_allele, second_allele):
    """Returns the first four columns of the allele's row in `count`."""
    first, second, position = first_allele.upper(), second_allele.upper(), int(position)
    while min(len(first), len(second)) > 1 and second.isalpha() and first[-1] == second[-1]:
        first, second = first[:-1], second[:-1]
    while min(len(first), len(second)) > 1 and second.isalpha() and first[0] == second[0]:
        first, second, position = first[1:], second[1:], position + 1
    return contig, position, first, second


def write_table(name, header, rows):
    (directory / name).write_text("".join("\t".join(map(str, row)) + "\n" for row in [header, *rows]))
    return directory / name


def read_entries(variants):
    """Yields the contig, position, IDs, effect allele, other alleles and weight."""
    open_file = gzip.open if weights_path.suffix == ".gz" else open
    with open_file(weights_path, "rt", encoding="utf-8-sig") as file:
        entries = csv.DictReader((line for line in file if line[0] != "#"), delimiter="\t", restval="")
        is_harmonized = "hm_pos" in entries.fieldnames
        contig, position = ("hm_chr", "hm_pos") if is_harmonized else ("chr_name", "chr_position")
        if not {contig, position, "effect_allele", "effect_weight"} <= set(entries.fieldnames):
            sys.exit("missing calls need a tab-separated file of the PGS Catalog with positions")
        for entry in entries:
            for name in list_store_contigs(entry[contig], variants) if entry[position].isdigit() else ():
                others = entry.get("other_allele") or entry.get("hm_inferOtherAllele", "")
                others = [other for other in others.upper().replace("/", ",").split(",") if other.isalpha()]
                variant_ids = {entry.get("hm_rsID", ""), entry.get("rsID", "")} - {"", "."}
                effect, weight = entry["effect_allele"].upper(), float(entry["effect_weight"])
                yield name, int(entry[position]), variant_ids, effect, others, weight


Record = collections.namedtuple("Record", "position ids reference alternates alleles has_unspecified_allele")
UNSPECIFIED_ALLELES = ("<*>", "<NON_REF>")


def list_store_options():
    parser = argparse.ArgumentParser()
    parser.add_argument("--freeze")
    parser.add_argument("--config")
    return [f"--{key}={value}" for key, value in vars(parser.parse_known_args(options)[0]).items() if value]


def view_sites(spans, *arguments):
    """Returns the stored rows that overlap each contig, start and end, whichever samples are selected."""
    path = write_table("regions.tsv", ["#CHROM", "START", "END"], sorted(spans))
    return run_query("view", "-G", "--regions-format=table", "-R", path, *arguments, *list_store_options()) if spans else []


def find_unspecified_calls(loci):
    """Returns the contig and position of the records at `loci` that have a call of <NON_REF>."""
    return {
        (row[0], int(row[1]))
        for row in view_sites({(*locus, locus[1]) for locus in loci}, "--info=AC")
        for counts in re.findall(r"\bAC=([^;]+)", row[7])
        for alternate, count in zip(row[4].upper().split(","), counts.split(","))
        if alternate in UNSPECIFIED_ALLELES and count not in ("0", ".")
    }


def read_records(spans, *arguments):
    """Returns the records, by each position at which they or an allele start."""
    records = collections.defaultdict(list)
    for contig, position, ids, reference, alternate_list, *_ in view_sites(spans, "--no-info", *arguments):
        texts = alternate_list.upper().split(",")
        alternates = [text for text in texts if text not in (".", *UNSPECIFIED_ALLELES)]
        alleles = tuple(trim_allele(contig, position, reference, text) for text in alternates)
        has_unspecified = any(text in UNSPECIFIED_ALLELES for text in texts)
        record = Record(int(position), ids.split(";"), reference.upper(), alternates, alleles, has_unspecified)
        for start in {record.position, *(allele[1] for allele in alleles)}:
            records[contig, start].append(record)
    return records


def match_entry(records, contig, position, variant_ids, effect, others):
    """Returns the entry's alleles, whether it counts their ALT, "all but ALT" or REF, and its variant.

    These are the rules of docs/reference/score.md. An ambiguous entry gets no allele.
    """
    pairs = [trim_allele(contig, position, *pair) for other in others for pair in ((other, effect), (effect, other))]
    matches, excluded_alleles = [], set()
    for record in records[contig, pairs[0][1] if pairs else position]:
        has_id = not variant_ids.isdisjoint(record.ids)
        has_other_id = not has_id and all(any(name[:2] == "rs" for name in ids) for ids in (variant_ids, record.ids))
        for alternate, allele in zip(record.alternates, record.alleles):
            is_snp = len(allele[2] + allele[3]) == 2 and alternate.isalpha()
            if has_other_id and not is_snp:
                excluded_alleles.add(allele)
            # The alleles of a record are one variant, unless the entry names a split row.
            variant = record.alleles[0] if has_id or len(others) != 1 else allele
            spellings = [(record.reference, alternate)] * (record.position == position)
            spellings += [allele[2:]] * (allele[1] == position and is_snp)
            if allele in pairs[::2] or (not pairs and any(pair[1] == effect for pair in spellings)):
                matches.append((has_id, "ALT", allele, variant))
            if allele in pairs[1::2] and has_id:
                matches += [(has_id, "REF", other, variant) for other in record.alleles]
            elif allele in pairs[1::2] or (not pairs and any(pair[0] == effect for pair in spellings)):
                matches.append((has_id, "all but ALT" if len(others) == 1 else "REF", allele, variant))
    matches = [match for match in matches if match[0] or match[2] not in excluded_alleles]
    matches = [match for match in matches if match[0] == max(matches)[0]]
    kinds, alleles = {match[1] for match in matches}, sorted({match[2] for match in matches})
    if kinds == {"REF"} or len(kinds) == len(alleles) == 1:
        return alleles, *kinds, min(match[3] for match in matches)
    return [], "", None


def add_siblings(alleles, batch_records):
    """Adds the alleles that replace the same REF. Returns none if the split rows do not tell its copies."""
    contig, position, reference, _ = alleles[0]

    def list_types(candidates):
        return {len(allele[2]) == len(allele[3]) for allele in candidates if allele[1] == position and allele[3].isalpha()}

    def is_own(record):
        return any(allele in alleles and allele[1] == position for allele in record.alleles)

    record_lists = [records[contig, position] for records in batch_records]
    # Separate records of a batch are separate variants, unless another batch has one for all.
    if any(sum(map(is_own, records)) > 1 for records in record_lists) and not any(
        set(alleles) <= set(record.alleles) for records in record_lists for record in records
    ):
        return []
    siblings, separate_alleles = set(), set()
    for records in batch_records:
        if not all(is_own(record) for allele in alleles if allele[1] > position for record in records[allele[:2]]):
            return []
        for record in records[contig, position]:
            if not is_own(record) and not list_types(record.alleles) & list_types(alleles):
                continue
            others = {
                allele
                for allele in set(record.alleles) - set(alleles)
                if allele[1] < position + len(reference) and position < allele[1] + len(allele[2])
            }
            if not is_own(record) and any(map(is_own, records[contig, position])):
                separate_alleles |= others
            elif all(allele[1] == position for allele in others):
                siblings |= others
            else:
                return []
    return alleles + sorted(siblings - separate_alleles)


def find_ploidy(allele):
    """Returns the ploidy with which `score` counts the contig of `allele`, which has a call."""
    if normalize_contig(allele[0]) not in ("Y", "MT"):
        return 2
    if not strip_prefix(allele[0]).isdigit():
        return 1
    # In another species, 24 and 26 are autosomes.
    header = ["chrom", "pos", "ref", "alt", "effect_allele", "effect_weight"]
    path = write_table("ploidy.tsv", header, [(*allele, allele[3], 1)])
    return max(1, *(int(row[1]) for row in run_query("score", "--weights", path, *options)))


def impute_missing_calls(variants):
    """Returns by sample what its missing calls add to SCORE_SUM and to ALLELE_CT."""
    entries = list(read_entries(variants))
    records = read_records({(entry[0], entry[1], entry[1] + len(entry[3]) - 1) for entry in entries})
    matches = [(*match_entry(records, *entry), weight) for *entry, weight in entries]
    reference_alleles = [alleles for alleles, kind, *_ in matches if kind == "REF"]
    # Only where the batches differ does it matter which one has which record.
    loci = {
        allele[:2]
        for alleles in reference_alleles
        if any(len(records[allele[:2]]) != 1 for allele in alleles)
        for allele in alleles
    }
    batches = subprocess.check_output(["fidelis", "batches", *list_store_options()], text=True).splitlines()
    batch_records = [
        read_records({(*locus, locus[1]) for locus in loci}, "--batch=" + line.split("\t")[0])
        for line in batches
        if not line.startswith("#")
    ]
    weights, unspecified_loci = [], {}
    for alleles, kind, variant, weight in matches:
        if kind == "REF":
            alleles = add_siblings(alleles, batch_records if alleles[0][:2] in loci else [records])
            unspecified_loci[tuple(alleles)] = {
                (allele[0], record.position)
                for allele in alleles
                for record in records[allele[:2]]
                if record.has_unspecified_allele and allele in record.alleles
            }
        if alleles:
            weights.append((alleles, kind, variant, weight))
    columns = ["chrom", "pos", "ref", "alt"]
    path = write_table("alleles.tsv", columns, {allele for alleles, *_ in weights for allele in alleles})
    counts, incomplete_alleles = collections.defaultdict(list), set()
    for row in run_query("count", "--variants-file", path, "--force-variants", *options):
        counts[trim_allele(*row[:4])].append(int(row[4]) / int(row[5]) if row[5] != "0" else None)
        if row[12] != "0" or row[6] == ".":
            incomplete_alleles.add(trim_allele(*row[:4]))
    frequencies = {allele: values[0] for allele, values in counts.items() if len(values) == 1}
    effect_counts = collections.Counter((alleles[0], kind != "ALT") for alleles, kind, *_ in weights)
    called_loci = find_unspecified_calls(set().union(*unspecified_loci.values()))
    # One row of each variant tells whether a sample has a call.
    variant_rows, means, weight_count = {}, collections.Counter(), 0
    for alleles, kind, variant, weight in weights:
        is_reference = kind != "ALT"
        if effect_counts[alleles[0], is_reference] > 1 or None in map(frequencies.get, alleles):
            continue
        # The split rows do not tell the copies of REF beside <NON_REF>, or if the first lacks the carriers of the others.
        if kind == "REF" and (
            unspecified_loci[tuple(alleles)] & called_loci or (len(alleles) > 1 and alleles[0] in incomplete_alleles)
        ):
            continue
        frequency = sum(map(frequencies.get, alleles))
        means[variant_rows.setdefault(variant, alleles[0])] += weight * (1 - frequency if is_reference else frequency)
        weight_count += 1
    check_variant_count(weight_count)
    omitted_count = stats["scored_weight_count"] - weight_count
    if omitted_count < 0:
        sys.exit("missing calls cannot be imputed; remove the weights that `fidelis score` skips as ambiguous or repeated")
    if omitted_count > 0:
        print(f"{omitted_count} weights have no frequency, so their missing calls are left out", file=sys.stderr)
    contig_ploidies = {contig: find_ploidy(allele) for contig, allele in {key[0]: key for key in means}.items()}
    ploidies = {allele: contig_ploidies[allele[0]] for allele in means}
    # With the mean on both alleles, the sum is that of the means of a sample's called variants.
    rows = [(*allele, effect, f"{mean:.15g}") for allele, mean in means.items() for effect in allele[2:]]
    path = write_table("means.tsv", [*columns, "effect_allele", "effect_weight"], rows)
    mean_sum, ploidy_sum = sum(ploidies[allele] * mean for allele, mean in means.items()), sum(ploidies.values())
    return {
        name: (mean_sum - float(total), ploidy_sum - int(count))
        for name, count, total in run_query("score", "--weights", path, "--force-variants", *options)
        if int(count) < ploidy_sum
    }


check_variant_count(stats["scored_weight_count"])
rows = [line.split("\t") for line in (directory / "scores.tsv").read_text().splitlines()]
counts = {name: int(count) for name, count, _ in rows}
alleles = run_query("count", "--variants-file", weights_path, "--force-variants", *options)
imputed = {}
# N_MISSING and N_UNLISTED. The counts show half calls.
if len(set(counts.values())) > 1 or any(row[11:13] != ["0", "0"] for row in alleles):
    imputed = impute_missing_calls(tuple({row[0]: tuple(row[:4]) for row in alleles}.values()))
averages = {}
for name, count, total in rows:
    added_sum, added_count = imputed.get(name, (0, 0))
    averages[name] = (float(total) + added_sum) / max(1, int(count) + added_count)
min_count = 0.75 * max(counts.values())
averages = {name: average for name, average in averages.items() if counts[name] >= min_count}
if len(averages) < len(counts):
    print(f"{len(counts) - len(averages)} samples have too few calls, and get NA", file=sys.stderr)
distribution = statistics.NormalDist.from_samples(averages.values())
print("#SAMPLE\tSCORE_AVG\tZ")
for name in counts:
    if name in averages:
        z_score = f"{distribution.zscore(averages[name]):.3f}" if distribution.stdev else "NA"
        print(f"{name}\t{averages[name]:.6g}\t{z_score}")
    else:
        print(f"{name}\tNA\tNA")
PYTHON
