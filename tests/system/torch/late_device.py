"""The accelerator of late_device.cpp. Once a process has called add(), this module is its torch.late."""

import contextlib
import ctypes
import fcntl
import functools
import hashlib
import os
import subprocess
import sys
from pathlib import Path

import torch

Stream, Event = functools.partial(torch.Stream, "late"), functools.partial(torch.Event, "late")
_SOURCE = Path(__file__).with_suffix(".cpp")
_COUNTS = "device_limit pinned_limit allowed_copies working_copies copies_to_host copies_to_device pinned_bytes"
_COUNTS += " device_bytes is_stalled working_allocations captured_stream spoiled_captures"


class Knobs(ctypes.Structure):
    _fields_ = [
        *((name, ctypes.c_double) for name in ("lateness", "seconds_per_byte")),
        *((name, ctypes.c_int64) for name in _COUNTS.split()),
    ]


def compiled():
    digest = hashlib.sha256(_SOURCE.read_bytes() + f"{torch.__file__} {torch.__version__}".encode()).hexdigest()[:16]
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "taketurns")
    cache.mkdir(parents=True, exist_ok=True)
    with open(cache / "late-device.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (library := cache / f"late-device-{digest}.so").exists():
            from torch.utils.cpp_extension import include_paths

            flags = ["-std=c++20", "-shared", "-fPIC", *(f"-isystem{folder}" for folder in include_paths())]
            flags.append("-Wl,-soname,libcuda.so.1")
            needs = [Path(torch.__file__).parent / "lib" / f"lib{name}.so" for name in ("c10", "torch_cpu")]
            subprocess.run([os.environ.get("CXX", "c++"), *flags, _SOURCE, *needs, "-o", f"{library}.new"], check=True)
            os.rename(f"{library}.new", library)
    return library


@functools.cache
def _library():
    return ctypes.CDLL(str(compiled()))


@functools.cache
def _knobs():
    _library().late_register.restype = ctypes.POINTER(Knobs)
    return _library().late_register().contents


def add(index=1):
    """Makes this device the current one, and returns the knobs."""
    torch.utils.rename_privateuse1_backend("late")
    torch._register_device_module("late", sys.modules[__name__])
    knobs = _knobs()
    set_device(index)
    return knobs


def stall():
    """The current stream stands still from here on, until the knob is_stalled is cleared."""
    _library().late_stall()


def sleep(seconds):
    _library().late_sleep(ctypes.c_double(seconds))


def is_available():
    return True


is_initialized = is_available


def _is_in_bad_fork():
    return False


def manual_seed_all(seed):
    pass


def device_count():
    return 2


def current_device():
    return torch.accelerator.current_device_index()


def set_device(device):
    torch.accelerator.set_device_index(device)


def current_stream(device=None):
    return torch.accelerator.current_stream(device)


def synchronize(device=None):
    """PyTorch 2.7's own function does nothing for such a device."""
    _library().late_synchronize()


@contextlib.contextmanager
def stream(inner):
    outer = current_stream()
    torch.accelerator.set_stream(inner)
    try:
        yield
    finally:
        torch.accelerator.set_stream(outer)


@contextlib.contextmanager
def capture(inner):
    """As torch.cuda.graph(), though its kernels run."""
    synchronize()
    knobs = _knobs()
    with stream(inner):
        knobs.captured_stream = inner.stream_id
        try:
            yield
        finally:
            knobs.captured_stream = -1
    assert knobs.spoiled_captures == 0
