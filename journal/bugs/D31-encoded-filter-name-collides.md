# D31: An encoded FILTER name collides with a stored one

- **Found by** the model that tested the part `values`.
- **How it shows.** With `QD<2` in one batch and `QD%3C2` in another, bcftools could not read the BCF.
- **Cause.** The fix of D7 gave both the same name, with two indexes.
- **Fix.** The encoded name gets underscores until it is unique.
- **Test.** The script of D31 in `tests/regression`.
