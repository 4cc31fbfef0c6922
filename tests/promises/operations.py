"""The record of a run: what each client sent, when, and what it received."""

import gzip
import json
import os
from dataclasses import asdict, dataclass, field
from pathlib import Path

from promises.queries import Query


@dataclass(frozen=True)
class Change:
    """What a write asks for."""

    # ingest, part, commit, abort, withdraw-samples, withdraw-batch, freeze, add-user, revoke-user,
    # backup, or a command that changes no answer, such as wait, scrub, verify and restore.
    kind: str
    name: str = ""  # Of the batch, freeze, user or backup.
    input_id: str = ""  # The directory of the batch's files, under inputs/.
    samples: list[str] = field(default_factory=list)
    unlisted: str = ""
    keep_info: str = ""
    must_fail: bool = False
    # Exit code 1 with a message that matches this is allowed, or with `must_fail` required.
    error_pattern: str = ""


@dataclass
class Operation:
    start: float  # CLOCK_MONOTONIC, which all processes share.
    end: float
    arguments: list[str]
    exit_code: int
    stderr: str
    query: Query | None = None
    change: Change | None = None
    user: str = ""  # Set where the run revokes this user.
    backup: str = ""  # Set where the cluster was restored from this backup.
    is_killed: bool = False  # By its own client, on purpose.
    output_names: list[str] = field(default_factory=list)  # One for each shard.


class RecordDirectory:
    """Several processes may append at once."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.input_directory = path / "inputs"
        (path / "outputs").mkdir(parents=True, exist_ok=True)

    def append_operation(self, operation: Operation) -> None:
        with (self.path / "operations.jsonl").open("ab", buffering=0) as file:
            file.write(json.dumps(asdict(operation)).encode() + b"\n")

    def read_operations(self) -> list[Operation]:
        operations = []
        for values in map(json.loads, (self.path / "operations.jsonl").read_text().splitlines()):
            values["query"] = values["query"] and Query(**values["query"])
            values["change"] = values["change"] and Change(**values["change"])
            operations.append(Operation(**values))
        return sorted(operations, key=lambda operation: operation.start)

    def write_output(self, text: str) -> str:
        name = f"{os.urandom(8).hex()}.gz"
        (self.path / "outputs" / name).write_bytes(gzip.compress(text.encode(), compresslevel=1))
        return name

    def read_output(self, name: str) -> str:
        return gzip.decompress((self.path / "outputs" / name).read_bytes()).decode()
