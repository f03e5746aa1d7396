"""Runs functions of a test as separate processes, and ends the test."""

import json
import os
import select
import signal
import sys
import time

import fabric

CONTROL = os.environ.get("CONTROL") == "1"


def say(*values):
    """In a child: reports a value to the test."""
    print(json.dumps(values), flush=True)


def hear():
    """In a child: waits for the test's `tell`."""
    return json.loads(sys.stdin.readline() or os._exit(0))


def dispatch(names):
    """In a child, this runs its function and exits. In the test, it enters the namespaces and returns."""
    if len(sys.argv) > 1:
        names[sys.argv[1]](*json.loads(sys.argv[2]))
        os._exit(0)
    fabric.isolate()


class Child:
    def __init__(self, function, *arguments, host=None, env=None):
        command = [
            *(host.prefix if host else []),
            sys.executable,
            "-B",
            sys.argv[0],
            function.__name__,
            json.dumps(arguments),
        ]
        self.process = fabric.subprocess.Popen(
            command, stdin=-1, stdout=-1, bufsize=0, env={**os.environ, **(env or {})}
        )

    def hear(self, timeout=20):
        """The child's next report, or None."""
        if not select.select([self.process.stdout], [], [], max(timeout, 0))[0]:
            return None
        line = self.process.stdout.readline()
        return json.loads(line) if line else None

    def expect(self, word, timeout=20):
        report = self.hear(timeout)
        if not report or report[0] != word:
            fabric.cannot(f"expected {word}, and got {report}")
        return report[1:]

    def tell(self, value=None):
        self.process.stdin.write(json.dumps(value).encode() + b"\n")

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def kill(self):
        self.process.kill()
        self.process.wait()


def verdict(is_broken, figure):
    print(figure, flush=True)
    os._exit(10 if is_broken else 0)
