# W41: Text output rounds stored Floats to six digits

Status: open.

**Found by** a model that tested part `answers`. QUAL 1234567 returns as `1.23457e+06`, because `write_float`
reproduces the text of htslib. `tests/regression/answers/vcf_output_rounds_floats_to_six_digits.py` shows it.

**The attempt.** `write_float` kept six digits where they read back, and otherwise wrote the shortest text. The script
passed. 31 cluster tests then failed, because they take bcftools' six digits of the generator's AF as the truth. A
reference that restores each Float from bcftools' BCF repaired nearly all of them.

**What failed.** A computed AF then has eight digits in text. Rounding it in `view` alone made it differ from
Python's `count`, and rounding it only for text made BCF and text differ.

**What remains.** Round a computed AF to six digits in `view`, in the recount and in Python's `count` alike. That was
not built, and no part of the attempt is in the code.
