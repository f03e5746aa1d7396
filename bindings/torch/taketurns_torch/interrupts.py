"""Lets Ctrl-C through where PyTorch itself waits for a collective, as DistributedDataParallel does in backward().

The backend's own waits run Python's signal handlers. PyTorch's wait for a future does not, and only the future's
failure can end it. So a thread hears of each SIGINT, and aborts the group that is stuck.
"""

from __future__ import annotations

import functools
import os
import signal
import threading
import time

from . import extension

GRACE = 1.0  # Seconds that a collective has to end by itself.


@functools.cache
def watch() -> None:
    """Starts the thread, once in each process."""
    interrupts, announcements = os.pipe()
    os.set_blocking(announcements, False)
    extension.load().announce_interrupts_to(announcements)
    threading.Thread(target=_serve, args=(interrupts,), name="taketurns-interrupts", daemon=True).start()


def _serve(interrupts: int) -> None:
    native = extension.load()
    while os.read(interrupts, 256):
        while _may_be_due():  # The main thread may also have had its KeyboardInterrupt, and made no call since.
            aborts = native.aborts_for_unfinished() if native.may_be_deaf() else []
            time.sleep(GRACE)
            for abort_if_still_unfinished in aborts if _may_be_due() and native.may_be_deaf() else ():
                abort_if_still_unfinished()


def _may_be_due() -> bool:
    """Another handler may not raise, and then the collective must outlast the first Ctrl-C."""
    native, is_default = extension.load(), signal.getsignal(signal.SIGINT) is signal.default_int_handler
    return bool(native.interrupt_may_be_pending() and (is_default or native.is_ctrl_c_repeated()))


def abort_busy_groups() -> None:
    for abort_if_still_unfinished in extension.load().aborts_for_unfinished():
        abort_if_still_unfinished()


os.register_at_fork(after_in_child=watch.cache_clear)
