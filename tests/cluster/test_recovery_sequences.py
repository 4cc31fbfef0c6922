"""Seeded sequences of changes, backups, restripes and forced recoveries agree with a model."""

import contextlib
import itertools
import os
import random
from dataclasses import dataclass, field

import pytest

from harness.chunk_files import list_chunk_files
from harness.forced_recoveries import recover_with_files, recover_without_files
from harness.literal_batches import COMMON_KEYS, write_literal_batch

SEEDS = [int(seed) for seed in os.environ.get("FIDELIS_SEED", "1,2").split(",")]
OMISSION_COUNT = 3
CHANGES_PER_PHASE = 4


@dataclass
class ModelBatch:
    name: str
    attempt_id: str
    # The DP of each sample that is not withdrawn. No two cells have the same.
    depths: dict[str, int]
    is_visible: bool = True
    freezes: set[str] = field(default_factory=set)


class ModelStore:
    """Applies each step to `cluster` and to its own list of batches."""

    def __init__(self, cluster, backup_directory, seed):
        self.cluster = cluster
        self.backup_directory = backup_directory
        self.generator = random.Random(seed)
        self.numbers = itertools.count(1)
        self.batches = []
        self.freezes = []
        self.withdrawn_names = set()

    def list_visible_batches(self):
        return [batch for batch in self.batches if batch.is_visible]

    def list_attempt_ids(self):
        return {path.name.split("-")[0] for path in list_chunk_files(self.cluster)}

    def add_attempt(self, *arguments):
        """Returns the ID of the attempt that the command commits."""
        former_ids = self.list_attempt_ids()
        self.cluster.run_command(*arguments)
        (attempt_id,) = self.list_attempt_ids() - former_ids
        return attempt_id

    def ingest_batch(self):
        taken_names = {name for batch in self.batches for name in batch.depths}
        names = sorted(self.withdrawn_names - taken_names)[:2]
        names += [f"sample{next(self.numbers)}" for _ in range(3)]
        depths = {name: next(self.numbers) for name in names}
        batch_name = f"batch{next(self.numbers)}"
        record = "100 A G . . GT:DP" + "".join(f" 0/1:{depth}" for depth in depths.values())
        keys = [*COMMON_KEYS, "FORMAT DP 1 Integer"]
        path = write_literal_batch(self.cluster.directory / "batch.vcf", names, [record], keys)
        attempt_id = self.add_attempt("ingest", "--batch", batch_name, "--allow-reused-names", path)
        self.batches.append(ModelBatch(batch_name, attempt_id, depths))

    def withdraw_sample(self):
        batch = self.generator.choice(self.batches)
        if len(batch.depths) < 2:
            return
        name = next(iter(batch.depths))
        arguments = ("withdraw", "--yes", "--allow-reused-names", name)
        is_accepted = batch.is_visible or name in self.withdrawn_names
        result = self.cluster.run_command(*arguments, check=False)
        assert (result.returncode == 0) == is_accepted, result.stderr
        if is_accepted:
            del batch.depths[name]
            self.withdrawn_names.add(name)

    def withdraw_batch(self):
        if len(self.list_visible_batches()) > 2:
            batch = self.generator.choice(self.list_visible_batches())
            self.cluster.run_command("withdraw", "--yes", "--batch", batch.name)
            self.batches.remove(batch)

    def create_freeze(self):
        self.freezes.append(f"freeze{next(self.numbers)}")
        self.cluster.run_command("freeze", "create", self.freezes[-1])
        for batch in self.list_visible_batches():
            batch.freezes.add(self.freezes[-1])

    def create_backup(self):
        # It commits, and exits with 1, while a withdrawn or omitted batch needs a decision.
        self.cluster.run_command("backup", "create", self.backup_directory, check=False)

    def restripe_batches(self):
        self.cluster.machine_count += 1
        self.cluster.start_cluster()
        self.cluster.wait_for_chunks()
        self.cluster.run_command("admin", "restripe", "--yes")

    def apply_changes(self):
        changes = [self.ingest_batch, self.withdraw_sample, self.create_freeze] * 2
        changes += [self.withdraw_sample, self.withdraw_batch, self.create_backup]
        for change in self.generator.choices(changes, k=CHANGES_PER_PHASE):
            print(change.__name__)
            change()
            self.check_cells()

    @contextlib.contextmanager
    def omit_batch(self):
        """Afterwards a recovery or a restore returns the batch."""
        self.cluster.wait_for_chunks()
        self.create_backup()
        batch = self.generator.choice(self.batches)
        is_restored = self.generator.random() < 0.5
        print(f"omitting {batch} {is_restored=}")
        paths = list_chunk_files(self.cluster, f"{batch.attempt_id}-*")
        contents = recover_without_files(self.cluster, paths)
        batch.is_visible = False
        yield
        if is_restored:
            arguments = ("backup", "restore", self.backup_directory, "--yes", "--batch", batch.name)
            batch.attempt_id = self.add_attempt(*arguments)
        else:
            recover_with_files(self.cluster, contents)
        batch.is_visible = True
        self.check_cells()

    def check_cells(self):
        for freeze in [None, *self.freezes]:
            expected = [
                (name, f"0/1:{depth}")
                for batch in self.list_visible_batches()
                if freeze is None or freeze in batch.freezes
                for name, depth in batch.depths.items()
            ]
            options = [f"--freeze={freeze}"] if freeze else []
            if not expected:
                assert self.cluster.run_command("samples", *options).stdout == ""
                continue
            rows = [row.split()[9:] for row in self.cluster.view_records(*options)]
            assert list(zip(*rows, strict=True)) == expected, f"{freeze=}"


@pytest.mark.parametrize("seed", SEEDS)
def test_store_and_freezes_equal_the_model(cluster, tmp_path, seed):
    store = ModelStore(cluster, tmp_path / "backup", seed)
    for step in (store.ingest_batch, store.withdraw_sample, store.ingest_batch):
        step()
    for index in range(OMISSION_COUNT):
        store.apply_changes()
        if index == 1:
            store.restripe_batches()
        with store.omit_batch():
            store.apply_changes()
