"""The independent promise check: records clients under faults, and checks the record.

Its reference model follows docs/matrix.md and shares no logic with tests/fault or src/matrix.
docs/fault-tests.md has the command.
"""
