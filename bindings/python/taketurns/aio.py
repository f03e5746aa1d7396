"""The blocking calls of a stream, for asyncio. They use no threads, and cancelling one loses nothing.

Each waits until its call can go through at once, and then makes that call and returns with no `await` in between. So a
call that is cancelled has not taken or queued a message.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import TYPE_CHECKING, Any
from weakref import WeakKeyDictionary

from ._native import Message, Receiver, Sender
from .selector import Selector
from .values import Cursor

if TYPE_CHECKING:
    from ._native import _Input, _Output

__all__ = ["commit", "finish", "flush", "messages", "receive", "receive_into", "send"]

# A task whose calls never have to wait lets the others run after this many seconds.
_TIME_SLICE = 0.001


class _Watcher:
    """Wakes the tasks of one event loop. It must not refer to that loop, which keeps it alive."""

    def __init__(self) -> None:
        self.selector = Selector()
        self.slice_ends = 0.0
        self.queues: dict[Sender | Receiver, tuple[asyncio.Lock, int]] = {}

    def wake(self) -> None:
        self.slice_ends = time.monotonic() + _TIME_SLICE
        for future in self.selector.wait(timeout=0):
            if not future.done():
                future.set_result(None)

    async def until(self, watch: Callable[..., None]) -> None:
        future = asyncio.get_running_loop().create_future()
        watch(key=future)
        try:
            await future
        finally:
            self.selector.unwatch(future)

    @contextlib.asynccontextmanager
    async def in_order(self, stream: Sender | Receiver) -> AsyncIterator[None]:
        """Lets the calls on one stream go through one at a time, in the order in which they began."""
        lock, calls = self.queues.get(stream) or (asyncio.Lock(), 0)
        self.queues[stream] = lock, calls + 1
        try:
            async with lock:
                if time.monotonic() > self.slice_ends:
                    await asyncio.sleep(0)
                    self.slice_ends = time.monotonic() + _TIME_SLICE
                yield
        finally:
            if calls := self.queues.pop(stream)[1] - 1:
                self.queues[stream] = lock, calls


_watchers: WeakKeyDictionary[asyncio.AbstractEventLoop, _Watcher] = WeakKeyDictionary()


def _watcher() -> _Watcher:
    loop = asyncio.get_running_loop()
    if (watcher := _watchers.get(loop)) is None:
        watcher = _Watcher()
        loop.add_reader(watcher.selector.fileno(), watcher.wake)
        _watchers[loop] = watcher
    return watcher


async def _next_message(watcher: _Watcher, receiver: Receiver) -> Message:
    while (message := receiver.try_receive()) is None:
        await watcher.until(partial(watcher.selector.watch_receive, receiver))
    return message


async def _acknowledgement(stream: Sender | Receiver, place: Cursor) -> None:
    watcher = _watcher()
    while not stream.is_acknowledged(place):
        await watcher.until(partial(watcher.selector.watch_acknowledged, stream, place))


async def receive(receiver: Receiver) -> Message:
    """The next message."""
    watcher = _watcher()
    async with watcher.in_order(receiver):
        return await _next_message(watcher, receiver)


async def receive_into(receiver: Receiver, buffer: "_Output") -> Message:
    """The next message, in `buffer`, which the transport no longer touches once this returns or raises."""
    watcher = _watcher()
    async with watcher.in_order(receiver):
        receiver._post_next(buffer)
        try:
            return await _next_message(watcher, receiver)
        finally:
            receiver._withdraw()


async def messages(receiver: Receiver) -> AsyncIterator[Message]:
    """Each message in turn, for `async for`. The last is the stream's end, which must be committed like the others."""
    while True:
        message = await receive(receiver)
        yield message
        if message.ended:
            return


async def commit(receiver: Receiver, end: Cursor) -> None:
    """Declares all up to `end` delivered, and waits until both ends have saved that. Cancelling does not undo it."""
    if not receiver.is_acknowledged(end):
        receiver.start_commit(end)
        await _acknowledgement(receiver, end)


async def send(sender: Sender, data: "_Input", *, copy: bool = True) -> None:
    """Queues a message, and waits only for room in the queue. `copy` is as in `Sender.send()`."""
    watcher = _watcher()
    async with watcher.in_order(sender):
        while not sender.try_send(data, copy=copy):
            buffer: Any = data
            await watcher.until(partial(watcher.selector.watch_send, sender, memoryview(buffer).nbytes))


async def flush(sender: Sender, place: Cursor | None = None) -> None:
    """Waits until `place` is acknowledged, or else all that earlier calls have queued or are waiting to queue."""
    if place is None:
        async with _watcher().in_order(sender):
            place = sender.queued
    await _acknowledgement(sender, place)


async def finish(sender: Sender) -> None:
    """Queues the stream's end, and waits until it is acknowledged. It may be called again after it is cancelled."""
    async with _watcher().in_order(sender):
        end = sender.start_finish()
    await _acknowledgement(sender, end)
