"""Shows that the checker can fail: each alteration of a correct record must be reported."""

import re
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any

from promises.operations import Operation, RecordDirectory
from promises.queries import UNKNOWN_VARIANT, Query
from promises.read_check import MASK_ERROR
from promises.record_check import check_record

# A row of a view up to its first 0/0, and a row up to its last number.
REFERENCE_CALL = r"(?m)^(chr.*?\t)0([/|]0)"
LAST_NUMBER = r"(?m)^(chr.*)\d\b"
# The name, the promise, the query's command and output, the pattern and its replacement.
OUTPUT_ALTERATIONS = [
    *(
        (f"wrong call ({output})", "P4", "view", output, REFERENCE_CALL, r"\g<1>1\2")
        for output in ("text", "vcf.gz", "bcf", "pgen", "read", "scan")
    ),
    ("wrong last value", "P4", "view", "text", r"(?m)^(chr.*:\d+)$", r"\g<1>7"),
    ("wrong INFO value", "P4", "view", "text", r"(CSQ=gene)", r"\g<1>7"),
    ("lost repeated INFO key", "P4", "view", "text", r";NOTE=second", ""),
    ("wrong AN", "P4", "view", "text", r"([\t;]AN=)", r"\g<1>7"),
    ("lost row", "P4", "view", "text", r"(?m)^chr.*\n", ""),
    ("repeated row", "P4", "view", "text", r"(?m)^(chr.*\n)", r"\1\1"),
    ("wrong count", "P4", "count", "text", LAST_NUMBER, r"\g<0>7"),
    ("wrong count (arrow)", "P4", "count", "arrow", LAST_NUMBER, r"\g<0>7"),
    ("lost carrier", "P4", "calls", "text", r"(?m)^chr.*\n", ""),
    ("lost carrier (arrow)", "P4", "calls", "arrow", r"(?m)^chr.*\n", ""),
    *(
        (f"wrong {column} ({output})", "P4", command, output, pattern, r"\g<1>7")
        for command, column, pattern in (
            ("score", "ALLELE_CT", r"(\n\w+\t)"),
            ("score", "SCORE_SUM", r"(\n.*\.\d)"),
            ("count --per-sample", "N_SINGLETON", r"(\n(\w+\t){6})"),
            ("count --per-sample", "MEAN_DP", r"(\n.*\t)(?=\d+\.)"),
        )
        for output in ("text", "read")
    ),
    ("damage within the promises", "P4", "admin list-damage", "text", r"^", "week-a0\t0\ttile\n"),
    ("partial batch", "P4", "samples", "text", r".*\n", ""),
    ("lost freeze", "freeze", "freeze list", "text", r"name-0\t.*\n(?=(.*\n){2})", ""),
    ("no shard digest", "shards", "view", "text", r"##fidelis_snapshot_digest=.*\n", ""),
]


@dataclass(frozen=True)
class Alteration:
    name: str
    promise: str
    # Replaces the record's operations.
    operations: list[Operation] | None


