"""The README, the journal and the tests agree on which bugs are open."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
TEST_SOURCE = "".join(path.read_text() for path in ROOT.glob("tests/**/test_*.py"))
TESTED_BUG_IDS = set(re.findall(r"Regression test for ([A-Z]\d+)", TEST_SOURCE))
SCRIPT_TABLES = (ROOT / "tests/reproducers/test_open_bugs.py").read_text()
OPEN_BUG_IDS = {
    *re.findall(r'xfail\(\s*reason="([A-Z]\d+)"', TEST_SOURCE),
    *re.findall(r'"([A-Z]\d+)": "\S+\.py"', SCRIPT_TABLES),
}


def test_readme_lists_the_open_bugs():
    section = (ROOT / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    assert set(re.findall(r"\[(\w+)\]\(journal/bugs/", section)) == OPEN_BUG_IDS


def test_journal_has_each_bug_with_its_status():
    texts = {path.name.split("-")[0]: path.read_text() for path in ROOT.glob("journal/bugs/*.md")}
    bug_ids = TESTED_BUG_IDS | OPEN_BUG_IDS
    assert bug_ids - texts.keys() == set()
    assert {bug_id for bug_id in bug_ids if "Status: open." in texts[bug_id]} == OPEN_BUG_IDS


def test_journal_names_existing_tests():
    text = "".join(path.read_text() for path in ROOT.glob("journal/bugs/*.md"))
    tests = re.findall(r"^- `(tests/\S+\.py)::(\w+)`$", text, re.MULTILINE)
    assert tests
    assert [name for path, name in tests if f"def {name}(" not in (ROOT / path).read_text()] == []
