"""Threads that serve the backend, and never send for the program."""

from __future__ import annotations

import contextlib
import os
import threading
from collections.abc import Callable
from pathlib import Path

running: set[int] = set()  # The backend reads this, to count the program's own threads.
os.register_at_fork(after_in_child=running.clear)


def helper_thread(name: str, serve: Callable[..., None], *arguments: object) -> threading.Thread:
    """The kernel learns its name too, by which a group tells it from the program's threads."""

    def run() -> None:
        with contextlib.suppress(OSError):
            Path("/proc/thread-self/comm").write_text(f"taketurns-{name}")
        running.add(threading.get_ident())
        try:
            serve(*arguments)
        finally:
            running.discard(threading.get_ident())

    return threading.Thread(target=run, name=f"taketurns-{name}", daemon=True)
