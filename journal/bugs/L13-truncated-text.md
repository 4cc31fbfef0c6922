# L13: A VCF that is cut inside `#CHROM` or its last value is acknowledged

**Found by** a model that tested part `ingest`. The first 128 KiB of a file were saved as 10,141 of 20,000 samples,
and `AD=0,35` as `0,3`.

**Cause.** The `#CHROM` line needed no newline. For a last record without one, `ends_with_complete_value` guessed.

**Fix.** The guess is deleted, and every unterminated last line is refused with the command that adds the newline.
No value is evidently complete: `.` begins `.,17`, and `0/1` begins `0/1/1`.

**Tests.** `test_truncated_text_is_refused`. `TextThatEndsAnywhereInsideALineIsRefused` cuts
at every byte, as plain text, gzip and BGZF. It replaces a test that demanded the acceptance of an unterminated
`0/1`.

**Cost.** A complete file without its last newline is refused. One public test input,
`glow_joint_2535s_chr20.vcf.gz`, is such a file: it ends with `PL=0,7,270`. Its two tests now assert the refusal,
apply the repair that the message names, and compare the records as before. Accepting BGZF alone would keep that
file and pass the script, but `failed_producer | bgzip` writes the same kind of bytes.

**Regression tests.**

- `tests/cluster/test_input_files.py::test_truncated_text_is_refused`
