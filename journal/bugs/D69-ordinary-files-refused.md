# D69: ordinary files were refused

Status: fixed.

| File | Cause | Fix | Test |
|---|---|---|---|
| PLINK's `FID IID` list without a header | A name may contain a space | The second column counts if the other reading names no sample. `withdraw` also needs each FID to be `0` or the IID | `tests/cluster/test_sample_tables.py` |
| A VCF that declares `1`, with records on `chr1` | The two spellings conflicted | The header's chromosomes take the spelling of the first record | `DeclaredChromosomesTakeTheSpellingOfTheRecords` |
| The generator's batches under `--unlisted reference` | A quarter of its indels ended with their padding base, so the refusal was right | It extends such an indel to the next other base | `tests/cluster/test_generator.py` |

- **Options.** Declaring both spellings would let later batches use either, and split one chromosome in two. Dropping the unused lines would lose the lengths.
- **A wrong guess.** The first change wrote invalid BCF, because an extended allele could reach 15 bases. Indels are now limited to 9.
- **Cost.** By calculation, 2% of the generator's sites have another indel length than in earlier measurements. An indel that would exceed the limit
  becomes a SNP. `fidelis-load` must be of the same version as the generator.
- **A second model** found that `withdraw` erased the proband of a headerless row `proband<TAB>sibling` once the sibling was withdrawn; that is now refused.
  Respelling held across files and parts. A file that starts on `chrM` or an unplaced contig is not respelled, and is refused beside one that is.
