"""The ways that docs/pytorch.md gives for using the backend under other frameworks."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
import ranks
import torch
from taketurns_torch.compiler import NEWEST

EXAMPLE = Path(__file__).parents[3] / "examples" / "ddp" / "frameworks.py"


@pytest.mark.skipif(torch.__version__ < NEWEST, reason="only the newest environment has the frameworks")
@pytest.mark.parametrize("framework", ["accelerate", "trainer", "lightning"])
def test_both_ranks_learn_the_same_line(framework, tmp_path):
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=2"]
    meeting = ["--master-addr=127.0.0.1", f"--master-port={ranks.free_port()}"]
    output = subprocess.check_output(
        [*torchrun, *meeting, EXAMPLE, framework],
        env=ranks.environment(HF_HUB_OFFLINE="1", HF_HUB_DISABLE_TELEMETRY="1"),
        cwd=tmp_path,
        text=True,
        timeout=ranks.PATIENCE,
    )
    (slope, sent), (other_slope, _) = re.findall(r"slope (\S+) after sending (\d+) bytes", output)
    assert slope == other_slope and float(slope) == pytest.approx(3, abs=0.05) and int(sent) > 0
