# W87: plink2 misreads haploid calls in the BCF of a VCF 4.4 batch

Status: fixed.

- **Found by** a model that tested the connectors. 727122b has it too.
- **Symptom.** With one selected batch of VCF 4.4, plink2 2.00a3.5 imports other genotypes from a query's BCF than from its PGEN, without a
  message. In a row of only haploid calls, `0` becomes `0/1`, and `1` missing. The PGEN is right, and bcftools reads the BCF correctly.
- **Cause.** From VCF 4.4 on, a haploid call is phased, so its BCF code has the phase bit. That plink2 takes the bit for a part of the allele.
- **Options.** The defect is the reader's. Without the bit, a 4.4 file says `/0`, which is another value.
  Declaring an earlier version would change the meaning of SVLEN and of the first allele's phase.
- **Fix.** In BCF of VCF 4.4 or later, a GT vector of one value is padded to two with the end-of-vector code. That is the same
  value, and plink2 reads it correctly.
- **Cost.** One more byte per call of such a row, before compression.
- **Test.** `test_plink2_reads_haploid_bcf`.

**Regression tests.**

- `tests/cluster/test_output_values.py::test_plink2_reads_haploid_bcf`
