"""The blocking calls of a stream, for asyncio. They use no threads, and cancelling one loses nothing.

Each waits until its call can go through at once, and then makes that call as the last thing before it returns. So a
call that is cancelled has not taken or queued a message. Nor has one that a signal handler ends, since Python runs
handlers only at calls and at the ends of loops. Keep both out of the path from an attempt to the return.

Python ignores the exception of a handler that runs in a weak reference's callback. So the tables here drop their
entries by `dict.pop`, which runs no handler, and are no WeakKeyDictionary.
"""

import asyncio
import itertools
import operator
import time
import weakref
from collections import OrderedDict
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import TYPE_CHECKING, Any, Literal, TypeVar

from ._native import Message, Receiver, Sender
from .selector import Selector
from .values import Cursor

if TYPE_CHECKING:
    from ._native import _Input, _Output

__all__ = ["commit", "finish", "flush", "messages", "receive", "receive_into", "send"]

# A task whose calls never have to wait lets the others run after this many seconds.
_TIME_SLICE = 0.001
# A task looks this often whether another thread is still receiving into a buffer.
_CLAIM_POLL = 0.001

_Result = TypeVar("_Result")
_call: Callable[[Callable[[], Any]], Any] = operator.call
# The calls on one stream, in the order in which they began. Each sleeps on its event.
_Line = OrderedDict[asyncio.Event, None]


class _Watcher:
    """Wakes the tasks of one event loop. It must not refer to that loop, which keeps it alive."""

    def __init__(self) -> None:
        self.selector = Selector()
        self.slice_ends = 0.0
        self.lines: dict[weakref.ref[Sender | Receiver], _Line] = {}

    def wake(self) -> None:
        self.slice_ends = time.monotonic() + _TIME_SLICE
        for future in self.selector.wait(timeout=0):
            if not future.done():
                future.set_result(None)

    async def until(self, watch: Callable[..., None]) -> None:
        future = asyncio.get_running_loop().create_future()
        try:
            watch(key=future)
            await future
        finally:
            self.selector.unwatch(future)

    async def in_turn(
        self,
        stream: Sender | Receiver,
        attempt: Callable[[], _Result | Literal[False] | None],
        wait: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0),
    ) -> _Result:
        """Once the stream's earlier calls have ended, makes attempts until one has a result, and waits between them."""
        line = self.lines.setdefault(weakref.ref(stream, self.lines.pop), OrderedDict())
        turn = asyncio.Event()
        line[turn] = None
        try:
            while next(iter(line)) is not turn:
                await turn.wait()
                turn.clear()
            if time.monotonic() > self.slice_ends:
                await asyncio.sleep(0)
                self.slice_ends = time.monotonic() + _TIME_SLICE
            while True:
                _wake_second(line)  # It runs only after this attempt, and goes back to sleep if that fails.
                result: _Result | Literal[False] | None
                (result,) = map(_call, [attempt])  # See _signals.py.
                if result is not None and result is not False:
                    return result
                await wait()
        except BaseException:
            _wake_second(line)
            raise
        finally:
            del line[turn]


def _wake_second(line: _Line) -> None:
    for turn in itertools.islice(line, 1, 2):
        turn.set()


_watchers: dict[weakref.ref[asyncio.AbstractEventLoop], _Watcher] = {}


def _watcher() -> _Watcher:
    loop = asyncio.get_running_loop()
    if (watcher := _watchers.get(weakref.ref(loop))) is None:
        watcher = _Watcher()
        loop.add_reader(watcher.selector.fileno(), watcher.wake)
        _watchers[weakref.ref(loop, _watchers.pop)] = watcher
    return watcher


def _expect(kind: type, stream: object) -> None:
    if not isinstance(stream, kind):
        raise TypeError(f"taketurns.aio expected a {kind.__name__}, and got {type(stream).__name__}")


async def _acknowledgement(stream: Sender | Receiver, place: Cursor, check: Callable[[], None] = lambda: None) -> None:
    watcher = _watcher()
    while True:
        is_acknowledged = stream.is_acknowledged(place)
        check()
        if is_acknowledged:
            if isinstance(stream, Sender):
                stream.flush(place)  # This has only to take back the buffers that were lent.
            return
        await watcher.until(partial(watcher.selector.watch_acknowledged, stream, place))


async def receive(receiver: Receiver) -> Message:
    """The next message."""
    _expect(Receiver, receiver)
    watcher = _watcher()
    wait = partial(watcher.until, partial(watcher.selector.watch_receive, receiver))
    return await watcher.in_turn(receiver, receiver.try_receive, wait)


async def receive_into(receiver: Receiver, buffer: "_Output") -> Message:
    """The next message, in `buffer`, which the transport no longer touches once this returns or raises."""
    _expect(Receiver, receiver)
    watcher, caller = _watcher(), object()

    async def wait() -> None:
        if receiver._has_claim(caller):
            await watcher.until(partial(watcher.selector.watch_receive, receiver))
        else:
            await asyncio.sleep(_CLAIM_POLL)

    try:
        return await watcher.in_turn(receiver, partial(receiver._try_receive_into, buffer, caller), wait)
    except BaseException:
        receiver._give_up(caller)
        raise


class _Messages:
    """Not a generator, since a cancellation or an error would end that as if the stream had ended."""

    def __init__(self, receiver: Receiver) -> None:
        self._receiver = receiver
        self._is_over = False

    def __aiter__(self) -> "_Messages":
        return self

    async def __anext__(self) -> Message:
        if self._is_over:
            raise StopAsyncIteration
        message = await receive(self._receiver)
        self._is_over = message.ended
        return message

    async def aclose(self) -> None:
        self._is_over = True


def messages(receiver: Receiver) -> AsyncIterator[Message]:
    """Each message in turn, for `async for`. The last is the stream's end, which must be committed like the others."""
    _expect(Receiver, receiver)
    return _Messages(receiver)


async def commit(receiver: Receiver, end: Cursor) -> None:
    """Declares all up to `end` delivered, and waits until both ends have saved that. Cancelling does not undo it."""
    _expect(Receiver, receiver)
    if not receiver.is_acknowledged(end):
        receiver.start_commit(end)
        await _acknowledgement(receiver, end)


async def send(sender: Sender, data: "_Input", *, copy: bool = True) -> None:
    """Queues a message, and waits only for room in the queue. `copy` is as in `Sender.send()`."""
    _expect(Sender, sender)
    watcher = _watcher()
    buffer: Any = data

    async def wait() -> None:
        await watcher.until(partial(watcher.selector.watch_send, sender, memoryview(buffer).nbytes))

    await watcher.in_turn(sender, partial(sender._try_send, data, copy, sender._seeks), wait)


async def flush(sender: Sender, place: Cursor | None = None) -> None:
    """Waits until `place` is acknowledged, or else all that earlier calls have queued or are waiting to queue."""
    _expect(Sender, sender)
    check = partial(sender._check_no_seek_since, sender._seeks)
    if place is None:
        place = await _watcher().in_turn(sender, lambda: sender.queued)
    await _acknowledgement(sender, place, check)


async def finish(sender: Sender) -> None:
    """Queues the stream's end, and waits until it is acknowledged. It may be called again after it is cancelled."""
    _expect(Sender, sender)
    seeks = sender._seeks
    end = await _watcher().in_turn(sender, partial(sender._start_finish, seeks))
    await _acknowledgement(sender, end, partial(sender._check_no_seek_since, seeks))
