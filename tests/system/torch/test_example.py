"""The figures that examples/ddp/share_a_link.py reports."""

import runpy
from pathlib import Path

import pytest

EXAMPLE = runpy.run_path(str(Path(__file__).parents[3] / "examples" / "ddp" / "share_a_link.py"))


@pytest.mark.parametrize(
    ("lost", "expected"),
    [
        ([0] * 60, 0),
        ([60] * 4 + [1] * 56, 4),
        ([60] * 4 + [1] * 20 + [30] + [1] * 35, 4),  # One slow iteration is no relapse.
        ([60] * 4 + [1] * 6 + [60] * 10 + [1] * 40, 20),
        ([60] * 4 + [1] * 6 + [60] * 50, None),
        ([60] * 50 + [1] * 10, None),
    ],
)
def test_settled_means_that_the_jobs_stayed_settled(lost, expected):
    assert EXAMPLE["settled_after"](lost, 10) == expected
