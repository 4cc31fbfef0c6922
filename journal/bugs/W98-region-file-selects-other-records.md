# W98: a region file selected other records than it meant

Status: fixed.

| Symptom | Cause | Fix |
|---|---|---|
| Piped BED gained a base per interval | Every name but `*.bed` meant 1-based | START and END need a known suffix, a mark of BED, or `--regions-format` |
| `Region,Gene,Start (hg38)` with `chr1` selected the contig | Only the next cell was checked for a position | A contig alone is refused beside any other named column |
| `Chr,Pos,End (hg38)` selected one position | The third column's name was unknown | An assembly is not part of a column's name |
| A GRCh37 file selected positions of a GRCh38 store | Only GFF3's and RefSeq's lengths were compared | `-R`, `--callable` and `genes import` compare each stated assembly |
| `--gene` selected the 9 Mb between two copies | A GTF gene was the span of its `gene_id` | Transcripts over 10 kb apart are separate, unless a `gene` line spans them |

- **Stored annotations** have neither the transcripts nor the assembly's name, so they cannot be corrected. `--gene` refuses them on evidence: a gene beyond
  its contig's end, or one over 2.5 Mb, which shows that copies were joined. An annotation with neither is served as before, so the manual asks for a new import.
- **Options.** Refusing every earlier annotation would stop `--gene` after each upgrade, also for GFF3 and BED, which were right.
  Searching the other cells for a position, and reading a pipe as BED, would each be one more guess.
  The limits of 10 kb and 2.5 Mb were chosen, not measured on a whole annotation.
- **Test.** `tests/python/test_region_files.py`, and the last four tests of `tests/unit/tables`.
- **Cost.** One request for the contigs if a file states an assembly. Not measured.
- **A second model** found that a column `hg19Pos` had become a position without an assembly check, that `a.hg38ToHg19.bed` stated no assembly, and that
  `hg19 -> hg38` was refused for GRCh38. Piped CSV, and `a.list` with a header row, needed `--regions-format` although neither can be BED. All are fixed.
  Headerless ranges under an unknown name stay refused, because `split` and `mktemp` give BED such names. The 10 kb gap omits only positions that no
  transcript or `gene` line covers. The rest is [W103](W103-assembly-is-not-always-compared.md).
