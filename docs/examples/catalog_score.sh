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
import collections, csv, gzip, json, pathlib, statistics, subprocess, sys

directory, weights_path, options = pathlib.Path(sys.argv[1]), pathlib.Path(sys.argv[2]), sys.argv[3:]
stats = json.loads((directory / "stats.json").read_text())


def check_variant_count(count):
    if count < 0.75 * stats["weight_count"]:
        sys.exit(f"only {count} of {stats['weight_count']} variants were scored")


def run_query(*arguments):
    text = subprocess.check_output(["fidelis", *arguments, "-H", *options], text=True)
    return [line.split("\t") for line in text.splitlines()]


def make_key(contig, position, first_allele, second_allele):
    """Trims the alleles, as the rows of `count` are."""
    first, second, position = first_allele.upper(), second_allele.upper(), int(position)
    while min(len(first), len(second)) > 1 and first[-1] == second[-1]:
        first, second = first[:-1], second[:-1]
    while min(len(first), len(second)) > 1 and first[0] == second[0]:
        first, second, position = first[1:], second[1:], position + 1
    contig = contig.upper().removeprefix("CHR")
    contig = {"23": "X", "XY": "X", "25": "X", "24": "Y", "M": "MT", "26": "MT"}.get(contig, contig)
    return contig, position, first, second


def impute_scores(alleles):
    """Subtracts each weight's mean from both of its alleles, so that a missing call adds the mean."""
    rows_by_key = collections.defaultdict(list)
    for row in alleles:
        contig, position, reference, alternate = make_key(*row[:4])
        for effect, other in ((reference, alternate), (alternate, reference)):
            for stated_other in (other, ""):
                rows_by_key[contig, position, effect, stated_other].append((row, effect == alternate))
    open_file = gzip.open if weights_path.suffix == ".gz" else open
    weights = collections.defaultdict(list)
    with open_file(weights_path, "rt", encoding="utf-8-sig") as file:
        entries = csv.DictReader((line for line in file if line[0] != "#"), delimiter="\t", restval="")
        is_harmonized = "hm_pos" in entries.fieldnames
        contig, position = ("hm_chr", "hm_pos") if is_harmonized else ("chr_name", "chr_position")
        if not {contig, position, "effect_allele", "effect_weight"} <= set(entries.fieldnames):
            sys.exit("missing calls need a tab-separated file of the PGS Catalog with positions")
        for entry in filter(lambda entry: entry[position].isdigit(), entries):
            site = entry[contig], entry[position], entry["effect_allele"], entry.get("other_allele", "")
            if len(matches := rows_by_key[make_key(*site)]) == 1:
                [(row, is_alternate)] = matches
                weights[tuple(row[:6])].append((is_alternate, float(entry["effect_weight"])))
    lines, mean_sum, allele_count, variant_count = [], 0, 0, 0
    for (*allele, copy_count, called_count), entries in weights.items():
        if len(dict(entries)) < len(entries) or called_count == "0":
            continue
        reference_weight, alternate_weight = (dict(entries).get(key, 0) for key in (False, True))
        frequency = int(copy_count) / int(called_count)
        mean = reference_weight * (1 - frequency) + alternate_weight * frequency
        for effect, weight in zip(allele[2:], (reference_weight, alternate_weight)):
            lines.append("\t".join([*allele, effect, f"{weight - mean:.15g}\n"]))
        ploidy = 1 if make_key(*allele)[0] in ("Y", "MT") else 2
        mean_sum += ploidy * mean
        allele_count += ploidy * len(entries)
        variant_count += len(entries)
    check_variant_count(variant_count)
    if (omitted_count := stats["scored_weight_count"] - variant_count) > 0:
        print(f"{omitted_count} more weights have no frequency, and are not scored", file=sys.stderr)
    path = directory / "centered.tsv"
    path.write_text("".join(["chrom\tpos\tref\talt\teffect_allele\teffect_weight\n", *lines]))
    rows = run_query("score", "--weights", path, "--force-variants")
    return {name: (float(total) + mean_sum) / allele_count for name, _, total in rows}


check_variant_count(stats["scored_weight_count"])
rows = [line.split("\t") for line in (directory / "scores.tsv").read_text().splitlines()]
counts = {name: int(count) for name, count, _ in rows}
alleles = run_query("count", "--variants-file", weights_path, "--force-variants")
# N_MISSING and N_UNLISTED. The counts show half calls.
if len(set(counts.values())) == 1 and all(row[11:13] == ["0", "0"] for row in alleles):
    averages = {name: float(total) / int(count) for name, count, total in rows}
else:
    averages = impute_scores(alleles)
min_count = 0.75 * max(counts.values())
averages = {name: average for name, average in averages.items() if counts[name] >= min_count}
if len(averages) < len(counts):
    print(f"{len(counts) - len(averages)} samples have too few calls, and get NA", file=sys.stderr)
distribution = statistics.NormalDist.from_samples(averages.values())
print("#SAMPLE\tSCORE_AVG\tZ")
for name in counts:
    if name in averages:
        print(f"{name}\t{averages[name]:.6g}\t{distribution.zscore(averages[name]):.3f}")
    else:
        print(f"{name}\tNA\tNA")
PYTHON
