"""Threads that serve the backend, and never send for the program."""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable
from pathlib import Path

from . import extension


def helper_thread(name: str, serve: Callable[..., None], *arguments: object) -> threading.Thread:
    """The kernel learns its name too, by which a group tells it from the program's threads."""
    native = extension.load()

    def run() -> None:
        native.become_helper()
        with contextlib.suppress(OSError):
            Path("/proc/thread-self/comm").write_text(f"taketurns-{name}")
        serve(*arguments)

    return threading.Thread(target=run, name=f"taketurns-{name}", daemon=True)
