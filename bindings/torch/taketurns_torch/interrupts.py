"""Lets Ctrl-C through where PyTorch itself waits for a collective, as DistributedDataParallel does in backward().

The backend's own waits run Python's signal handlers. PyTorch's wait for a future does not, and only the future's
failure can end it. So a thread hears of Ctrl-C through Python's wakeup descriptor, and aborts the group that is stuck.
"""

from __future__ import annotations

import contextlib
import os
import signal
import sys
import threading
import time
from types import FrameType

from . import extension

GRACE = 1.0  # Seconds that a collective has to end by itself.
_wakeup: int | None = None


def watch() -> None:
    """Starts the thread, once. An event loop that has taken the wakeup descriptor keeps it."""
    global _wakeup
    if _wakeup is not None or threading.current_thread() is not threading.main_thread():
        return
    signals, wakeup = os.pipe()
    os.set_blocking(wakeup, False)
    if (taken := signal.set_wakeup_fd(wakeup, warn_on_full_buffer=False)) != -1:
        signal.set_wakeup_fd(taken)
        os.close(signals)
        os.close(wakeup)
        return
    _wakeup = wakeup
    threading.Thread(target=_serve, args=[signals], name="taketurns-interrupts", daemon=True).start()


def _serve(signals: int) -> None:
    while numbers := os.read(signals, 256):
        # Another handler may not raise, and then the collective must go on.
        if signal.SIGINT in numbers and signal.getsignal(signal.SIGINT) is signal.default_int_handler:
            _free_main_thread()


def _free_main_thread() -> None:
    place = _place_in_pytorch()
    while place:
        aborts = extension.load().aborts_for_unfinished()
        time.sleep(GRACE)
        if _place_in_pytorch() != place:
            return  # It has run Python code, and so has had its KeyboardInterrupt.
        for abort_if_still_unfinished in aborts:
            abort_if_still_unfinished()


def _place_in_pytorch() -> tuple[FrameType, int] | None:
    """The main thread's frame and instruction, if it is in PyTorch's code."""
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    return (frame, frame.f_lasti) if frame and frame.f_globals.get("__name__", "").startswith("torch.") else None


def _forget_in_child() -> None:
    """A child's signals are not its parent's."""
    global _wakeup
    with contextlib.suppress(ValueError):
        if _wakeup is not None and (current := signal.set_wakeup_fd(-1)) != _wakeup:
            signal.set_wakeup_fd(current)
    _wakeup = None


os.register_at_fork(after_in_child=_forget_in_child)
