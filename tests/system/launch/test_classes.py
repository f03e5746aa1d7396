"""Acks pass a queue of data where ports have classes. The queue lasts far longer than a busy machine's stalls."""

import csv
import os
import subprocess
from statistics import median

import pytest

# Two flows of Reno keep the queue from b to a at least half full.
SCENARIO = """
duration = "6s"
[fabric]
nic = "8Mbit"
buffer = "400ms"
classes = {classes}
links = [{{ between = ["a", "b"], rate = "2Mbit" }}]
[[job]]
name = "small"
workers = ["a", "b"]
pattern = "pairs"
compute = "50ms"
burst = "1KB"
start = "2s"
[[job]]
name = "opposite"
count = 2
workers = ["b", "a"]
pattern = "pairs"
compute = "0ms"
burst = "800KB"
stop = "1s"
policy = "mltcp"
"""


def time_to_ack(folder, fabric, classes):
    (folder / "case.toml").write_text(SCENARIO.format(classes=classes))
    command = [os.environ["TAKETURNS_PROGRAM"], "run", "case.toml", "--out", "out", "--fabric", fabric]
    subprocess.run(command, cwd=folder, check=True, capture_output=True, timeout=120)
    log = list(csv.DictReader((folder / "out/logs/worker-0.csv").read_text().splitlines()))
    sent, acked = ([int(row["nanoseconds"]) for row in log if row["kind"] == kind] for kind in ("sent", "acknowledged"))
    return median(end - start for start, end in zip(sent, acked, strict=False) if start < 5e9)


@pytest.mark.parametrize("fabric", ["software", "kernel"])
def test_acks_pass_data(tmp_path, fabric):
    if fabric == "kernel" and subprocess.run(["unshare", "-Urn", "true"]).returncode != 0:
        pytest.skip("user namespaces are not allowed")
    assert time_to_ack(tmp_path, fabric, 2) < time_to_ack(tmp_path, fabric, 1) / 2
