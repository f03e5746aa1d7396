"""One node: `node.py FOLDER streams HOST` or `node.py FOLDER KIND JOB RANK`. It records every call and its result."""

import importlib
import os
import sys
import threading
import traceback

from nodes.common import record

MODULES = {
    "rank": "groups",
    "member": "groups",
    "torch": "pytorch",
    "threads": "pytorch",
    "source": "bursts",
    "sink": "bursts",
}


def crash(_):
    record("crash", text=traceback.format_exc())
    os._exit(9)


threading.excepthook = crash
kind, *job, number = sys.argv[2:]
getattr(importlib.import_module(f"nodes.{MODULES.get(kind, kind)}"), f"run_{kind}")(*job, int(number))
