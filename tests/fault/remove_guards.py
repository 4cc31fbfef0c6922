"""Shows that the fault suite can fail: builds Fidelis without one guard at a time, and runs the
test that depends on it. The exit code is 0 when the checker reports a violation for each guard.

    build/venv/bin/python tests/fault/remove_guards.py [GUARD...]
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Substitution:
    path: str
    original: str
    replacement: str


@dataclass(frozen=True)
class Guard:
    test: str
    substitutions: list[Substitution]


PAGE_CHECKSUM = Substitution(
    "src/model/page_format.cc", "if (actual != expected) {", "if (false) {"
)
GUARDS = {
    "fsync": Guard(
        "test_machine_faults.py::test_power_cut_of_the_whole_cluster[ingest_only]",
        [Substitution("src/storage/chunk_file.cc", "FIDELIS_TRY(file_.sync_to_disk());", "")],
    ),
    "directory-fsync": Guard(
        "test_machine_faults.py::test_power_cut_of_the_whole_cluster[ingest_only]",
        [
            Substitution(
                "src/storage/chunk_store.cc",
                "Status status = sync_directory(directory_); !status",
                "Status status; !status",
            )
        ],
    ),
    "checksum": Guard(
        "test_corruption.py::test_every_chunk_of_three_machines_is_damaged",
        [PAGE_CHECKSUM],
    ),
    "count-checksum": Guard(
        "test_corruption.py::test_count_bypasses_damaged_genotypes", [PAGE_CHECKSUM]
    ),
    "revision-check": Guard(
        "test_partitions.py::test_partition[isolate_from_servers]",
        [
            Substitution(
                "src/coordinator/planning/query_service.cc",
                "FIDELIS_TRY(context_.quorum.read_snapshot(call.get_arrival_time()))",
                "context_.catalog.get_snapshot()",
            )
        ],
    ),
    "distinct-machines": Guard(
        "test_machine_faults.py::test_killed_machines_with_several_nodes",
        [
            Substitution(
                "src/maintenance/placement/node_selection.cc",
                "ranks.lower_rank(machine, MachineRank::kForbidden);",
                "ranks.lower_rank(machine, MachineRank::kPreferred);",
            ),
            Substitution(
                "src/catalog/catalog.cc",
                "!primary_machines.insert(machine).second || secondary_machine == machine",
                "secondary_machine == machine",
            ),
        ],
    ),
}


def build_without_guard(tree: Path, guard: Guard) -> None:
    originals = {item.path: (tree / item.path).read_text() for item in guard.substitutions}
    for item in guard.substitutions:
        text = (tree / item.path).read_text()
        (tree / item.path).write_text(text.replace(item.original, item.replacement))
    targets = ["--target", "fidelis", "fidelis_fault_shim"]
    for command in (
        ["cmake", "--preset", "release"],
        ["cmake", "--build", "build/release", *targets],
    ):
        subprocess.run(command, cwd=tree, check=True, stdout=subprocess.DEVNULL)
    for path, text in originals.items():
        (tree / path).write_text(text)


def run_guard_test(tree: Path, guard: Guard) -> list[str]:
    """Returns the violations that the test's checker reports."""
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "--tb=short", f"tests/fault/{guard.test}"],
        cwd=tree,
        env={**os.environ, "FIDELIS_BIN_DIRECTORY": str(tree / "build/release/bin")},
        capture_output=True,
        text=True,
        check=False,
    )
    violations = re.findall(r"^E .*?(violation of .*)", result.stdout, re.MULTILINE)
    if not violations:
        print(result.stdout)
    return violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("guards", nargs="*", default=list(GUARDS), help=", ".join(GUARDS))
    undetected_count = 0
    names = parser.parse_args().guards
    with tempfile.TemporaryDirectory() as directory:
        tree = Path(directory) / "tree"
        shutil.copytree(REPOSITORY_DIRECTORY, tree, ignore=shutil.ignore_patterns(".git", "build"))
        for name in names:
            build_without_guard(tree, GUARDS[name])
            violations = run_guard_test(tree, GUARDS[name])
            print(f"without {name}: {violations[0][:300] if violations else 'NOT DETECTED'}")
            undetected_count += not violations
    return 1 if undetected_count else 0


if __name__ == "__main__":
    sys.exit(main())
