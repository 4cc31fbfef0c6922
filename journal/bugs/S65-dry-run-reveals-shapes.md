# S65: `--dry-run` reveals a withdrawn sample's call shapes

Status: fixed.

- **Found by** a model that compared stores which differed only in a withdrawn sample.
- **Symptom.** `output_bytes` of one position differed with that sample's vector lengths, ploidy and FORMAT keys, also after the erasure.
- **Cause.** The estimate summed the stored shapes, which no erasure narrows. `site_bytes` and `tile_bytes` came from stored sizes too.
- **Fix.** For a batch with a withdrawal, shapes follow from the header's definitions and the allele count, `site_bytes` from the row count, and
  `tile_bytes` from chunk sizes that are rounded up to a power of two. Python's `estimate()` calls the same code.
- **Rejected.** Narrowing the stored shapes: tiles are decoded with them ([S16](S16-format-keeps-withdrawn-keys.md)). Reading one remaining sample's
  cells: for one genome that is the whole query.
- **Cost.** Those estimates are coarser, and too high if a header defines keys that few records have. The size of a whole chunk, to which a withdrawn
  sample has contributed, is in every plan; "What remains" now says so.

**Regression test.**

- `tests/cluster/test_withdrawal_side_channels.py::test_dry_run_omits_withdrawn_shapes`
