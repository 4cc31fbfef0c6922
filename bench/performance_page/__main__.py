"""Writes each template of this directory to the same path under docs/, without its suffix."""

from pathlib import Path

from performance_page.rendering import RESULTS_DIRECTORY, render_files

for name, text in render_files(RESULTS_DIRECTORY).items():
    (Path(__file__).parents[2] / "docs" / name).write_text(text)
