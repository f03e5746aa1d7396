"""Lets Ctrl-C through where PyTorch itself waits for a collective, as DistributedDataParallel does in backward().

The backend's own waits run Python's signal handlers. PyTorch's wait for a future does not, and only the future's
failure can end it. So a thread hears of each SIGINT, and aborts the group that is stuck.
"""

from __future__ import annotations

import functools
import os
import signal
import sys
import threading
import time
from types import FrameType

from . import extension

GRACE = 1.0  # Seconds that a collective has to end by itself.
_WAITING_MODULES = ("torch.", f"{__package__}.callbacks")


@functools.cache
def watch() -> None:
    """Starts the thread, once in each process."""
    interrupts, announcements = os.pipe()
    os.set_blocking(announcements, False)
    extension.load().announce_interrupts_to(announcements)
    threading.Thread(target=_serve, args=(interrupts,), name="taketurns-interrupts", daemon=True).start()


def _serve(interrupts: int) -> None:
    while os.read(interrupts, 256):
        # Another handler may not raise, and then the collective must outlast the first Ctrl-C.
        if signal.getsignal(signal.SIGINT) is signal.default_int_handler or extension.load().is_ctrl_c_repeated():
            _free_main_thread()


def abort_busy_groups() -> None:
    for abort_if_still_unfinished in extension.load().aborts_for_unfinished():
        abort_if_still_unfinished()


def _free_main_thread() -> None:
    native = extension.load()
    place = _place_in_pytorch()
    while place:
        aborts = native.aborts_for_unfinished()
        time.sleep(GRACE)
        # The main thread may have had its KeyboardInterrupt before this one first looked, or may have moved on since.
        if not native.interrupt_may_be_pending() or _place_in_pytorch() != place:
            return
        for abort_if_still_unfinished in aborts:
            abort_if_still_unfinished()


def _place_in_pytorch() -> tuple[FrameType, int] | None:
    """The main thread's frame and instruction, if it is in PyTorch's code."""
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    is_in_pytorch = frame and frame.f_globals.get("__name__", "").startswith(_WAITING_MODULES)
    return (frame, frame.f_lasti) if frame and is_in_pytorch else None


os.register_at_fork(after_in_child=watch.cache_clear)
