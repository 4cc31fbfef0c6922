# M8: `recover-catalog` takes 9 KB for each chunk of a batch

Status: open.

- **Found by** the model that tested the part `stress`.
- **How it shows.** 5.7 GB at half of the consortium's chunk count.
- **Cause,** from reading the code. The recovery holds the parsed descriptors of all of an attempt's chunks, and each repeats
  its whole stripe.
- **Fix.** None has been tried.
- **Test.** The script of M8 in `tests/regression`, which is expected to fail.
