#!/usr/bin/env Rscript
# Reads the table of `fidelis count`, and prints the number of alleles and of singletons.
# Usage: read_counts.R REGION
command <- paste("fidelis count -r", shQuote(commandArgs(trailingOnly = TRUE)[1]))

# A file, unlike pipe(), shows a failed query.
path <- tempfile()
stopifnot(system(paste(command, "-o", path)) == 0)
# Without the classes, a column of only T would be logical.
counts <- read.delim(path, na.strings = ".", check.names = FALSE,
                     colClasses = c(`#CHROM` = "character", REF = "character", ALT = "character"))
cat(nrow(counts), sum(counts$AC == 1), "\n")
