# L94: a stopped host lowers the rack margin that a restripe keeps

Status: fixed.

- **Found by** a model that read the fix of [L82](L82-restripe-lowers-rack-margin.md), and shown by another.
- **Symptom.** A `--position-fields` batch had a rack margin of 3, and `admin restripe` refused to lower it. With one host stopped, the same command succeeded, and the margin was 2 after the host's return.
- **Cause.** The commit computed the batch's margin from the live nodes alone. Maintenance raises a rack margin only to the promised one.
- **Fix.** The rack margin to keep also counts the chunks on undrained nodes that are down. The refusal then says to start them.
- **Cost.** A restripe beside a machine that is down may need `--min-rack-margin`.
- **Rejected.** The same for the machine margin: the live machines may be too few for a margin of 4, and maintenance restores it when the others return.

**Regression tests.**

- `tests/fault/test_step_margins.py::test_stopped_machines_do_not_lower_the_rack_margin_of_a_restripe`
- `RestripeChecks.MachineThatIsDownCountsInTheRackMarginToKeep`