class AlterationSource:
    def __init__(self, record: RecordDirectory, operations: list[Operation]) -> None:
        self.record = record
        self.writes = [operation for operation in operations if operation.change]
        reads = [o for o in operations if o.query and o.exit_code == 0 and not o.user]
        self.reads = [read for read in reads if not read.backup]
        self.restored_reads = [read for read in reads if read.backup]
        self.mask_refusals = [o for o in operations if o.query and MASK_ERROR.search(o.stderr)]
        self.listings = [read for read in self.reads if read.query == Query("samples")]
        self.failed_views = [
            o
            for o in operations
            if o.query and o.query.command == "view" and o.exit_code != 0 and o.output_names
            if not o.backup
        ]
        self.refused_reads = [o for o in operations if o.user and o.exit_code != 0]

    def replace_text(
        self, reads: list[Operation], pattern: str, replacement: str
    ) -> list[Operation] | None:
        for read in reads:
            first_name, *other_names = read.output_names
            text, count = re.subn(
                pattern, replacement, self.record.read_output(first_name), count=1
            )
            if count:
                output_names = [self.record.write_output(text), *other_names]
                return [*self.writes, replace(read, output_names=output_names)]
        return None

    def move_listing(self, kinds: tuple[str, ...], is_stale: bool) -> list[Operation] | None:
        """Moves a listing from before the first suitable write to after it, or the reverse."""
        for write in self.writes:
            if write.change and write.change.kind in kinds and write.exit_code == 0:
                start = min(other.start for other in self.writes if other.change == write.change)
                earlier = [listing for listing in self.listings if listing.end < start]
                later = [listing for listing in self.listings if listing.start > write.end]
                if earlier and later:
                    source, time = (earlier[-1], write.end) if is_stale else (later[0], start)
                    time += 1e-6 if is_stale else -1e-6
                    return [*self.writes, replace(source, start=time, end=time)]
        return None

    def hide_shown_batch(self) -> list[Operation] | None:
        """Without acknowledgments, only the earlier reads show that the last one is stale."""
        listings = sorted(self.listings[:30], key=lambda listing: listing.end)
        end = listings[-1].end
        writes = [replace(write, end=end + 3) for write in self.writes]
        return [*writes, *listings, replace(listings[0], start=end + 1, end=end + 2)]

    def redefine_freeze(self) -> list[Operation] | None:
        """Two listings with different batches become reads of a freeze that took the whole run."""
        first, last = self.listings[0], self.listings[:30][-1]
        for write in self.writes:
            if write.change and write.change.kind == "freeze":
                query = Query("samples", freeze=write.change.name)
                freeze = replace(write, start=0, end=last.end)
                base = [operation for operation in self.writes if operation.change != write.change]
                return [*base, freeze, replace(first, query=query), replace(last, query=query)]
        return None

    def set_exit_code(self, candidates: list[Operation], exit_code: int) -> list[Operation] | None:
        altered = [replace(o, exit_code=exit_code, stderr="timeout") for o in candidates[:1]]
        return self.writes + altered if altered else None

    def list_failure_alterations(self) -> Iterator[Alteration]:
        for name, pattern, replacement in (
            ("wrong call before a failure", REFERENCE_CALL, r"\g<1>7\2"),
            ("lost row before a failure", r"(?m)^chr.*\n(?=(chr.*\n){20})", ""),
        ):
            yield Alteration(name, "P4", self.replace_text(self.failed_views, pattern, replacement))

    def replace_query(self, reads: list[Operation], **values: Any) -> list[Operation] | None:
        """Alters the last of `reads`, which is the least likely to overlap a write."""
        for read in reversed(reads):
            if read.query and not read.backup:
                return [*self.writes, replace(read, query=replace(read.query, **values))]
        return None

    def list_option_alterations(self) -> Iterator[Alteration]:
        queries = [(read, read.query) for read in self.reads if read.query]
        for name in ("variants", "bounds", "all_sites"):
            reads = [read for read, query in queries if getattr(query, name)]
            operations = self.replace_text(reads, r"(?m)^chr.*\n", "")
            yield Alteration(f"lost row with {name}", "P4", operations)
        reads = [read for read, query in queries if UNKNOWN_VARIANT[0] in query.variants]
        operations = self.replace_query(reads, force_variants=False)
        yield Alteration("unknown variant accepted", "P4", operations)
        refused_queries = [refusal.query for refusal in self.mask_refusals]
        reads = [
            r for r, query in queries if replace(query, absent_mask_field="") in refused_queries
        ]
        operations = self.replace_query(reads, absent_mask_field="")
        yield Alteration("absent mask field accepted", "P4", operations)
        operations = self.replace_query(self.mask_refusals, absent_mask_field="keep")
        yield Alteration("kept mask field refused", "P5", operations)

    def list_backup_alterations(self) -> Iterator[Alteration]:
        views = [read for read in self.restored_reads if read.arguments[0] == "view"]
        operations = self.replace_text(views, REFERENCE_CALL, r"\g<1>1\2")
        yield Alteration("wrong restored call", "P7", operations)
        listings = [read for read in self.restored_reads if read.query == Query("samples")]
        operations = self.replace_text(listings, r".*\n", "")
        yield Alteration("partly restored batch", "P7", operations)
        yield Alteration("failed restored read", "P7", self.set_exit_code(views, 1))
        restores = [w for w in self.writes if w.change and w.change.kind == "restore"]
        yield Alteration("failed restore", "P7", self.set_exit_code(restores[-1:], 1))
        checks = [w for w in self.writes if w.change and w.change.kind == "verify" and w.exit_code]
        yield Alteration("damaged backup verified", "refusal", self.set_exit_code(checks, 0))
        if listings and listings[0].backup != listings[-1].backup:
            first, last = listings[0], listings[-1]
            stale, early = replace(first, backup=last.backup), replace(last, backup=first.backup)
            yield Alteration("stale backup", "P7", [*self.writes, stale])
            yield Alteration("backup has later changes", "P7", [*self.writes, early])
            # A backup that took the whole run may have either state, but not both.
            writes = [
                replace(w, start=0) if w.change and w.change.name == last.backup else w
                for w in self.writes
            ]
            yield Alteration("backup has two snapshots", "P7", [*writes, stale, last])

    def list_alterations(self) -> Iterator[Alteration]:
        for name, promise, command, output, pattern, replacement in OUTPUT_ALTERATIONS:
            reads = [
                read
                for read in self.reads
                if read.query
                and (read.query.command, read.query.output) == (command, output)
                and bool(read.query.shard_count) == (promise == "shards")
            ]
            yield Alteration(name, promise, self.replace_text(reads, pattern, replacement))
        yield from self.list_failure_alterations()
        yield from self.list_option_alterations()
        yield from self.list_backup_alterations()
        commits = ("ingest", "commit")
        yield Alteration("stale read", "P1/P3", self.move_listing(commits, is_stale=True))
        yield Alteration("uncommitted batch", "P2", self.move_listing(commits, is_stale=False))
        for kind in ("withdraw-samples", "withdraw-batch"):
            yield Alteration(f"undone {kind}", "withdrawal", self.move_listing((kind,), True))
        yield Alteration("batch disappears", "P2", self.hide_shown_batch())
        yield Alteration("freeze changes", "freeze", self.redefine_freeze())
        yield Alteration("failed read", "P5", self.set_exit_code(self.reads, 1))
        acknowledged_writes = [write for write in self.writes if write.exit_code == 0]
        yield Alteration("failed write", "P5", self.set_exit_code(acknowledged_writes, 1))
        restripes = [w for w in acknowledged_writes if w.change and w.change.kind == "restripe"]
        yield Alteration("failed restripe", "P5", self.set_exit_code(restripes, 1))
        refused_writes = [write for write in self.writes if write.change and write.change.must_fail]
        yield Alteration(
            "accepted incomplete commit", "refusal", self.set_exit_code(refused_writes, 0)
        )
        yield Alteration(
            "revoked user served", "revocation", self.set_exit_code(self.refused_reads, 0)
        )


def check_alterations(record: RecordDirectory, operations: list[Operation]) -> dict[str, list[str]]:
    """Returns the names of the alterations by outcome."""
    outcomes: dict[str, list[str]] = {"reported": [], "inapplicable": [], "undetected": []}
    source = AlterationSource(record, operations)
    for alteration in source.list_alterations():
        outcome = "inapplicable"
        if alteration.operations:
            violations = check_record(record, alteration.operations, 1, source.listings).violations
            is_reported = any(text.startswith(f"{alteration.promise}:") for text in violations)
            outcome = "reported" if is_reported else "undetected"
        outcomes[outcome].append(alteration.name)
    return outcomes
