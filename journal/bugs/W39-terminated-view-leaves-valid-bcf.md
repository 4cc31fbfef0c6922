# W39: A terminated `view -Ou` leaves a shorter BCF that reads as complete

**Found by** the model that tested the part review.

**How it showed.** After SIGTERM, bcftools read 4,096 of 60,000 rows with exit code 0.

**Cause.** The byte that marks the output as incomplete was written only after a returned error.

**Fix.** `RecordWriter` holds back the last byte of uncompressed BCF until the next write or the end, which also covers
SIGKILL. A buffer that takes several `writev` calls is divided inside a span, since a span may end a record.

**Short writes.** A write that the kernel cut short could still end between two records. A file now has major version 0 until its last
byte is written, which covers a signal, a full disk and a size limit. Linux cuts a write to a pipe only between pages, so the writes
are sized so that no page ends a record. A socket gets writes of at most 4,096 bytes. A file that is opened for appending cannot be
overwritten, and has only the first fix. Extending the file first was rejected, because a reader would take its zeros for values.

**Tests.** The regression test below, and `tests/cluster/test_incomplete_bcf.py`.

**Cost.** One more `iovec` per block. For a pipe, a pass over the record sizes, and about two more writes per 4,096 records. The file
of a running or killed `view -Ou` cannot be read.

**Measured.** In 3 alternating runs on a busy machine, with 2,000 samples and 60,000 sites per batch, `view -Ou` into a pipe took 165, 252 and 183 ms
at 6c3eb6f, and 192, 213 and 198 ms at 6669ce3. For one sample it took 124, 94 and 88 ms, and 113, 63 and 107 ms. The outputs were equal.

**Regression tests.**

- `tests/cluster/test_command_contracts.py::test_terminated_view_leaves_invalid_bcf`
