"""Starts Python processes by forking ones that have imported PyTorch, which is most of a short rank's work.

Each running process has a template of its own, so ranks still differ in their addresses and in the hashes of strings.
A forked process ends as a fresh one does, through its exit handlers and the interpreter's shutdown.
"""

import json
import os
import select
import signal
import subprocess
import sys

# Neither Python nor PyTorch reads these before the program runs.
_READ_LATE = ("TAKETURNS_", "MASTER_", "RANK", "WORLD_SIZE", "NOTES_FOLDER", "PYTEST_CURRENT_TEST")
_idle = []


def read_early(environment):
    return {name: value for name, value in environment.items() if not name.startswith(_READ_LATE)}


class Forked:
    """The part of Popen that ranks need. All must be given the same `read_early(environment)`."""

    def __init__(self, code, environment, log):
        self._template = _idle.pop() if _idle else _start_template(read_early(environment))
        self._template.stdin.write(json.dumps([code, environment, str(log), os.getcwd()]).encode() + b"\n")
        self._pid = self._code = None

    def wait(self, timeout=None):
        if self._code is None:
            self._find_pid()
            if not select.select([self._template.stdout], [], [], timeout)[0]:
                raise subprocess.TimeoutExpired(f"process {self._pid}", timeout)
            self._code = int(self._template.stdout.readline())
            _idle.append(self._template)
        return self._code

    def kill(self):
        if self._code is None:
            os.kill(self._find_pid(), signal.SIGKILL)

    def _find_pid(self):
        self._pid = self._pid or int(self._template.stdout.readline())
        return self._pid


def _start_template(environment):
    command = [sys.executable, "-B", "-c", "import forking; exec(forking.serve())"]
    return subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def serve():
    """Forks once for each line of input, and prints the child's id and then its exit code. A child gets its code."""
    import numpy
    import pytest  # noqa: F401  (Every test file imports it.)
    import torch

    child = None
    for line in sys.stdin:
        if child:
            os.waitpid(child, 0)  # Until now its id could not be reused, so a late kill was harmless.
        if not (child := os.fork()):
            torch.default_generator.seed()
            numpy.random.seed()
            return _become(*json.loads(line))
        print(child, flush=True)
        end = os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
        print(end.si_status if end.si_code == os.CLD_EXITED else -end.si_status, flush=True)
    os._exit(0)


def _become(code, environment, log, folder):
    with open(os.devnull) as nothing, open(log, "w") as output:
        for source, target in ((nothing, 0), (output, 1), (output, 2)):
            os.dup2(source.fileno(), target)
    os.environ.update(environment)
    os.chdir(folder)
    return code
