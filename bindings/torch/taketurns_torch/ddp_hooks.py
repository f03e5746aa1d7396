"""Keeps the callbacks of DistributedDataParallel's communication hooks from racing with the next bucket.

PowerSGD's callbacks start collectives while backward() starts others, so their order would differ between the ranks.
Inside a hook, a callback therefore runs in place, unless it has run before and has never started a collective.
"""

from __future__ import annotations

import collections
import contextvars
import dataclasses
import functools
import itertools
from collections.abc import Callable
from typing import Any


@dataclasses.dataclass
class History:
    """What a hook's n-th callback for one bucket has done in earlier steps."""

    has_run: bool = False
    was_always_local: bool = True

    @property
    def may_start_collectives(self) -> bool:
        return not (self.has_run and self.was_always_local)

    def note_run(self, was_local: bool) -> None:
        self.was_always_local &= was_local
        self.has_run = True


_next_history: contextvars.ContextVar[Callable[[str], History | None]] = contextvars.ContextVar("next_history")


def history_of(function: str) -> History | None:
    """Call it once for each attachment. It gives None outside a hook."""
    return _next_history.get(lambda _: None)(function)


def watching_the_hook(original: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(original)
    def register(reducer: Any, state: Any, comm_hook: Callable[[Any, Any], Any]) -> None:
        histories: dict[tuple[int, int, str], History] = collections.defaultdict(History)

        def hook(state: Any, bucket: Any) -> Any:
            index, attachments = bucket.index(), itertools.count()
            token = _next_history.set(lambda function: histories[index, next(attachments), function])
            try:
                return comm_hook(state, bucket)
            finally:
                _next_history.reset(token)

        original(reducer, state, hook)

    return register
