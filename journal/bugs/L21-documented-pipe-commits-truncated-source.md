# L21: The documented pipeline acknowledges a truncated source

**Found by** a model that tested part `ingest`. `bcftools concat -Ob ... | fidelis ingest -` saved a fifth of a
truncated BCF.

**Cause.** bcftools ends its output with an EOF block even after an error, and `concat` also exits with 0. The
stream is valid, so the ingest cannot know. The documents recommended `-Ob` as the protection.

**Fix.** "From a pipe" in docs/reference/ingest.md checks each source with `bcftools index`, stores the stream as `--part 1/1`
under `pipefail`, and commits afterwards. It begins with `--abort`, because the finished part of a failed run would
refuse the complete content.

**Tests.** `test_documented_pipeline_commits_only_a_complete_source` runs the document's own text on a source that
is cut between two BGZF blocks, one that is cut inside a block, and the complete one.

**What failed.** The first procedure used `bcftools index --force`. A model that tested it found that this skips the
check for the EOF block. The test now has a source that lacks only that block.
