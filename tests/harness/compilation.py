"""Compiles the C and C++ sources that tests contain."""

from pathlib import Path

from harness.commands import REPOSITORY_DIRECTORY, get_program_path, run_program


def compile_library(directory, source):
    """Returns the path of a library for LD_PRELOAD, compiled from the C text `source`."""
    path = directory / "preload.so"
    run_program("cc", "-shared", "-fPIC", "-O1", "-x", "c", "-o", path, "-", input=source)
    return path


def compile_program(directory: Path, source_text: str) -> Path:
    """Builds a program with the public headers and libfidelis.so, and returns its path."""
    library_directory = get_program_path().parents[1]
    (directory / "main.cc").write_text(source_text)
    run_program(
        *("g++", "-std=c++20", f"-I{REPOSITORY_DIRECTORY / 'include'}", directory / "main.cc"),
        *(f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lfidelis"),
        *("-o", directory / "main"),
    )
    return directory / "main"
