"""Finds what `make package` built, and runs commands."""

import os
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[3]
BUILD = ROOT / os.environ.get("BUILD", "build")
PYTHON = os.environ.get("PYTHON", "python3")
# Loads the plugin by name as NCCL does, starts it, and prints its name and file.
LOAD_AS_NCCL = """
import ctypes, os
file = f"libnccl-net-{os.environ['NCCL_NET_PLUGIN']}.so"
table = (ctypes.c_void_p * 2).in_dll(ctypes.CDLL(file), "ncclNetPlugin_v8")
assert ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)(table[1])(None) == 0
print(ctypes.string_at(table[0]).decode(), open("/proc/self/maps").read())
"""


def run(*command, **environment):
    result = subprocess.run(command, capture_output=True, text=True, timeout=1800, env=os.environ | environment)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def newest(pattern):
    return max(BUILD.glob(pattern), key=lambda file: file.stat().st_mtime)
