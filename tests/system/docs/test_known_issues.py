"""The table of known issues agrees with the reproducers that are expected to fail."""

import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]


def test_it_names_exactly_the_open_reproducers() -> None:
    named = re.findall(r"\[([a-z-]+)\](?!\()", (ROOT / "docs/known-issues.md").read_text())
    assert set(named) == set(tomllib.loads((ROOT / "tests/reproducers/open.toml").read_text()))
