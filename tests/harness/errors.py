"""Errors that distinguish a bug from a failure of a test's set-up."""


class PromiseViolationError(Exception):
    """The test of an open bug has shown that bug. Its xfail mark accepts no other error."""


class TriggerError(Exception):
    """The test did not reach the state that it checks."""


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise TriggerError(message)
