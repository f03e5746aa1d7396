#!/usr/bin/env -S python3 -B
"""The loops of docs/transfer.md move 50 small files, and the sending loop is interrupted before the last one. It is at
once run again from the top, while the receiving loop waits. Each finished file takes it about 0.15 s, in which the
waiting `recv` hears and answers it. That `recv` still counts all of this as silence, and fails with `diverged`. The
timeout is 5 s here. With the default one, 200 files do the same. CONTROL=1 has 5 files."""

import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

NAMES = [f"shard-{number}" for number in range(5 if CONTROL else int(os.environ.get("FILES", 50)))]
TIMEOUT = os.environ.get("TIMEOUT", "5s")


def loop(end, names):
    """Returns the first failure."""
    for name in names:
        file = {"out": f"{name}.copy"} if end is recv else {"file": name}
        process = end("--name", f"step-100/{name}", timeout=TIMEOUT, **file)
        if process.wait(70) != 0:
            return process.last_error
    return ""


os.chdir("/run")
shutil.copy(f"{WORK}/key", "key")
for name in NAMES:
    write(name, os.urandom(1000))
with ThreadPoolExecutor() as pool:
    receiving = pool.submit(loop, recv, NAMES)
    if failure := loop(send, NAMES[:-1]):
        cannot(f"the first run failed: {failure}")
    failures = {"send": loop(send, NAMES), "recv": receiving.result()}
arrived = sum(same(name, f"{name}.copy") for name in NAMES)
verdict(any(failures.values()) or arrived < len(NAMES), f"{arrived} of {len(NAMES)} files arrived: {failures}")
