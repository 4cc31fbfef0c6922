# D79: PLINK's contig lengths make the store refuse every file that states an assembly

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** pgsc_calc's example score failed on its own example cohort.
- **Cause.** Any length but that of the stated assembly counted as another assembly.
- **Fix.** Only a length of a known assembly counts. The lengths of NCBI36, T2T-CHM13, GRCm38 and GRCm39 are now known too, so that their
  stores still refuse such a file.
- **Cost.** A store of any other assembly, whose headers name none, accepts a file that states GRCh38.

Tests:

- `tests/cluster/test_contig_identity.py::test_length_of_no_known_assembly_proves_nothing`
