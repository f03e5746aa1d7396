"""A call that a signal handler ends has had no effect, or has failed its group."""

import asyncio
import contextlib
import signal
import sys
import threading
import time

import numpy as np
import pytest
import taketurns
from taketurns import aio

PATIENCE = 120
TRIES = 5


class InterruptError(Exception):
    pass


def interrupt(*_):
    raise InterruptError


@contextlib.contextmanager
def signal_then(action, handler=interrupt):
    """Once the main thread is blocked in the body, signals it and at once does what ends its wait."""
    body = sys._getframe(2)

    def run():
        place = None
        while place != (place := body.f_lasti) or sys._current_frames()[threading.main_thread().ident] is not body:
            time.sleep(0.03)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        action()

    before = signal.signal(signal.SIGUSR1, handler)
    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        thread.join()
        signal.signal(signal.SIGUSR1, before)


def open_stream(ends, **options):
    return ends[0].open_sender(ends[1].address, "data", **options), ends[1].open_receiver("data")


def open_pair(name="pair", **options):
    key = taketurns.Key.generate()
    endpoints = [taketurns.GroupEndpoint(key, "127.0.0.1:0", lanes=1, **options) for _ in range(2)]
    members = [endpoint.address for endpoint in endpoints]
    groups = [taketurns.Group(endpoint, rank, members, name=name) for rank, endpoint in enumerate(endpoints)]
    for barrier in [group.barrier(wait=False) for group in groups]:
        barrier.wait()
    return groups


@pytest.mark.parametrize("into", [False, True])
def test_an_interrupted_receive_leaves_the_message(ends, into):
    sender, receiver = open_stream(ends)
    for _ in range(TRIES):
        with signal_then(lambda: sender.send(b"kept")), pytest.raises(InterruptError):
            receiver.receive_into(bytearray(4)) if into else receiver.receive()
        assert receiver.receive(timeout=10).data == b"kept"


def test_an_interrupted_send_queues_nothing(ends):
    sender, receiver = open_stream(ends, queue_limit=1)
    for count in range(1, TRIES + 1):
        sender.send(b"fills the queue")
        with signal_then(lambda: receiver.start_commit(receiver.receive().end)), pytest.raises(InterruptError):
            sender.send(b"interrupted")
        assert sender.queued.messages == count


def test_a_collective_that_is_interrupted_as_it_ends_fails_the_group():
    for _ in range(TRIES):
        first, second = open_pair()
        values = np.ones(4)
        with signal_then(lambda late=second: late.all_reduce(np.ones(4), wait=False)), pytest.raises(InterruptError):
            first.all_reduce(values)
        assert isinstance(first.error, taketurns.AbortedError)


def test_a_handler_does_not_see_a_sum_that_is_under_way():
    first, second = open_pair(nic_bits_per_second=100e6, shared_memory=False)
    values, seen = np.ones(1_000_000), []

    def signal_once_it_has_begun():
        while values.max() == 1:
            time.sleep(0.001)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    before = signal.signal(signal.SIGUSR1, lambda *_: seen.append(set(np.unique(values))))
    (thread := threading.Thread(target=signal_once_it_has_begun)).start()
    other = second.all_reduce(np.ones(1_000_000), wait=False)
    first.all_reduce(values)
    other.wait()
    thread.join()
    signal.signal(signal.SIGUSR1, before)
    assert seen == [{2}]


@contextlib.contextmanager
def raising_at(point):
    """Raises where a handler would for the `point`th time in the package's code: after a call, or as one begins."""
    points = iter(range(point, -1, -1))

    def profile(frame, event, function):
        if event not in ("call", "c_return") or frame.f_globals["__name__"] != "taketurns.aio":
            return
        # The native calls that take effect hold an exception back. A coroutine that resumes runs no handler.
        is_exempt = frame.f_lasti > 16 if event == "call" else function.__name__.lstrip("_").startswith("try_")
        if not is_exempt and next(points, None) == 0:
            raise InterruptError

    sys.setprofile(profile)
    try:
        yield
    finally:
        sys.setprofile(None)


@pytest.mark.parametrize("call", ["receive", "receive_into", "send"])
def test_an_aio_call_can_be_interrupted_anywhere(ends, call):
    sender, receiver = open_stream(ends)

    async def main():
        selector = taketurns.Selector()
        selector.watch_receive(receiver)
        for point in range(1000):
            buffer = bytearray(5)
            sender.send(b"first")
            selector.wait()
            arguments = {"receive": [receiver], "receive_into": [receiver, buffer], "send": [sender, b"second"]}
            try:
                with raising_at(point):
                    await getattr(aio, call)(*arguments[call])
                return point
            except InterruptError:
                buffer.clear()  # This raises while the buffer is lent.
                assert (await asyncio.wait_for(aio.receive(receiver), 10)).data == b"first"
                assert sender.queued.messages == point + 1

    assert asyncio.run(main()) > 3
