"""Tells whether a thread stands still in the program's own code, as at a lock, at a queue or in a loop."""

from __future__ import annotations

import sys
import threading
import time
import traceback
from types import CodeType, FrameType

Place = tuple[tuple[CodeType, int], ...]
_WEIGHT_OF_BUSY_TIME = 0.05  # It may be spinning, but is more likely to be computing.
_FRAMES_OF_A_PLACE = 4


def _module_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__", ""))


def _is_in_pytorch(frame: FrameType) -> bool:
    """That includes this package, which also waits by the module `threading`."""
    if _module_of(frame) != "threading":
        return _module_of(frame).startswith(("torch.", f"{__package__}."))
    callers = (_module_of(each) for each, _ in traceback.walk_stack(frame))
    return next((module for module in callers if module != "threading"), "").startswith(f"{__package__}.")


class Standstill:
    """The thread that is to be watched makes it."""

    def __init__(self, *, only_in_threading: bool = False) -> None:
        """With that flag, only a wait by that module counts, as for an event, a semaphore or a queue."""
        self._only_in_threading = only_in_threading
        self._thread = threading.get_ident()
        self._clock = time.pthread_getcpuclockid(self._thread)
        self._cpu_time = time.thread_time()
        self.seconds = 0.0

    def look(self, elapsed: float) -> Place | None:
        """Call it from another thread, every so many seconds. None means that it is in PyTorch, or has ended."""
        frame = sys._current_frames().get(self._thread)
        if frame is None or _is_in_pytorch(frame) or (self._only_in_threading and _module_of(frame) != "threading"):
            return None
        earlier, self._cpu_time = self._cpu_time, time.clock_gettime(self._clock)
        self.seconds += elapsed * (_WEIGHT_OF_BUSY_TIME if self._cpu_time - earlier > elapsed / 4 else 1)
        return tuple((each.f_code, line) for each, line in traceback.walk_stack(frame))[:_FRAMES_OF_A_PLACE]
