# L56: an ingest from a pipe acknowledged half a batch

Status: fixed.

- **Symptom.** `producer | fidelis ingest --batch a -` exited with 0 after the producer had failed at the end of a record.
  The batch was visible without its last records, and the complete input was then refused as different content.
- **Cause.** The end of a pipe does not carry the producer's exit code. The manual advised `--part 1/1`, but nothing required it.
- **Fix.** `complete_options()`, which every interface calls first, refuses a FIFO, socket or character device unless the ingest is a part
  or has `--commit-at-eof`. It tests the file's type and not its name, so `/dev/stdin` and `<(...)` are refused, and `- < FILE` is not.
  It opens nothing, so a FIFO without a writer does not block it.
- **Options.** Accepting BGZF with its end marker was rejected by reading: `bgzip` writes the marker when its own input ends early.
- **Test.** `tests/python/test_piped_ingest.py`.
- **Cost.** One `stat` per file. Scripts that pipe into `ingest` need an option.
- **A second model** extended the rule to `--callable`, whose missing ranges would raise AFs for good. `genes import` and `withdraw -S` still take pipes:
  a gene that did not arrive is an error of `--gene`, `withdraw` prints its count, and repeating either command completes it.
