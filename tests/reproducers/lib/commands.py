"""The program's commands, for scripts that are a plain list of steps. Importing it isolates the script."""

import os
import shutil  # noqa: F401 (for the scripts)
import signal  # noqa: F401
import subprocess as sp
import sys  # noqa: F401
import tempfile  # noqa: F401
import threading
import time

from lib import rig
from lib.harness import *

rig.set_up()
T = str(rig.PROGRAM)
OLD = os.environ.get("OLD_TAKETURNS")
WORK = os.environ["WORK"]
AT = "127.0.0.1:9000"


def read(path):
    with open(path, "rb") as file:
        return file.read()


def write(path, data):
    with open(path, "wb") as file:
        file.write(data.encode() if isinstance(data, str) else data)


def same(one, other):
    return os.path.exists(one) and os.path.exists(other) and read(one) == read(other)


def until(condition, what, seconds=20):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            cannot(f"waited in vain until {what}")
        time.sleep(0.002)


class Process(rig.Process):
    def __init__(self, command, env=None, **options):
        super().__init__(*command, env={**os.environ, **(env or {})}, **options)

    def wait(self, seconds=40):
        """Returns the exit code, or None if it is still running."""
        try:
            return self.child.wait(seconds)
        except sp.TimeoutExpired:
            return None

    code = property(lambda self: self.child.poll())
    last_error = property(lambda self: (self.err.strip().splitlines() or [""])[-1])


def taketurns(*arguments, seconds=80, **options):
    process = Process([T, *arguments], **options)
    if process.wait(seconds) is None:
        cannot(f"taketurns {arguments[0]} did not end")
    return process


def recv(*more, state="recv-state", out="copy", at=AT, timeout="4s", program=T, **options):
    return Process(
        [program, "recv", "--listen", at, "--key", "key", "--state", state, "--out", out, "--timeout", timeout, *more],
        **options,
    )


def send(*more, state="send-state", file="data", to=AT, timeout="4s", program=T, **options):
    return Process(
        [program, "send", "--to", to, "--key", "key", "--state", state, "--timeout", timeout, *more, file], **options
    )


def transfer():
    """Moves `data` to `copy`, with no fault."""
    receiver, sender = recv(), send()
    if (sender.wait(), receiver.wait()) != (0, 0) or not same("data", "copy"):
        cannot(f"a plain transfer failed: {sender.err} {receiver.err}")


def transfer_part(size):
    """Moves at least `size` bytes of `data` to `copy`, and kills both ends. Returns how many were acknowledged."""
    receiver, sender = recv(), send("--burst", "1MB", "--every", "100ms")
    until(lambda: sender.acked >= size, "part of the file was acknowledged")
    sender.kill()
    receiver.kill()
    return sender.acked


def batch(names, own_ports=False, senders_delay=0):
    """Runs a loop of recv beside a loop of send, which each stop at a failure. Returns the exit codes by end and
    name."""
    codes = {}

    def loop(end):
        for index, name in enumerate(names):
            at = f"127.0.0.1:{9000 + index * own_ports}"
            options = {"state": f"{end}-{name}", "timeout": "5s"}
            process = recv(at=at, out=f"{name}.copy", **options) if end == "recv" else send(to=at, file=name, **options)
            codes[end, name] = process.wait()
            if codes[end, name] != 0:
                return

    receiving = threading.Thread(target=loop, args=("recv",))
    receiving.start()
    time.sleep(senders_delay)
    loop("send")
    receiving.join()
    return codes


def disk(path, calls, delay_ms=None, hold=None):
    """The environment of a process whose disk is slow or hangs. See disk.c."""
    if not os.path.exists("disk.so"):
        sh(f"cc -shared -fPIC -O1 '{LIB}/disk.c' -o disk.so -ldl")
    env = {"LD_PRELOAD": os.path.abspath("disk.so"), "DISK_PATH": path, "DISK_CALLS": calls}
    if delay_ms:
        env["DISK_DELAY"] = str(delay_ms)
    if hold:
        env["DISK_HOLD"] = os.path.abspath(hold)
    return env
