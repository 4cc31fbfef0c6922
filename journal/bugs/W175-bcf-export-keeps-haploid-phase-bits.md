# W175: plink2 misreads haploid calls in the BCF export of a batch that htslib 1.24 wrote

Status: fixed.

- **Found by** a model that compared the code with other tools' specifications.
- **Symptom.** `0 0 0 1` became `0/1 0/1 0/1 .`. A repeated ingest also refused the same records from another writer.
- **Cause.** That release sets the first allele's phase bit in every VCF version. It was stored, copied to the output, and covered by the content
  digest.
- **Fix.** BCF output before VCF 4.4 clears the bit where GT has one value per call, which is the form that plink2 misreads. The digest of a file
  without phase prefixes omits the bit, and a repeated ingest also accepts the earlier digest.
- **Rejected.** Clearing it at ingest would not help stored batches, and for BCF 4.4 its meaning is known only at the end of the file.
- **Cost.** A block with such rows is written record by record. Records with the bit are hashed twice at ingest. Neither was measured.

**Regression tests.**

- `tests/cluster/test_formats.py::test_bcf_output_has_no_phase_bit_in_a_haploid_call_before_version_4_4`
- `tests/cluster/test_formats.py::test_repeated_ingest_ignores_phase_bits_without_a_meaning`
