"""The record of open faults agrees with the tests and reproducers that are expected to fail."""

import fnmatch
import re
import runpy
import tomllib
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[3]
PAGE = (ROOT / "tests/open-faults.md").read_text()
RUNNER = runpy.run_path(str(ROOT / "tests/reproducers/run.py"))


def sources(pattern: str) -> str:
    return "\n".join(path.read_text() for path in (ROOT / "tests").rglob(pattern))


@pytest.fixture(scope="module")
def expected_failures() -> list[str]:
    tests = re.findall(r"^TEST\w*\((\w+),\s+(\w+)\)(.*\n(?:(?:[ #].*)?\n)*)", sources("*_test.cpp"), re.M)
    marked = [f"{suite}.{name}" for suite, name, body in tests if re.search(r"expect_(known_fault|at_most)\(", body)]
    return marked + re.findall(r"^@pytest\.mark\.xfail.*?^def (\w+)", sources("test_*.py"), re.M | re.S)


@pytest.fixture(scope="module")
def patterns() -> list[str]:
    """The tests in the last column, other than those of which it says what else they check."""
    cells = "\n".join(re.findall(r"([^|\n]*)\|$", PAGE, re.M))
    return re.findall(r"`([A-Z]\w*\.[\w*]+|test_[\w*]+)`(?! checks)", cells)


def test_every_open_reproducer_is_described() -> None:
    text = (ROOT / "tests/reproducers/open.toml").read_text()
    assert set(re.findall(r"^# .*\n([a-z-]+) = ", text, re.M)) == set(tomllib.loads(text))


def test_it_names_every_expected_failure(expected_failures, patterns) -> None:
    assert [test for test in expected_failures if not any(fnmatch.fnmatch(test, each) for each in patterns)] == []


def test_every_test_that_it_names_is_an_expected_failure(expected_failures, patterns) -> None:
    assert [pattern for pattern in patterns if not fnmatch.filter(expected_failures, pattern)] == []


def test_every_listed_reproducer_exists() -> None:
    assert RUNNER["listed_scripts"]()["steady"]  # It exits at a name that has no script.


@pytest.mark.parametrize(("marks", "accepted"), [([], [0]), (["open"], [1]), (["open", "chance"], [0, 1, 3])])
def test_the_runner_accepts_only_the_expected_exits(marks, accepted) -> None:
    assert [code for code in (0, 1, 2, 3, 4, -9, None) if not RUNNER["outcome_of"](code, marks).isupper()] == accepted
