# H140: After a withdrawal, one lost tile failed scans of samples that `list-damage` did not name

Status: fixed.

- **Found by** a model that tested backup and restore at 59e34c3b.
- **Symptom.** `view -s` of a sample with an intact tile failed in the listed region.
- **Cause.** The site chunk's erasure waits for the lost tile. Until then a scan reads all remaining samples, to recount AC and AN and to learn which FORMAT keys remain. The listing named only the tile's samples.
- **Fix.** Such a tile is listed with `all` samples.
- **Rejected.** Answering without the lost tile: keeping a FORMAT key may reveal the withdrawn sample, and dropping it or counting fewer samples gives another answer than the intact store.
- **Cost.** Those scans still fail until the tile is back. `samples` can now be `null` in the JSON of a tile.

**Regression tests.**

- `tests/cluster/test_damage.py::test_lost_tile_lists_all_samples_while_it_blocks_an_erasure`
