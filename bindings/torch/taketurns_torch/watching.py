"""Watches a step of joining that can block, as every call of a store does while its host is frozen."""

from __future__ import annotations

import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import TypeVar

Result = TypeVar("Result")

CHECK_EVERY = 0.05  # Seconds.
_LAST_MESSAGES = 0.5  # A rank may have done its part, and then exited.


def watched(step: Callable[[], Result], check: Callable[[], None], stop: Callable[[BaseException], None]) -> Result:
    """Runs `step` on a thread of its own. If `check` or a signal raises first, `stop` should make it end."""
    outcome: Future[Result] = Future()

    def run() -> None:
        try:
            outcome.set_result(step())
        except Exception as error:
            outcome.set_exception(error)

    try:
        (thread := threading.Thread(target=run, name="taketurns-join", daemon=True)).start()
    except RuntimeError:  # An exit handler cannot start a thread.
        return step()
    try:
        while not wait([outcome], CHECK_EVERY).done:
            try:
                check()
            except RuntimeError:
                if not wait([outcome], _LAST_MESSAGES).done:
                    raise
    except BaseException as error:
        stop(error)
        raise
    finally:
        thread.join(_LAST_MESSAGES)  # So that the store is free again, unless it hangs.
    return outcome.result()
