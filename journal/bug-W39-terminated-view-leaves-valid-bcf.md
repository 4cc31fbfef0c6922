# W39: A terminated `view -Ou` leaves a shorter BCF that reads as complete

**Found by** the model that tested the part review.

**How it showed.** After SIGTERM, bcftools read 4,096 of 60,000 rows with exit code 0.

**Cause.** The byte that marks the output as incomplete was written only after a returned error.

**Fix.** `RecordWriter` holds back the last byte of uncompressed BCF until the next write or the end, which also covers
SIGKILL. A buffer that takes several `writev` calls is divided inside a span, since a span may end a record. A write that
the kernel cuts short can still end between two records by chance; the format has no end marker.

**Test.** The regression test of W39. **Cost.** One more `iovec` per block.
