# L82: a restripe lowers the rack margin

Status: fixed.

- **Found by** the restripe's own measurements, and reproduced by a model.
- **Symptom.** After a growth, `admin restripe` took a `--position-fields` batch from a rack margin of 2 to 1, and its prompt showed only the saved parity.
- **Cause.** The commit required a rack margin of 1 at most, and none with fewer than 7 racks.
- **Fix.** It requires the batch's own. Maintenance raises a rack margin only to the promised one, so once the new stripes have that, the commit is refused without waiting for the timeout. The message
  names both margins. `--min-rack-margin` accepts the lower one, since wider stripes cannot have more, and a refusal alone would leave no way to them.
- **Cost.** The refusal follows the copy, because the margin depends on where the chunks go. `CommitRestripeRequest` has a new optional field.

**Regression tests.**

- `tests/fault/test_step_margins.py::test_restripe_lowers_the_rack_margin_only_on_request`
- `RestripeChecks.LowerRackMarginIsRefusedUnlessItIsAccepted`
