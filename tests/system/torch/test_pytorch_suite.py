import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ranks

PARTS = 2


def run_part(part):
    command = [sys.executable, "-B", Path(__file__).with_name("pytorch_suite.py"), "taketurns", str(part), str(PARTS)]
    return int(subprocess.check_output(command, env=ranks.environment(), timeout=3 * ranks.PATIENCE).split()[-1])


def test_pytorch_s_own_tests_pass():
    with ThreadPoolExecutor(PARTS) as pool:
        assert sum(pool.map(run_part, range(PARTS))) >= 100  # The rest need GPUs.
