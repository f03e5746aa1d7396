"""The wheel's `taketurns` command, which replaces this process with the program."""

import os
import signal
import sys

PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "taketurns", "lib", "taketurns")


def main() -> None:
    for ignored_by_python in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(ignored_by_python, signal.SIG_DFL)
    os.execv(PATH, [PATH, *sys.argv[1:]])
