"""Like stream_client.py, for an application that keeps giving up its calls and closing its durable streams.

Each buffer is locked as soon as the manual says that it is the application's again. The streams take turns among three
ways to wait: blocking calls, asyncio, and a selector beside poll().
"""

import asyncio
import contextlib
import json
import os
import random
import select
import threading
import time
import zlib
from collections import Counter, deque
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

import taketurns
from guarded import Guarded
from rig import events, note
from stream_client import durable, endpoint, open_sender, options, payload, plan
from taketurns import aio

tally: Counter[str] = Counter()


def patience() -> float:
    return random.choice([0, 0.0002, 0.001, 0.003, 0.02, 0.2]) * random.uniform(0.5, 1.5)


class Blocking:
    """Each call makes one attempt, and raises TimeoutError if it gives up."""

    def call(self, method: Callable[..., Any], *arguments: object, **keywords: object) -> Any:
        if random.random() < 0.8:
            return method(*arguments, timeout=patience(), **keywords)
        cancel = taketurns.Cancel()
        threading.Timer(patience(), cancel.trigger).start()
        try:
            return method(*arguments, cancel=cancel, **keywords)
        except taketurns.CancelledError as error:
            raise TimeoutError from error

    def send(self, sender: taketurns.Sender, data: memoryview, copy: bool) -> None:
        self.call(sender.send, data, copy=copy)

    def flush(self, sender: taketurns.Sender) -> None:
        self.call(sender.flush)

    def finish(self, sender: taketurns.Sender) -> None:
        self.call(sender.finish)

    def receive(self, receiver: taketurns.Receiver) -> Any:
        return self.call(receiver.receive)

    def receive_into(self, receiver: taketurns.Receiver, buffer: memoryview) -> Any:
        return self.call(receiver.receive_into, buffer)

    def commit(self, receiver: taketurns.Receiver, end: taketurns.Cursor) -> None:
        self.call(receiver.commit, end)


class Cancelling(Blocking):
    """All these streams share one event loop, on which each call is a task that is soon cancelled."""

    loop = asyncio.new_event_loop()

    def call(self, method: Callable[..., Any], *arguments: object, **keywords: object) -> Any:
        call = getattr(aio, method.__name__)(method.__self__, *arguments, **keywords)  # type: ignore[attr-defined]
        return asyncio.run_coroutine_threadsafe(self.attempt(call), self.loop).result()

    async def attempt(self, call: Coroutine[Any, Any, Any]) -> Any:
        task = asyncio.create_task(call)
        self.loop.call_later(patience(), task.cancel)
        try:
            return await task
        except asyncio.CancelledError as error:
            raise TimeoutError from error


class Polling(Blocking):
    """It serves the network itself, and trusts its selector: a watch that is ready must let its call go through."""

    def __init__(self) -> None:
        self.selector = taketurns.Selector()

    def wait(self, stream: taketurns.Sender | taketurns.Receiver) -> None:
        until = time.monotonic() + patience()
        try:
            while not self.selector.wait(timeout=0):
                if (left := until - time.monotonic()) < 0:
                    raise TimeoutError
                if endpoint in select.select([self.selector, endpoint], [], [], left)[0]:
                    endpoint.poll()
        finally:
            self.selector.unwatch(stream)

    def send(self, sender: taketurns.Sender, data: memoryview, copy: bool) -> None:
        self.selector.watch_send(sender, len(data))
        self.wait(sender)
        assert sender.try_send(data, copy=copy), "a ready watch had no room"

    def flush(self, sender: taketurns.Sender) -> None:
        self.selector.watch_acknowledged(sender, place := sender.queued)
        self.wait(sender)
        assert sender.is_acknowledged(place), "a ready watch had no acknowledgement"

    def receive(self, receiver: taketurns.Receiver) -> Any:
        self.selector.watch_receive(receiver)
        self.wait(receiver)
        message = receiver.try_receive()
        assert message is not None, "a ready watch had no message"
        return message


def insist(call: Callable[..., None], *arguments: object) -> None:
    while True:
        with contextlib.suppress(TimeoutError):
            return call(*arguments)


def reopens() -> bool:
    return durable and not plan["totals"] and random.random() < 0.03


