# D17: `--commit` accepts a part inside another part's range

**Found by** a model that tested part `connectors`. One ingest of the same files was refused.

**Cause.** The commit compared the spans of site groups, which leave gaps within a file.

**Fix.** A part describes the range of each file on each contig, which is what one ingest compares.

**Tests.** `commit_accepts_nested_part.py`.
