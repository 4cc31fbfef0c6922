# W87: plink2 misreads haploid calls in the BCF of a VCF 4.4 batch

Status: open.

- **Found by** a model that tested the connectors. 727122b has it too.
- **Symptom.** With one selected batch of VCF 4.4, plink2 2.00a3.5 imports other genotypes from a query's BCF than from its PGEN, without a
  message. In a row of only haploid calls, `0` becomes `0/1`, and `1` missing. The PGEN is right, and bcftools reads the BCF correctly.
- **Cause.** From VCF 4.4 on, a haploid call is phased, so its BCF code has the phase bit. That plink2 takes the bit for a part of the allele.
- **Options.** None was built, since the defect is the reader's. Without the bit, a 4.4 file says `/0`, which is another value.
  Declaring an earlier version would change the meaning of SVLEN and of the first allele's phase.
- **Avoid it** by giving plink2 the PGEN.
- **Test.** `interfaces/plink2_misreads_haploid_bcf.py`, which is expected to fail.
