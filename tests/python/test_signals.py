"""A call that a signal handler ends has had no effect, or has failed its group."""

import asyncio
import contextlib
import signal
import sys
import threading
import time
import types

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

    def is_in_a_call():
        frame = sys._current_frames()[threading.main_thread().ident]
        return frame is body or (frame.f_back is body and frame.f_globals["__name__"].startswith("taketurns"))

    def run():
        place = None
        while place != (place := body.f_lasti) or not is_in_a_call():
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


@pytest.mark.parametrize("interface", ["blocking", "aio"])
def test_a_storm_of_signals_loses_and_doubles_nothing(ends, interface):
    sender, receiver = open_stream(ends)
    count, state = 5000, types.SimpleNamespace(is_armed=False, raised=0, caught=0)

    def ring(_, frame):
        # Only within the task, since asyncio's own loop does not survive an exception. A handler can interrupt itself.
        module = frame.f_globals["__name__"] if frame.f_code is not ring.__code__ else ""
        if state.is_armed and module.startswith((__name__, "taketurns")) and asyncio.current_task() and state.is_armed:
            state.is_armed = False
            state.raised += 1
            raise InterruptError

    async def repeat_until_it_returns(is_sending):
        result = pending = object()
        while result is pending:
            try:
                state.is_armed = True
                if interface == "aio":
                    result = await (aio.send(sender, b"x") if is_sending else aio.receive(receiver))
                else:
                    result = sender.send(b"x") if is_sending else receiver.receive(timeout=10)
                for _ in range(2):  # A signal that came as the call took effect is handled here.
                    pass
                state.is_armed = False
            except InterruptError:
                state.caught += 1
        return result

    async def main():
        for _ in range(count):
            await repeat_until_it_returns(is_sending=True)
        sender.start_finish()
        for number in range(1, count + 2):
            message = await repeat_until_it_returns(is_sending=False)
            assert (message.end.messages, message.ended) == (number, number > count)

    before = signal.signal(signal.SIGALRM, ring)
    signal.setitimer(signal.ITIMER_REAL, 1e-4, 1e-4)
    try:
        asyncio.run(main())
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, before)
    assert state.caught == state.raised > 0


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


@pytest.mark.xfail(strict=True, reason="nothing holds a collective still while a handler runs")
def test_a_handler_that_began_before_a_late_rank_came_sees_no_change():
    first, second = open_pair()
    values, seen = np.ones(100_000), set()

    def save(*_):
        seen.add(values[0])
        with contextlib.suppress(taketurns.DeadlineError):
            second.all_reduce(np.ones(100_000), wait=False).wait(timeout=10)
        seen.add(values[0])

    with signal_then(lambda: None, save):
        first.all_reduce(values)
    assert seen == {1}


@contextlib.contextmanager
def raising_at(point):
    """Raises where a handler would for the `point`th time in the package's code: after a call, or as one begins."""
    points = iter(range(point, -1, -1))

    def profile(frame, event, _):
        if event not in ("call", "c_return") or frame.f_globals["__name__"] != "taketurns.aio":
            return
        is_exempt = event == "call" and frame.f_lasti > 16  # A coroutine that resumes runs no handler.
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
