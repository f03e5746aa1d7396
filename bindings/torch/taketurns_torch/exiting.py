"""Has the groups closed after all exit handlers, and learns whether the program has failed."""

from __future__ import annotations

import atexit
import gc
import multiprocessing
import os
import sys
from types import FrameType, ModuleType, SimpleNamespace
from typing import Any

# These end a forked worker with os._exit(). Most versions of Python run none of its exit handlers.
_FORKING_MODULES = ("multiprocessing.popen_fork", "multiprocessing.forkserver")
_worker = SimpleNamespace(process=None, native=None, exit=os._exit)


def leave_at_exit(native: ModuleType) -> None:
    status = SimpleNamespace(is_error=False)
    _note_exit_status(native, status)
    atexit.register(lambda _: None, _AfterExitHandlers(native, status))


def leave_with_this_worker(native: ModuleType) -> None:
    """Does the same if this process is a worker of `multiprocessing`, once its threads have ended."""
    if multiprocessing.parent_process() is None:
        return
    if _worker.process is None:
        _worker.exit = os._exit
        vars(os)["_exit"] = _exit
    _worker.process, _worker.native = os.getpid(), native


def _exit(status: int) -> None:
    try:
        if _worker.process == os.getpid() and _ends_a_worker(sys._getframe().f_back):
            _worker.native.leave_at_exit(status != 0, False)
            sys.stdout.flush()  # A callback may have written since.
            sys.stderr.flush()
    finally:
        _worker.exit(status)


def _ends_a_worker(frame: FrameType | None) -> bool:
    return frame is not None and frame.f_globals.get("__name__") in _FORKING_MODULES


class _AfterExitHandlers:
    """Any exit handler may need the groups. atexit lets go of its handlers' arguments once all of them have run."""

    def __init__(self, native: ModuleType, status: SimpleNamespace) -> None:
        self._native = native
        self._status = status

    def __del__(self) -> None:
        if _ends_a_worker(caller := sys._getframe().f_back):
            return  # Its groups are left by _exit(). A new worker also drops its parent's handlers from there.
        # Python keeps any other exception that ends it in sys.last_value.
        has_failed = self._status.is_error or hasattr(sys, "last_value")
        self._native.leave_at_exit(has_failed, caller is None)


def _note_exit_status(native: ModuleType, status: SimpleNamespace) -> None:
    """Python tells nobody of the SystemExit that ends it. But it reads that one's `code`, with no frame running."""
    member: Any = vars(SystemExit)["code"]
    current_frame = sys._getframe

    def read(exception: SystemExit) -> Any:
        code = member.__get__(exception)
        if current_frame().f_back is None:
            status.is_error = code is not None and (not isinstance(code, int) or code != 0)
        return code

    (attributes,) = gc.get_referents(vars(SystemExit))
    attributes["code"] = property(read, member.__set__, member.__delete__, member.__doc__)
    native.note_changed_type(SystemExit)
