"""Modes that the environment selects for a run by hand (docs/internals/development.md)."""

import os

# A test leaves out the trigger of its bug, and must then pass with or without the fix.
IS_CONTROL = os.environ.get("FIDELIS_TEST_MODE") == "control"
# A test writes its store in tests/fixtures, with the programs in $FIDELIS_BIN_DIRECTORY.
WRITES_FIXTURE = os.environ.get("FIDELIS_TEST_MODE") == "write-fixture"
