"""Has the groups closed after all exit handlers, and learns whether the program has failed."""

from __future__ import annotations

import atexit
import contextlib
import functools
import multiprocessing
import os
import sys
import threading
from collections.abc import Iterator
from types import FrameType, ModuleType, SimpleNamespace
from typing import Any

# These end a forked worker with os._exit(). Most versions of Python run none of its exit handlers.
_FORKING_MODULES = ("multiprocessing.popen_fork", "multiprocessing.forkserver")
_UNRESERVED_MONITORS = (4, 3)
_exit = SimpleNamespace(code=None)  # As SystemExit's.


def leave_at_exit(native: ModuleType) -> None:
    _watch_for_system_exit(native)
    atexit.register(native.CallWhenFreed(functools.partial(_after_exit_handlers, native)))


def leave_with_this_worker(native: ModuleType) -> None:
    """Does the same if this process is a worker of `multiprocessing`, once its threads have ended."""
    if multiprocessing.parent_process() is not None:
        _watch_worker(native, os.getpid())


def _leave(native: ModuleType, *, has_failed: bool, will_finalize: bool) -> None:
    foreign = vars(threading)["_DummyThread"]
    native.begin_exit([each.native_id or 0 for each in threading.enumerate() if not isinstance(each, foreign)])
    native.leave_at_exit(has_failed, will_finalize)


@functools.cache
def _watch_worker(native: ModuleType, process: int) -> None:
    """A worker joins its threads last, and then returns its exit code. Only those last steps are profiled."""
    bootstrap = vars(multiprocessing.process.BaseProcess)["_bootstrap"].__code__

    def on_event(frame: FrameType, event: str, code: Any) -> None:
        if event != "return" or frame.f_code is not bootstrap:
            return
        sys.setprofile(None)
        _exit.code = code
        if _ends_a_worker(frame.f_back):
            _leave(native, has_failed=code != 0, will_finalize=False)
            sys.stdout.flush()  # A callback may have written since.
            sys.stderr.flush()

    def before_joining_threads() -> None:
        if os.getpid() == process:
            sys.setprofile(on_event)

    with contextlib.suppress(RuntimeError):  # The worker is past that point already.
        vars(threading)["_register_atexit"](before_joining_threads)


def _ends_a_worker(frame: FrameType | None) -> bool:
    return any(each.f_globals.get("__name__") in _FORKING_MODULES for each in _frames_from(frame))


def _frames_from(frame: FrameType | None) -> Iterator[FrameType]:
    while frame is not None:
        yield frame
        frame = frame.f_back


def _after_exit_handlers(native: ModuleType) -> None:
    """Any exit handler may need the groups. atexit lets go of its handlers once all of them have run."""
    if _ends_a_worker(caller := sys._getframe().f_back):
        return  # It has left its groups already. A new worker also drops its parent's handlers from there.
    has_failed = _exit.code not in (None, 0) or _has_ended_by_an_exception()
    _leave(native, has_failed=has_failed, will_finalize=caller is None)


def _has_ended_by_an_exception() -> bool:
    """Python keeps that one's traceback, but so do pytest, consoles and PyErr_Print() in programs that go on."""
    if (traceback := getattr(sys, "last_traceback", None)) is None:
        return False
    frame = traceback.tb_frame
    is_outermost = frame.f_back is None and frame.f_code.co_name in ("<module>", "_run_module_as_main")
    is_at_a_prompt = hasattr(sys, "ps1") and (sys.flags.inspect or frame.f_code.co_filename.startswith("<stdin"))
    return is_outermost and not is_at_a_prompt


def _watch_for_system_exit(native: ModuleType) -> None:
    """A monitor, which Python has from 3.12 on, sees the SystemExit that leaves the program's outermost frame."""
    monitoring = getattr(sys, "monitoring", None)
    for monitor in _UNRESERVED_MONITORS:
        if monitoring and monitoring.get_tool(monitor) is None:
            monitoring.use_tool_id(monitor, "taketurns")
            monitoring.register_callback(monitor, monitoring.events.PY_UNWIND, native.exit_recorder(_exit))
            monitoring.set_events(monitor, monitoring.events.PY_UNWIND)
            return
    native.record_exit_without_a_monitor(_exit)
