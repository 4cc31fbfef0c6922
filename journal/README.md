# Journal

One file per design decision: the problem, every option with its numbers, what failed, and the choice. An entry describes
the code at the time of its decision, and [the manual](../docs/README.md) the present.

## Bugs

`bugs/ID-*.md` says who found a bug, how it showed, its cause, its fix and its test. All testers and reviewers were models.
The letter gives the kind: L is lost data, W a wrong answer, S privacy or security, H a crash, hang or outage, M a memory
limit, D another promise, and T a faulty test. A "part" names one tester's assignment.
`bugs/lead-*.md` records what became of a suspected bug. [Slow servers](slow-servers.md) and [Stripe origins](stripe-origins.md) have the designs behind several fixes.
[The fixes of 0.4.0](fixes-0.4.md) lists their reviews, decisions and costs, and [Disagreements](document-disagreements.md) what two documents of 0.3.0 said differently.

## Storage formats

- [Tile geometry](tile-geometry.md)
- [Prediction in the tile codec](tile-prediction.md)
- [Entropy stage of the tile codec](entropy-stage.md)
- [GT as rows of bits](genotype-bits.md)
- [Speed of the tile codec](tile-codec-speed.md)
- [What a scan reads besides its cells](tile-index.md)
- [The site chunk](site-chunk.md)
- [Site chunk format 2, and reading only the selected rows and keys](site-chunk-2.md)
- [Every field twice, or GT only](position-fields.md)
- [Version 2 of position-major chunks](position-major-2.md)
- [What the parity covers](parity-placement.md)

## Ingest

- [VCF versions and exact values](input-formats.md)
- [The ingest pipeline](ingest-pipeline.md)
- [Ingest on many cores](ingest-speed.md)
- [One batch from many hosts](ingest-parts.md)
- [Short queries beside an ingest](ingest-interference.md)

## Queries and their output

- [Absent cells across batches](matrix.md)
- [From decoded blocks to VCF and BCF](output-path.md)
- [Cheaper BGZF](bgzf.md)
- [PGEN output](pgen.md)
- [A genome by column](column-batch.md)
- [One sample without a shape and an address per field](sample-slots.md)
- [A gene of 500,000 samples](dense-gene.md)
- [Dense outputs and genomes, second pass](dense-outputs.md)
- [Allele counts on the nodes](count.md)
- [The counts chunk](counts-chunk.md)
- [Split and masked PGEN on packed bits](packed-pgen.md)
- [Finding carriers on the nodes](sparse-calls.md)
- [The carrier section, and `calls` on it](sparse-chunk.md)
- [Frequency filters on counts first](frequency-probe.md)
- [The query plan](query-plan.md)
- [Variant lists and export options](variant-lists.md)
- [Shards](shards.md)
- [Arrays for Python](python-arrays.md)
- [Stored rows for Python](python-stored-rows.md)
- [A lazy dataset on Dask](python-dataset.md)
- [The source layout, the installed API and the wheel](cpp-api.md)

## The read path

- [The read path](read-path.md)
- [Tile tasks: decoding on the node or in the client](tile-tasks.md)
- [Sums by sample: `count --per-sample` and `score`](sample-sums.md)
- [One scan alone](single-scan.md)
- [A scan's memory and its page faults](scan-memory.md)
- [The client's link: an adaptive limit](client-link.md)
- [What a command costs before its first byte](start-up.md)
- [A cold lookup's fan-out](cold-lookup.md)
- [Failed allocations and results larger than memory](out-of-memory.md)
- [Failed allocations on library threads](allocation-failures.md)
- [One mechanism for each job](one-mechanism.md)

## Tail latency

- [Failure detection and hedged reads](hedging.md)
- [Slow disks](slow-disks.md)
- [Rebuilding what scans lack, and the designs for degraded lookups](demanded-builds.md)
- [Merging the queued reads of a rotating disk](merged-reads.md)
- [The capacity of rotating disks](hdd-capacity.md)
- [Where the time goes](time-breakdown.md)
- [Fairness between users](fairness.md)
- [Tail latency with failed machines (T1)](tail-latency.md)
- [One cost model, and the CPU of a saturated cluster](cost-model.md)
- [Decoding parity on a node](node-parity.md)
- [Small queries in the first seconds after a failure](degraded-tail.md)
- [The tail on slow disks](disk-bound-tail.md)
- [Other users beside a hot region](hot-region.md)

## Nodes and the network

- [Disk scheduler and cache](disk-scheduler-and-cache.md)
- [Fewer disk reads](cache-policy.md)
- [The disk model, finish-time scheduling and cache priority](disk-model.md)
- [A node's CPU time per byte, and its rate](node-throughput.md)
- [Transport](transport.md)
- [OpenSSL's cipher in place of our own provider](tls-provider.md)
- [Overload](overload.md)
- [Request IDs](request-ids.md)

## The catalog

- [The catalog](catalog.md)
- [Messages that do not grow with the store](paged-catalog.md)
- [etcd membership](etcd-membership.md)
- [One failure monitor, and one rule for leaders](leader-choice.md)
- [The time of a write when etcd's leader fails](etcd-failover.md)
- [Epochs and content checks](catalog-epochs.md)
- [The record set](record-set.md)

## Maintenance

- [Placement](placement.md)
- [Placement by rack](rack-placement.md)
- [Repair scheduling](repair-scheduling.md)
- [The life cycle of sparse chunks](sparse-chunk-lifecycle.md)
- [Hung disks](hung-disks.md)
- [Deletion needs evidence from the nodes](deletion.md)
- [Erasing withdrawn samples](erasure.md)
- [Backup and restore](backup.md)
- [Replacing a batch's stripes](restripe.md)

## Access and privacy

- [Listed keys, issuers and root rotation](access.md)
- [Grants](grants.md)
- [What a withdrawal must hide](withdrawal-privacy.md)

## Checks

- [The synthetic cohort and the answer check](synthetic-cohort.md)
- [The fault suite](fault-suite.md)
- [The independent promise check](promise-check.md)
- [Reading the code against its libraries](library-review.md)
- [Review against the specifications](specification-review.md)
- [CI time and intermittent failures](ci.md)
- [The release check: compatibility, packages and Debian 13](release-check.md)
- [The manual, its examples and its thresholds](manual.md)
- [A check of the manual](manual-check.md)

## Measurements

- [The main benchmark](main-benchmark.md)
- [Against the baseline](baseline.md)
- [The cost of the fixes since 727122b](cost-of-fixes.md)
- [Runs on 24, 400 and 963 real machines](scale-runs.md)
- [One dimension at a time at true size](true-size.md)
- [1,000 servers and 1,000 users with a rack down](thousand-servers.md)
- [The executor on 400 servers and 991 nodes](four-hundred-servers.md)
- [The read path against 0.1.0 on 48 virtual machines](release-comparison.md)
- [Against the peers (T3 and T1b)](peer-comparison.md)
- [Earlier figures](earlier-figures.md)
