"""Compiles the C++ half of the backend against the installed PyTorch."""

from __future__ import annotations

import concurrent.futures
import importlib.resources
import os
import shlex
import subprocess
import sys
import sysconfig
from pathlib import Path

import torch

# `make test-torch` reads these two, and tests both. A later PyTorch is tried, and an earlier one is refused.
OLDEST = "2.7"
NEWEST = "2.13"
_SOURCES = Path(__file__).parent / "csrc"
_MAX_UNITS = 4


def check_version() -> None:
    if torch.__version__ < f"{OLDEST}.0.dev0":  # PyTorch's version compares by its numbers.
        raise RuntimeError(f"taketurns: the backend needs PyTorch {OLDEST} or later, and this is {torch.__version__}")


def inputs() -> list[Path]:
    """Those of our own files that decide the result."""
    return [Path(__file__), *sorted(_SOURCES.iterdir()), *sorted((_package() / "include").rglob("*.h"))]


def build(folder: Path, log: Path) -> Path:
    """Returns the extension, in `folder`. If the compiler fails, its output goes to `log`."""
    from torch.utils.cpp_extension import include_paths  # It is slow to import.

    print(f"taketurns: compiling the backend for PyTorch {torch.__version__}, once", file=sys.stderr, flush=True)
    includes = [_package() / "include", *include_paths(), sysconfig.get_path("include")]
    flags = ["-std=c++20", "-O1", "-fPIC", "-fvisibility=hidden", *(f"-isystem{include}" for include in includes)]
    libraries = [
        *(_package() / "lib").glob("libtaketurns.so.*"),
        *(Path(torch.__file__).parent / "lib" / f"lib{name}.so" for name in ("c10", "torch_cpu", "torch_python")),
    ]
    # Reading PyTorch's headers takes most of the time, so each core compiles its share of the sources as one.
    sources = sorted(_SOURCES.glob("*.cpp"))
    units = [folder / f"unit{index}.cpp" for index in range(min(_MAX_UNITS, len(os.sched_getaffinity(0))))]
    for index, unit in enumerate(units):
        unit.write_text("".join(f'#include "{source.name}"\n' for source in sources[index :: len(units)]))
    linked = folder / "backend.so"
    try:
        with concurrent.futures.ThreadPoolExecutor(len(units)) as pool:
            list(pool.map(lambda unit: _run(*flags, "-iquote", _SOURCES, "-c", unit, "-o", f"{unit}.o"), units))
        _run("-shared", "-s", *(f"{unit}.o" for unit in units), *libraries, "-o", linked)
    except subprocess.CalledProcessError as error:
        log.write_bytes(error.stdout)
        raise RuntimeError(
            f"taketurns: the backend did not compile for PyTorch {torch.__version__}. It needs GCC 11 or later, and "
            f"is tested with PyTorch {OLDEST} to {NEWEST}. The compiler's output is in {log}"
        ) from None
    return linked


def _package() -> Path:
    return Path(str(importlib.resources.files("taketurns")))


def _run(*arguments: str | Path) -> None:
    command = shlex.split(os.environ.get("CXX") or "c++")
    try:
        subprocess.run([*command, *arguments], check=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    except OSError as error:
        raise RuntimeError(
            f"taketurns: this wheel was not built beside PyTorch {torch.__version__}, so the backend needs a C++20 "
            f"compiler, and {command[0]} cannot be run: {error.strerror}"
        ) from None
