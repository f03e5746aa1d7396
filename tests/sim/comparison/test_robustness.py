"""Turns still form under each of the impairments that `bench/compare robustness` plays."""

import os
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
PROGRAM = os.environ.get("TAKETURNS_PROGRAM", ROOT / "build/taketurns")


def test_four_jobs_meet_their_target_and_both_bounds_under_every_impairment(tmp_path):
    command = [sys.executable, "-B", ROOT / "bench/compare", "robustness", "four-jobs", "--seeds", "1", "--jobs", "2"]
    result = subprocess.run([*command, "--program", PROGRAM, "--cache", tmp_path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    for case in ("250us buffer", "1ms buffer", "1% loss", "50 ppm", "rate halved", "exact ties"):
        assert case in result.stdout
