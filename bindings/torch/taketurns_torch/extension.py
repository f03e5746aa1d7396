"""Compiles the C++ half of the backend for the installed PyTorch, whose binary interface changes with every release."""

from __future__ import annotations

import atexit
import concurrent.futures
import fcntl
import functools
import hashlib
import importlib.util
import os
import shlex
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path
from types import ModuleType

import torch

MODULE = "taketurns_torch_native"
SOURCES = Path(__file__).parent / "csrc"


@functools.cache
def load() -> ModuleType:
    """The extension, which is compiled if the cache lacks it."""
    library = _library_folder()
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "taketurns", "torch")
    path = cache / f"{_fingerprint(library)}.so"
    if not path.exists():
        cache.mkdir(parents=True, exist_ok=True)
        with open(cache / "lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)  # All the ranks of a machine come here at once.
            if not path.exists():
                _compile(library, path)
    spec = importlib.util.spec_from_file_location(MODULE, path)
    assert spec and spec.loader
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    atexit.register(module.close_at_exit)
    return module


def _library_folder() -> Path:
    spec = importlib.util.find_spec("taketurns")
    if not spec or not spec.origin:
        raise RuntimeError("taketurns: the backend needs the Python package taketurns, which is not installed")
    return Path(spec.origin).parent


def _fingerprint(library: Path) -> str:
    digest = hashlib.sha256(f"{torch.__version__} {torch.__file__} {sys.version} {library}".encode())
    for file in sorted([Path(__file__), *SOURCES.iterdir(), *(library / "include").rglob("*.h")]):
        digest.update(file.read_bytes())
    return digest.hexdigest()[:24]


def _compile(library: Path, target: Path) -> None:
    from torch.utils.cpp_extension import include_paths, library_paths

    print(f"taketurns: compiling the backend for PyTorch {torch.__version__}, once", file=sys.stderr, flush=True)
    includes = [library / "include", *include_paths(), sysconfig.get_path("include")]
    flags = ["-std=c++20", "-O1", "-fPIC", "-fvisibility=hidden", *(f"-isystem{folder}" for folder in includes)]
    folders = [library / "lib", *library_paths()]
    linking = [flag for folder in folders for flag in (f"-L{folder}", "-Xlinker", f"-rpath={folder}")]
    libraries = ["-ltaketurns", "-lc10", "-ltorch_cpu", "-ltorch_python"]
    with tempfile.TemporaryDirectory(dir=target.parent) as scratch:
        objects = {source: Path(scratch, f"{source.stem}.o") for source in SOURCES.glob("*.cpp")}
        with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(lambda source: _run_compiler(*flags, "-c", source, "-o", objects[source]), objects))
        linked = Path(scratch, target.name)
        _run_compiler("-shared", *objects.values(), *linking, *libraries, "-o", linked)
        linked.rename(target)


def _run_compiler(*arguments: str | Path) -> None:
    compiler = shlex.split(os.environ.get("CXX") or "c++")
    try:
        subprocess.run([*compiler, *arguments], check=True, capture_output=True, text=True)
    except FileNotFoundError:
        raise RuntimeError(f"taketurns: the backend needs a C++20 compiler, and {compiler[0]} is missing") from None
    except subprocess.CalledProcessError as error:
        raise RuntimeError(f"taketurns: the backend did not compile:\n{error.stderr[-4000:]}") from None
