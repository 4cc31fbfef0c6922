# D26: A later batch's contig length is lost

- **Found by** the model that tested the part `interfaces`.
- **How it shows.** The header had `##contig=<ID=chr1>`, and `contig_length` was -1.
- **Cause.** The merged header kept the first line of each contig.
- **Fix.** The first line with a length replaces one without.
- **Test.** The script of D26 in `tests/regression`.
