"""The build refuses an #include across an edge that the source layout forbids."""

import json
import re
import shlex

import pytest

from harness import REPOSITORY_DIRECTORY, get_program_path, run_program

SOURCE_DIRECTORY = REPOSITORY_DIRECTORY / "src"
LIBRARIES = {path.name for path in SOURCE_DIRECTORY.iterdir()}
CLIENT_LIBRARIES = {"ingest", "client", "cli"}
NODE_LIBRARIES = {"storage", "node"}
COORDINATOR_LIBRARIES = {"etcd", "catalog", "maintenance", "coordinator"}


def list_includable_libraries(library):
    """Asks the compiler, with the options of one of the library's files."""
    commands = json.loads((get_program_path().parents[1] / "compile_commands.json").read_text())
    entry = next(entry for entry in commands if f"/src/{library}/" in entry["file"])
    arguments = shlex.split(entry["command"])
    source = ""
    for name in LIBRARIES:
        header = next((SOURCE_DIRECTORY / name).rglob("*.h")).relative_to(SOURCE_DIRECTORY)
        source += f'#if __has_include("{header}")\n{name}\n#endif\n'
    command = [*arguments[: arguments.index("-o")], "-E", "-P", "-x", "c++", "-"]
    return set(run_program(*command, input=source, cwd=entry["directory"]).stdout.split())


@pytest.mark.parametrize(
    ("library", "forbidden_libraries"),
    [
        ("base", LIBRARIES - {"base"}),
        (
            "operators",
            LIBRARIES
            - {"base", "codec", "reed_solomon", "cluster", "model", "matrix", "operators"},
        ),
        ("node", CLIENT_LIBRARIES | COORDINATOR_LIBRARIES),
        ("coordinator", CLIENT_LIBRARIES | NODE_LIBRARIES | {"formats", "query"}),
        ("client", NODE_LIBRARIES | COORDINATOR_LIBRARIES | {"cli"}),
    ],
)
def test_library_cannot_include_forbidden_headers(library, forbidden_libraries):
    includable_libraries = list_includable_libraries(library)
    assert {"base", library} <= includable_libraries
    assert includable_libraries.isdisjoint(forbidden_libraries)


def test_only_base_uses_the_unannotated_mutex():
    """-Wthread-safety checks nothing that a std::mutex guards."""
    paths = [*SOURCE_DIRECTORY.rglob("*.h"), *SOURCE_DIRECTORY.rglob("*.cc")]
    users = [path for path in paths if re.search(r"\bstd::\w*mutex\b", path.read_text())]
    assert users == [SOURCE_DIRECTORY / "base" / "mutex.h"]
