"""The exceptions that the client raises."""


class FidelisError(Exception):
    """The base of all errors from the store."""


class InvalidArgumentError(FidelisError, ValueError):
    """A parameter or an input file is invalid."""


class NotFoundError(FidelisError, LookupError):
    """A contig, gene, sample, field, batch, freeze or file does not exist."""


class ConflictError(FidelisError):
    """The state of the store refuses the request, such as a sample name that is taken."""


class PermissionDeniedError(FidelisError):
    """The certificate is revoked, or its role does not allow the request."""


class CorruptionError(FidelisError):
    """Stored data is damaged, and no other source is left."""


class UnavailableError(FidelisError):
    """Too few servers answer. The same call may succeed later."""


class OutOfMemoryError(FidelisError, MemoryError):
    """The result does not fit in memory, or an allocation failed. The client remains usable."""


# By ErrorCode in include/fidelis/result.h, whose values never change.
_ERROR_CLASSES: dict[int, type[FidelisError]] = {
    1: InvalidArgumentError,
    2: NotFoundError,
    3: ConflictError,
    4: ConflictError,
    5: ConflictError,
    6: PermissionDeniedError,
    7: CorruptionError,
    10: UnavailableError,
    11: UnavailableError,
    16: OutOfMemoryError,
}


def make_error(code: int, message: str) -> FidelisError:
    """Converts an error of the C++ library."""
    return _ERROR_CLASSES.get(code, FidelisError)(message)
