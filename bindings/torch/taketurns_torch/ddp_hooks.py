"""Keeps the callbacks of DistributedDataParallel's communication hooks from racing with the next bucket.

PowerSGD's callbacks start collectives while backward() starts others, so their order would differ between the ranks.
Inside a hook, a callback therefore runs in place, unless its code names no collective, and it has run before and has
never started one.
"""

from __future__ import annotations

import contextvars
import dataclasses
import functools
import itertools
from collections.abc import Callable
from typing import Any

from . import held_signals, reach


@dataclasses.dataclass
class History:
    """What a hook's n-th callback for one bucket has done in earlier steps."""

    names_a_collective: bool
    has_run: bool = False
    was_always_local: bool = True

    @property
    def may_start_collectives(self) -> bool:
        return self.names_a_collective or not (self.has_run and self.was_always_local)

    def note_run(self, was_local: bool) -> None:
        self.was_always_local &= was_local
        self.has_run = True


_next_history: contextvars.ContextVar[Callable[[str, Any], History | None]] = contextvars.ContextVar("next_history")


def history_of(function: str, callback: Any) -> History | None:
    """Call it once for each attachment. It gives None outside a hook."""
    return _next_history.get(lambda *_: None)(function, callback)


def watching_the_hook(original: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(original)
    def register(reducer: Any, state: Any, comm_hook: Callable[[Any, Any], Any]) -> None:
        histories: dict[tuple[int, int, str], History] = {}

        def hook(state: Any, bucket: Any) -> Any:
            index, attachments = bucket.index(), itertools.count()

            def next_history(function: str, callback: Any) -> History:
                if (key := (index, next(attachments), function)) not in histories:
                    histories[key] = History(reach.names_a_collective(callback))
                return histories[key]

            token = _next_history.set(next_history)
            try:
                return comm_hook(state, bucket)
            finally:
                _next_history.reset(token)

        original(reducer, state, hook)
        held_signals.watch_backward_passes()

    return register
