"""The README, the journal and the tests agree on which bugs are open."""

import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[2]
BUGS = tomllib.loads((ROOT / "tests/regression/bugs.toml").read_text())
OPEN_BUG_IDS = {bug_id for bug_id, bug in BUGS.items() if "status" in bug} | {
    bug_id
    for path in ROOT.glob("tests/**/test_*.py")
    for bug_id in re.findall(r'xfail\(\s*reason="([A-Z]\d+)"', path.read_text())
}


def test_readme_lists_the_open_bugs():
    section = (ROOT / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    assert set(re.findall(r"^\| \[(\w+)\]", section, re.MULTILINE)) == OPEN_BUG_IDS


def test_journal_has_each_bug_with_its_status():
    texts = {path.name.split("-")[0]: path.read_text() for path in ROOT.glob("journal/bugs/*.md")}
    bug_ids = BUGS.keys() | OPEN_BUG_IDS
    assert bug_ids - texts.keys() == set()
    assert {bug_id for bug_id in bug_ids if "Status: open." in texts[bug_id]} == OPEN_BUG_IDS
