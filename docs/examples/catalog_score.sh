#!/usr/bin/env bash
# Prints each sample's polygenic score from a scoring file of the PGS Catalog, and its z-score among
# the selected samples. It fails if under 75% of the file's variants can be scored.
# Usage: catalog_score.sh FILE [OPTION...], where an option is such as --freeze=release-3
set -euo pipefail

directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

fidelis score --weights "$@" --force-variants -H -o "$directory/scores.tsv" --stats "$directory/stats.json"
python3 - "$directory" <<'PYTHON'
import json, pathlib, statistics, sys

directory = pathlib.Path(sys.argv[1])
stats = json.loads((directory / "stats.json").read_text())
if stats["scored_weight_count"] < 0.75 * stats["weight_count"]:
    sys.exit("only {scored_weight_count} of {weight_count} variants were scored".format(**stats))
rows = [line.split("\t") for line in (directory / "scores.tsv").read_text().splitlines()]
# The average is comparable between samples with different missing calls.
averages = {name: float(total) / int(count) for name, count, total in rows if int(count) > 0}
distribution = statistics.NormalDist.from_samples(averages.values())
print("#SAMPLE\tSCORE_AVG\tZ")
for name, average in averages.items():
    print(f"{name}\t{average:.6g}\t{distribution.zscore(average):.3f}")
PYTHON
