#!/usr/bin/env python3
"""Compares the samples of a new batch with all others: prints its outliers, and plots them.

Usage: check_batch.py BATCH REGION PLOT.png
"""

import sys

import pandas
from matplotlib.figure import Figure

import fidelis

# In robust standard deviations from the median of the other batches.
MAX_DEVIATION = 6

batch, region, plot_path = sys.argv[1:]
with fidelis.connect() as client:
    counts = pandas.DataFrame(client.count_samples(region)).set_index("SAMPLE")
    is_new = counts.index.isin(client.list_samples(batch=batch))
row_count = (counts.N_CALLED + counts.N_MISSING).max()
if is_new.all() or not is_new.any() or row_count == 0:
    sys.exit(f"the comparison needs variants in {region}, and samples both in {batch} and outside")

metrics = pandas.DataFrame(
    {
        "missing fraction": counts.N_MISSING / (counts.N_CALLED + counts.N_MISSING),
        "heterozygous fraction": counts.N_HET / counts.N_CALLED,
        "singletons": counts.N_SINGLETON,
        "mean depth": counts.MEAN_DP,
    }
)
distances = (metrics - metrics[~is_new].median()).abs()
# Most samples may have one value, such as no missing call, so the spread is at least one step.
min_spreads = pandas.Series([1 / row_count, 1 / row_count, 1, 0.1], metrics.columns)
spreads = (1.4826 * distances[~is_new].median()).clip(lower=min_spreads)
for metric in spreads.index[spreads.isna()]:
    print(f"the other batches have no {metric}, so it is not compared", file=sys.stderr)
deviations = distances / spreads
for (sample, metric), deviation in deviations[is_new].stack().items():
    if deviation > MAX_DEVIATION:
        print(f"{sample}\t{metric}\t{metrics.at[sample, metric]:.4g}")

figure = Figure(figsize=(10, 4), layout="constrained")
for axes, (x, y) in zip(
    figure.subplots(1, 2), (metrics.columns[:2], metrics.columns[2:]), strict=True
):
    axes.scatter(x, y, data=metrics[~is_new], s=6, color="silver", label="other batches")
    axes.scatter(x, y, data=metrics[is_new], s=10, color="crimson", label=batch)
    axes.set(xlabel=x, ylabel=y)
figure.axes[0].legend()
figure.savefig(plot_path)