def send(stream: int, calls: Blocking) -> None:
    free = deque(Guarded(plan["largest"]) for _ in range(4))
    lent: deque[tuple[taketurns.Cursor, Guarded]] = deque()

    def take_back() -> None:
        free.append(lent.popleft()[1])
        free[-1].lock()

    def send_until_closing(sender: taketurns.Sender) -> bool:
        while not reopens():
            while lent and sender.is_acknowledged(lent[0][0]):
                take_back()
            number = sender.queued.messages
            if plan["totals"] and number >= plan["totals"][stream]:
                insist(calls.finish, sender)
                note("finished", stream=stream, acked=sender.acknowledged.messages)
                return True
            data = payload(stream, number)
            note("queued", stream=stream, number=number, acked=sender.acknowledged.messages)
            try:
                if not free:
                    calls.flush(sender)
                    if not durable:  # A durable sender that is behind its receiver must go on sending.
                        continue
            except TimeoutError:
                tally["flushes given up"] += 1
            try:
                if free:
                    (loan := free[0].unlock()[: len(data)])[:] = data
                    calls.send(sender, loan, False)
                    lent.append((sender.queued, free.popleft()))
                else:
                    calls.send(sender, data, True)
            except TimeoutError:
                tally["sends given up"] += 1
                assert sender.queued.messages == number, "a send that was given up queued its message"
        return False

    while True:
        sender = open_sender(stream)
        try:
            if send_until_closing(sender):
                threading.Event().wait()
        finally:
            sender.close()
            while lent:
                take_back()
        tally["senders reopened"] += 1


def receive(stream: int, calls: Blocking) -> None:
    ledger = Path(plan["ledgers"]) / str(stream)
    saved = events(ledger, "got")
    end = taketurns.Cursor(*saved[-1]["end"]) if saved and durable else taketurns.Cursor()
    file = os.open(ledger, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    buffers = deque(Guarded(plan["largest"]) for _ in range(3))
    window = random.choice([0, 1 << 20, 16 << 20])

    def open_receiver() -> taketurns.Receiver:
        return endpoint.open_receiver(f"s{stream}", resume_from=end if durable else None, window=window, **options)

    receiver = open_receiver()
    while not end.ended:
        buffers.rotate()
        try:
            if window and random.random() < 0.3:
                message = calls.receive(receiver)
                data = message.data
            else:
                message = calls.receive_into(receiver, buffers[0].unlock())
                data = buffers[0].view()[: message.size]
            end = message.end
            entry = {"what": "got", "at": time.monotonic(), "pid": os.getpid(), "end": end, "crc": zlib.crc32(data)}
            os.write(file, json.dumps(entry | {"size": len(data)}).encode() + b"\n")
            buffers[0].lock()
            receiver.start_commit(end)
        except TimeoutError:
            buffers[0].lock()
            tally["receives given up"] += 1
            if reopens() and random.random() < 0.3:
                close_during_receive(receiver, buffers[0])
                receiver = open_receiver()
    insist(calls.commit, receiver, end)
    note("finished", stream=stream, acked=receiver.acknowledged.messages)
    threading.Event().wait()


def close_during_receive(receiver: taketurns.Receiver, buffer: Guarded) -> None:
    """A message that the call does take is not saved, so it must come again."""
    (closer := threading.Timer(patience() / 10, receiver.close)).start()
    with contextlib.suppress(taketurns.CancelledError):
        receiver.receive_into(buffer.unlock())
    buffer.lock()
    closer.join()
    tally["receivers reopened"] += 1


def run(stream: int, calls: Blocking) -> None:
    try:
        (send if plan["peer"] else receive)(stream, calls)
    except taketurns.Error as error:
        note("failed", stream=stream, error=type(error).__name__, text=str(error))


def main() -> None:
    threading.Thread(target=Cancelling.loop.run_forever, daemon=True).start()
    first = random.randrange(3)
    for stream in range(plan["streams"]):
        calls = [Blocking, Cancelling, Polling][(first + stream) % 3]()
        threading.Thread(target=run, args=(stream, calls), daemon=True).start()
    while True:
        time.sleep(0.2)
        transports = sorted({flow.transport for flow in endpoint.statistics().flows})
        note("tally", counts=dict(tally) | {f"starts seen to use {each}": 1 for each in transports})


main()
