"""The header of an inventory may be a comment."""

import tomllib

import pytest

from harness.commands import get_program_path, run_program


@pytest.mark.parametrize("prefix", ["#", "# ", "# name and address of each host\n"])
def test_commented_header_names_the_columns(tmp_path, prefix):
    """Regression test for W130."""
    rows = "".join(f"h{index}.invalid h{index} /a\n" for index in range(14))
    (tmp_path / "hosts").write_text(f"{prefix}address name directory\n{rows}")
    arguments = [tmp_path / "hosts", "--output-directory", tmp_path / "site"]
    run_program(get_program_path(), "cluster", "configure", *arguments)
    paths = tmp_path.glob("site/config/*/node-0.toml")
    names = {tomllib.loads(path.read_text())["machine"] for path in paths}
    assert names == {f"h{index}" for index in range(14)}
