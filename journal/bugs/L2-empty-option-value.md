# L2: An option without a value consumes the next argument

**Found by** a model that tested part `review`. `ingest --batch=$UNSET chr*.vcf` was acknowledged without chr1, and
`view --stats= --min-dp=10` applied no mask.

**Cause.** CLI11 2.1.2 takes the next argument, even an option, when the text after `=` is empty or the value is
absent. The options' own checks never saw an empty value.

**Fix.** `parse_arguments` checks the arguments against the command tree first. It refuses `--name=`, `--name ""`,
and an option that is followed by another option of the command. `--name=-H` still passes such a value. `ingest
--batch $UNSET chr*.vcf` leaves no trace for a parser, so `ingest` refuses a batch name that is an existing VCF or
BCF file and not an input.

**Tests.** `test_empty_option_value_consumes_no_argument`.
`tests/cluster/test_option_values.py` tries the three forms on every option of every command.

**What failed.** The first version exited with CLI11's code 105, but `view -r ""` had always exited with 1. It uses
1.

**What failed.** A model that tested the fix found that `--callable $UNSET` also took the first file, as did
`--batch` for the suffix `.gvcf`, and that `-Ho` was not checked. Both options now refuse a file with genotypes by
its content.

**Regression tests.**

- `tests/cluster/test_command_contracts.py::test_empty_option_value_consumes_no_argument`
