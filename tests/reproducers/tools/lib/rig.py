"""What the scripts in this folder share: namespaces and a folder of their own, and the program's commands."""

import contextlib
import itertools
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

PROGRAM = Path(os.environ.get("TAKETURNS", "build/taketurns")).resolve()
CONTROL = os.environ.get("CONTROL") == "1"
MB = 1_000_000
cleanup = contextlib.ExitStack()
_numbers = itertools.count()


def cannot(why):
    print("cannot set up:", why)
    sys.exit(2)


def sh(command):
    done = subprocess.run(command, shell=True, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        cannot(f"{command}: {done.stdout}{done.stderr}")
    return done.stdout


def until(condition, what, seconds=20):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            cannot(f"waited in vain until {what}")
        time.sleep(0.002)


class Process:
    """A command whose standard output and error go to files."""

    def __init__(self, *command, **options):
        number = next(_numbers)
        self._out, self._err = Path(f"{number}.out").resolve(), Path(f"{number}.err").resolve()
        with self._out.open("w") as out, self._err.open("w") as err:
            self.child = subprocess.Popen([str(word) for word in command], stdout=out, stderr=err, **options)
        cleanup.callback(self.kill)

    def wait(self, seconds=40):
        try:
            return self.child.wait(seconds)
        except subprocess.TimeoutExpired:
            return cannot(f"{self.child.args} did not end")

    def kill(self):
        self.child.kill()
        self.child.wait()

    @property
    def out(self):
        return self._out.read_text(errors="replace")

    @property
    def err(self):
        return self._err.read_text(errors="replace").strip()

    @property
    def acked(self):
        return max((int(word) for word in self.out.split() if word.isdigit()), default=0)


def taketurns(*arguments, **options):
    process = Process(PROGRAM, *arguments, **options)
    process.wait()
    return process


def recv(*more, out="copy", state="recv-state"):
    options = ["--key", "key", "--state", state, "--timeout", "4s", *more]
    return Process(PROGRAM, "recv", "--listen", "127.0.0.1:9000", "--out", out, *options)


def send(*more, file="data", state="send-state"):
    options = ["--key", "key", "--state", state, "--timeout", "4s", *more]
    return Process(PROGRAM, "send", "--to", "127.0.0.1:9000", *options, file)


def play(script, needs_root=False):
    """Runs `script`, which returns whether the fault showed and a figure, and exits with the verdict."""
    if not os.access(PROGRAM, os.X_OK):
        cannot("TAKETURNS does not name the program")
    if not os.environ.pop("HAS_OWN_NAMESPACES", None):
        unshare = ["unshare", "-mn" if needs_root else "-rmn"]
        sh(" ".join([*unshare, "true"]))
        os.environ["HAS_OWN_NAMESPACES"] = "1"
        os.execvp("unshare", [*unshare, sys.executable, "-B", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with cleanup:
            os.chdir(cleanup.enter_context(tempfile.TemporaryDirectory()))
            sh("ip link set lo up")
            Path("key").touch(0o600)
            Path("key").write_text(taketurns("keygen").out)
            is_broken, figure = script()
    except Exception:
        cannot(traceback.format_exc())
    print(figure)
    sys.exit(1 if is_broken else 0)
