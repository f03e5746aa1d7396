"""Finds the C++ half of the backend for the installed PyTorch, whose binary interface changes with every release.

A wheel that was built beside this PyTorch holds it. Otherwise it is compiled once, and kept in a cache.
"""

from __future__ import annotations

import contextlib
import fcntl
import functools
import hashlib
import importlib.util
import os
import sysconfig
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from types import ModuleType
from typing import Any

import torch

from . import compiler, exiting

MODULE = "taketurns_torch_native"
PREBUILT = Path(__file__).parent / "prebuilt"


@functools.cache
def load() -> ModuleType:
    import taketurns  # noqa: F401  (It loads libtaketurns, as `import torch` has loaded the extension's other needs.)

    spec = importlib.util.spec_from_file_location(MODULE, find_or_compile())
    assert spec and spec.loader
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    exiting.leave_at_exit(module)
    return module


def for_pytorch(function: Callable[..., Any]) -> Callable[..., Any]:
    """Wrap what PyTorch's C++ is to call, since that crashes if an ending Python stops a daemon thread inside."""
    return functools.partial(load().call, function)


def find_or_compile() -> Path:
    compiler.check_version()
    fingerprint = _fingerprint()
    if found := _find(PREBUILT, fingerprint):
        return found
    failures = []
    for cache in _caches():
        try:
            return _find(cache, fingerprint) or _compile_into(cache, fingerprint)
        except OSError as error:
            failures.append(f"{cache}: {error.strerror}")
    raise RuntimeError(f"taketurns: cannot keep the compiled backend ({'; '.join(failures)}); set XDG_CACHE_HOME")


def _caches() -> Iterator[Path]:
    """The user's cache folder and, for when that cannot be written, a private one among the temporary files."""
    usual = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"))
    if usual.is_absolute():
        yield usual / "taketurns" / "torch"
    with contextlib.suppress(OSError):
        spare = Path(tempfile.gettempdir(), f"taketurns-{os.getuid()}")
        spare.mkdir(mode=0o700, exist_ok=True)
        status = spare.lstat()
        if status.st_uid == os.getuid() and not status.st_mode & 0o022:  # Or another user could plant code there.
            yield spare


def _fingerprint() -> str:
    """Of all that the compiled file depends on. It holds no path, since a wheel is installed elsewhere."""
    # Builds of one version, such as PyPI's and conda-forge's, differ in their binary interfaces and in this size.
    build = (Path(torch.__file__).parent / "lib" / "libtorch_python.so").stat().st_size
    digest = hashlib.sha256(f"{torch.__version__} {build} {sysconfig.get_config_var('SOABI')}".encode())
    for file in compiler.inputs():
        digest.update(file.read_bytes())
    return digest.hexdigest()[:24]


def _name(fingerprint: str, file: Path) -> str:
    """A name holds a checksum, since loading a damaged library can crash the process."""
    return f"{fingerprint}-{hashlib.sha256(file.read_bytes()).hexdigest()[:16]}.so"


def _find(folder: Path, fingerprint: str) -> Path | None:
    for file in folder.glob(f"{fingerprint}-*.so"):
        with contextlib.suppress(OSError):
            if file.name == _name(fingerprint, file):
                return file
    return None


def _compile_into(cache: Path, fingerprint: str) -> Path:
    cache.mkdir(parents=True, exist_ok=True)
    with open(cache / "lock", "w") as lock:
        # All the ranks of a machine come here at once. Where the file system has no locks, each compiles for itself.
        with contextlib.suppress(OSError):
            fcntl.flock(lock, fcntl.LOCK_EX)
        if found := _find(cache, fingerprint):
            return found
        with tempfile.TemporaryDirectory(dir=cache) as scratch:
            built = compiler.build(Path(scratch), log=cache / "compiler.log")
            return built.rename(cache / _name(fingerprint, built))
