"""Waiting on many streams at once."""

import itertools
import threading
import time
from collections.abc import Callable, Hashable
from functools import partial
from typing import Any

from . import _native
from ._native import Cancel, Receiver, Sender
from .values import Cursor


class Selector:
    """A set of watches, on streams of any endpoints.

    Each watch stands for one blocking call, and is ready for as long as that call would return or raise at once. It has
    a key, which is its stream unless you give another, and it replaces any watch that has the same key.
    """

    def __init__(self) -> None:
        self._native = _native.Selector()
        self._lock = threading.RLock()
        self._fresh_tokens = itertools.count()
        self._tokens: dict[Hashable, int] = {}
        self._keys: dict[int, Hashable] = {}

    def watch_receive(self, receiver: Receiver, *, key: Hashable = None) -> None:
        """Stands for `receive()`. It stays ready after the stream's end."""
        self._watch(receiver if key is None else key, partial(self._native.watch_receive, receiver))

    def watch_send(self, sender: Sender, size: int, *, key: Hashable = None) -> None:
        """Stands for `send()` of a message of `size` bytes."""
        self._watch(sender if key is None else key, partial(self._native.watch_send, sender, size))

    def watch_acknowledged(self, stream: Sender | Receiver, place: Cursor, *, key: Hashable = None) -> None:
        """Stands for `flush(place)`, or for the wait in `commit(place)`."""
        self._watch(stream if key is None else key, partial(self._native.watch_acknowledged, stream, place))

    def unwatch(self, key: Hashable) -> None:
        """Does nothing if there is no such watch."""
        with self._lock:
            self._remove(key)

    def wait(self, *, timeout: float | None = None, cancel: Cancel | None = None) -> list[Any]:
        """The keys of the watches that are ready. Blocks until there is one, and gives none if the timeout passes."""
        began, left = time.monotonic(), timeout
        while tokens := self._native.wait(left, cancel):
            with self._lock:
                if keys := [self._keys[token] for token in tokens if token in self._keys]:
                    return keys
            # Another thread has replaced or removed them all.
            left = timeout and max(0.0, timeout - (time.monotonic() - began))
        return []

    def fileno(self) -> int:
        """A descriptor that is readable whenever a watch is ready, and stays so until a `wait()` finds none."""
        return self._native.fileno()

    def _watch(self, key: Hashable, add: Callable[[int], None]) -> None:
        hash(key)  # A key that cannot be stored must not leave a watch behind.
        with self._lock:
            token = next(self._fresh_tokens)
            add(token)
            self._remove(key)
            self._tokens[key] = token
            self._keys[token] = key

    def _remove(self, key: Hashable) -> None:
        if (token := self._tokens.pop(key, None)) is not None:
            del self._keys[token]
            self._native.unwatch(token)
