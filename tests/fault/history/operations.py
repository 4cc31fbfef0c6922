"""The record of a run."""

import json
import math
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Literal, Self

from history.model import Matrix, Region

OperationKind = Literal[
    "ingest",
    "withdraw",
    "create_freeze",
    "add_user",
    "revoke_user",
    "scan",
    "count",
    "calls",
    "list_freezes",
    # A read request straight to a node. Its start_time precedes the start of the node's process.
    "call_node",
    "outage",
]


@dataclass
class Operation:
    """One client command, or a period in which the test has more than 3 machines down."""

    kind: OperationKind
    # Monotonic seconds.
    start_time: float
    end_time: float = math.inf
    succeeded: bool = False
    # Empty unless the command has failed.
    error: str = ""
    # Ingest: the batch. Withdraw: the sample. A query: the selection, empty for all samples.
    batch_index: int | None = None
    sample_names: list[str] = field(default_factory=list)
    region: Region | None = None
    layout: str = "auto"
    freeze_name: str = ""
    # The --min-dp of `calls`, or 0 for no mask.
    min_depth: int = 0
    # "USER/KEY_INDEX": the certificate that is issued, revoked or used. Empty for the admin's.
    credential: str = ""
    # Whether a failure breaks P5. A test may kill a client.
    must_succeed: bool = True
    # Whether a position-major chunk may be unbuilt or lost, as it may until repair has ended.
    may_lack_second_layout: bool = False
    # What a scan or `calls` wrote, even if it then failed.
    returned_samples: list[str] = field(default_factory=list)
    row_count: int = 0
    rows_digest: str = ""
    # The RECORDED_COLUMNS that a count wrote.
    count_rows: list[str] = field(default_factory=list)
    # Whether a count used a counts chunk, or `calls` took all its calls from sparse chunks.
    has_read_sparse_chunks: bool = False
    # The batch names of each freeze.
    listed_freezes: dict[str, list[str]] = field(default_factory=dict)

    def overlaps(self, other: Self) -> bool:
        return self.start_time <= other.end_time and other.start_time <= self.end_time

    def format_summary(self) -> str:
        return (
            f"{self.kind} start_time={self.start_time:.3f} end_time={self.end_time:.3f} "
            f"samples={self.sample_names[:2] or 'all'} region={self.region} layout={self.layout} "
            f"freeze={self.freeze_name or None} credential={self.credential or None}"
        )


@dataclass
class History:
    matrix: Matrix
    operations: list[Operation] = field(default_factory=list)

    def select_operations(self, kind: str, *, only_succeeded: bool = False) -> list[Operation]:
        return [
            operation
            for operation in self.operations
            if operation.kind == kind and (operation.succeeded or not only_succeeded)
        ]

    def write_file(self, path: Path) -> None:
        """Writes JSON lines: the matrix, then the operations."""
        records = [asdict(self.matrix), *map(asdict, self.operations)]
        path.write_text("".join(json.dumps(record) + "\n" for record in records))

    @classmethod
    def read_file(cls, path: Path) -> Self:
        matrix, *operations = map(json.loads, path.read_text().splitlines())
        return cls(Matrix(**matrix), [Operation(**operation) for operation in operations])
