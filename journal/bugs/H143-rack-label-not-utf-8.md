# H143: a rack label that is not UTF-8 stops the servers

Status: fixed.

- **Found by** a model that tested access and tables.
- **Symptom.** `cluster configure` accepted an inventory in Windows-1252 with the rack `Genève`. No node could then parse its configuration file.
- **Cause.** Nothing checked the encoding of the cells.
- **Fix.** The inventory refuses a cell that is not UTF-8, a directory too, and names its line. Comments may have any encoding.
- **Review.** A model found that the check ended at a comment in one cell, although later columns were read. It now applies to the values that are used.
  Another found `--state-directory`, which is checked too.

**Regression tests.**

- `tests/cluster/test_rack_inventory.py::test_cell_that_is_not_utf_8_is_refused`
- `tests/cluster/test_rack_inventory.py::test_state_directory_that_is_not_utf_8_is_refused`
