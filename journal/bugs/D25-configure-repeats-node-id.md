# D25: `cluster configure` repeats a node ID that was corrected by hand

- **Found by** the model that tested the part `procedures`.
- **How it shows.** Two hosts got the same ID.
- **Cause.** A new ID was the number of nodes.
- **Fix.** It is the greatest ID plus one.
- **Test.** The script of D25 in `tests/regression`.
