"""Client of the Fidelis genotype store; docs/reference/python.md is the manual."""

from fidelis.batch_scan import BatchRows
from fidelis.client import Client, connect
from fidelis.errors import (
    ConflictError,
    CorruptionError,
    FidelisError,
    InvalidArgumentError,
    NotFoundError,
    OutOfMemoryError,
    PermissionDeniedError,
    UnavailableError,
)
from fidelis.ragged_array import RaggedArray
from fidelis.results import Arrays, Batch, Freeze, IngestResult, Withdrawal

__all__ = [
    "Arrays",
    "Batch",
    "BatchRows",
    "Client",
    "ConflictError",
    "CorruptionError",
    "FidelisError",
    "Freeze",
    "IngestResult",
    "InvalidArgumentError",
    "NotFoundError",
    "OutOfMemoryError",
    "PermissionDeniedError",
    "RaggedArray",
    "UnavailableError",
    "Withdrawal",
    "connect",
]
