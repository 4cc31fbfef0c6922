# L75: drains leave 4 primaries of a stripe in one rack

Status: fixed.

- **Found by** a model that tested racks.
- **Symptom.** On 7 racks, drains of the small racks' machines exited with 0, and `rack_violation_count` stayed 0. The loss of the largest rack then destroyed a `--position-fields` batch.
- **Cause.** A drain compared the widest stripe with the number of machines, and not with what the racks can hold. For a wider stripe, `RackConstraints` dropped the limit and its count.
- **Fix.** While 7 racks remain, a live machine's drain is refused if it leaves the live machines too few for the widest stripe, at 3 for each rack. The message names
  the remedies: a machine in a small rack, or `admin restripe`. The drain's moves keep the margins ([L76](L76-rebalancing-lowers-margin.md)).
  A stripe below the promised rack margin counts as a violation, and `wait` names the same remedies. That covers the stores that were drained earlier, which no move can mend.
- **Review.** A model showed that the check counted a machine with a full disk. It counts only writable ones now, and a drain's move never lowers the promised rack margin: it waits.
- **Not refused.** The drain of a machine that is down, which lowers nothing and is how it is retired. A drain to fewer than 7 racks ends P6 by its terms.
- **Check.** In a simulation of 369 random layouts of 2 to 10 racks with up to 9 drains each, none of the 925 drains that left 7 racks lowered a margin after any job. Of 1,074 that left fewer, 64 lowered a
  rack margin above 1, and 7 lowered the margin from 4 to 3, all on fewer than 37 machines.
- **Cost.** While a rack is down, the drain of a machine in a rack of up to 3 can be refused.

**Regression tests.**

- `tests/fault/test_step_margins.py::test_erasure_and_drains_keep_both_margins`
- `MarginKeeping.FullDisksAreNotEvacuatedIntoOneRack`
