# Leads on counts, scores, lists and PGEN

| Lead | What was run or read | Result |
|---|---|---|
| W103, W98: `--gene` with an annotation of another assembly | Read their journal files. Imported a BED file into a store without lengths or an assembly, which is accepted | A documented limit: such a store has nothing to compare. No real T2T or whole annotation was tried |
| W97: PGEN with conflicting ploidies | `test_pgen_ploidy.py` | Refused unless `--allow-ploidy-conflicts` is given. The ways around the check are fixed as W188 and W202 |
| Finding 20: the order of `calls` | `test_row_sources.py` | Fixed as D90 |
| Finding 21: `view` names any row with an undefined AF | Only read | A documented limit that gives no wrong answer |
| W106, H113: memory safety of option combinations | Nothing with a sanitizer | Untried |
| C11: a repeated ID in different shards | `test_variant_meaning.py` | Fixed as W141 |
| VEP's row of a multiallelic indel (`CAA>C,CA`, Allele `A`) | `view --variants-file` | Fixed as D101 |
| A single breakend, `1:500:C:.C`, in `--variants` | `view` | Fixed as D102 |
| A row number in `id` beside `rsid` | `view --variants-file` | Fixed as D103 |
| Two Catalog rows of one multiallelic rsID, both with REF as the effect allele | `score` | Refused as repeated, and rightly: with the record's ID, both count the copies of REF, and their producer may have meant all alleles but one ALT |
| Headerless `ID GENE` with GAA and CAT; headerless `ID REF ALT`; a column `Reference` with a citation | `view --variants-file` | Refuted: each selects its rows |
| A list's `X` in a store with `23`; an IUPAC code with `--force-variants` | `view` | Refuted |
| `score` on contig `26` | `score` | Refuted: it counts one allele |
| A record without GT in `count` and `view` | Its script | Fixed as W190 |
| `scan_batches()` returns stored counts | Its script | Fixed as W189 |
| PGEN shards choose SEX separately | Its script | Fixed as W188 |
| `--variants X -f PASS` returns no row and no warning | `view` | Shows, and is what the filter asks for. No wrong answer |
| `-f PASS` removes a batch whose FILTER is `.` | `count` | Fixed as W216 |
| An export without `-W` keeps the former index | `view` and bcftools | Fixed as W212 |
| A batch's duplicate record adds to N_MISSING of other batches, and removes a weight | `count --per-sample`, `score` | Shows. `score` refuses the weight, or warns. The second row is [W146](bugs/W146-atomized-batch-gives-defined-wrong-frequency.md)'s |
| A batch of only females with chrY records makes AF undefined there | `count` | Shows. A documented limit that gives no wrong answer |
| DS with `--half-call reference` keeps the phase of `.\|1`; `layout="position"` after a withdrawal; `force_samples` logs to stderr; RNC of GLnexus; VEP with dbNSFP | Nothing | Untried |
