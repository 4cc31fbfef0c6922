"""The independent promise check: records clients under faults, and checks the record.

Its reference model follows docs/reference/matrix.md and shares no logic with tests/fault or
src/matrix. docs/internals/fault-tests.md has the command.
"""
