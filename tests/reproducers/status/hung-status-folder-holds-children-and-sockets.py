#!/usr/bin/env -S python3 -B
"""U3: the status folder's server takes the closing of a file, and never answers. A child that the job forks then never
ends. When the job is killed, its port stays open, so no peer sees the death and no successor can listen there.
CONTROL=1 has a folder that answers."""

import os
import socket
import time
from pathlib import Path

from lib.rig import CONTROL, PROGRAM, Process, cannot, play, sh

JOB = """
import os, time, taketurns as tt
endpoint = tt.Endpoint(tt.Key.generate(), "127.0.0.1:7000")
while not os.path.exists("go"):
    time.sleep(0.01)
if os.fork() == 0:
    os._exit(0)
os.wait()
os.mkdir("joined")
time.sleep(100)
"""


def comes_true(condition):
    deadline = time.monotonic() + 20
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.01)
    return condition()


def is_port_free():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        try:
            probe.bind(("127.0.0.1", 7000))
        except OSError:
            return False
    return True


def script():
    from slow_folder import SlowFolder

    folder = SlowFolder("/run/status")
    folder.delay = 0 if CONTROL else 70
    variables = {"TAKETURNS_STATUS_DIR": "/run/status", "PYTHONPATH": PROGRAM.parent / "python"}
    job = Process("/usr/bin/python3", "-c", JOB, env={**os.environ, **variables})
    if not CONTROL and not folder.is_waited_for.wait(20):
        cannot(f"no status file was written: {job.err}")
    Path("go").touch()
    has_joined = comes_true(Path("joined").exists)
    job.child.kill()
    is_free = comes_true(is_port_free)
    sh("umount -f -l /run/status")
    return not (has_joined and is_free), f"the child ended: {has_joined}; the killed job's port was freed: {is_free}"


play(script, needs_root=True)
