"""A call that a signal handler ends has had no effect, or has failed its group."""

import asyncio
import contextlib
import ctypes
import functools
import operator
import signal
import sys
import threading
import time
import types
import weakref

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


def await_a_call_from(body):
    """Returns once the main thread is blocked in a call from that frame."""

    def is_in_a_call():
        frame = sys._current_frames()[threading.main_thread().ident]
        return frame is body or (frame.f_back is body and frame.f_globals["__name__"].startswith("taketurns"))

    place = None
    while place != (place := body.f_lasti) or not is_in_a_call():
        time.sleep(0.03)


@contextlib.contextmanager
def signal_then(action, handler=interrupt, number=signal.SIGUSR1):
    """Once the main thread is blocked in the body, signals it and at once does what ends its wait."""
    body = sys._getframe(2)

    def run():
        await_a_call_from(body)
        signal.pthread_kill(threading.main_thread().ident, number)
        action()

    before = signal.signal(number, handler)
    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        thread.join()
        signal.signal(number, before)


def open_stream(ends, **options):
    return ends[0].open_sender(ends[1].address, "data", **options), ends[1].open_receiver("data")


def open_pair(**options):
    return open_ranks(2, **options)


def open_ranks(size, **options):
    key = taketurns.Key.generate()
    endpoints = [taketurns.GroupEndpoint(key, "127.0.0.1:0", lanes=1, **options) for _ in range(size)]
    members = [endpoint.address for endpoint in endpoints]
    groups = [taketurns.Group(endpoint, rank, members, timeout=PATIENCE) for rank, endpoint in enumerate(endpoints)]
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


@pytest.mark.parametrize("how", [(interrupt, signal.SIGUSR1), (signal.default_int_handler, signal.SIGINT)])
def test_a_collective_that_is_interrupted_as_it_ends_fails_the_group(how):
    for _ in range(TRIES):
        first, second = open_pair()
        values = np.ones(4)
        come = functools.partial(second.all_reduce, np.ones(4), wait=False)
        with signal_then(come, *how), pytest.raises((InterruptError, KeyboardInterrupt)):
            first.all_reduce(values)
        assert isinstance(first.error, taketurns.AbortedError)


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_a_group_outlasts_a_handler_that_raises_as_a_collective_ends():
    first, second = open_pair()
    with signal_then(functools.partial(second.barrier, wait=False)), pytest.raises(InterruptError):
        first.barrier()
    assert first.error is None


@pytest.mark.parametrize("waits_for_a_send", [False, True])
@pytest.mark.parametrize("call", ["all_reduce", "receive"])
def test_a_handler_does_not_see_a_sum_that_is_under_way(call, waits_for_a_send):
    first, second = open_pair(nic_bits_per_second=100e6 if call == "all_reduce" else 20e6, shared_memory=False)
    values, seen = np.ones(1_000_000), []

    def begin_and_signal(body):
        await_a_call_from(body)  # Nothing keeps a handler back between two calls.
        other = start(call, second, np.full(1_000_000, 1.0 if call == "all_reduce" else 2.0))
        while values.max() == 1:
            time.sleep(0.001)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        other.wait()

    before = signal.signal(signal.SIGUSR1, lambda *_: seen.append(set(np.unique(values))))
    if waits_for_a_send:
        own = start(call, first, values)
        threading.Thread(target=lambda: (own.wait(), second.receive(np.ones(1), 0, 7))).start()
    (thread := threading.Thread(target=begin_and_signal, args=[sys._getframe()])).start()
    first.send(np.ones(1), 1, 7) if waits_for_a_send else getattr(first, call)(values)
    thread.join()
    signal.signal(signal.SIGUSR1, before)
    assert seen == [{2}]


def start(call, group, values):
    if call == "receive":
        return group.send(values, 0, wait=False) if group.rank else group.receive(values, wait=False)
    roots = {"all_reduce": [], "reduce": [0], "broadcast": [3]}
    return getattr(group, call)(values, *roots[call], wait=False)


@pytest.mark.parametrize("shared_memory", [False, True])
@pytest.mark.parametrize("size", [100, 300_000])
@pytest.mark.parametrize("call", ["all_reduce", "reduce", "broadcast", "receive"])
def test_a_handler_runs_once_a_wait_for_a_late_rank_has_returned(call, size, shared_memory):
    groups = open_ranks(6, shared_memory=shared_memory)
    values, seen = [np.full(size, rank + 1.0) for rank in range(6)], []
    pending = [start(call, groups[rank], values[rank]) for rank in ([0] if call == "receive" else [0, 1, 2, 4, 5])]

    def come_late():
        time.sleep(0.3)
        pending.append(start(call, groups[3], values[3]))

    with signal_then(come_late, lambda *_: seen.append(set(np.unique(values[0])))):
        pending[0].wait()
    for operation in pending:
        operation.wait()
    assert seen == [{21 if "reduce" in call else 4}]


def test_a_handler_has_run_when_a_blocking_call_returns():
    first, second = open_pair()
    values, seen = np.ones(4), []
    with signal_then(lambda: (time.sleep(0.3), second.all_reduce(np.ones(4))), lambda *_: seen.extend(set(values))):
        first.all_reduce(values)
        assert seen == [2]


def test_another_thread_can_end_a_wait_that_keeps_a_handler_back():
    first, _second = open_pair()
    seen = []
    abort = functools.partial(first.abort, "stopping")
    with signal_then(abort, lambda *_: seen.append(first.error)), pytest.raises(taketurns.AbortedError):
        first.barrier()
    assert "stopping" in str(*seen)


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


def test_a_handler_s_error_is_not_lost_as_a_stream_of_aio_is_freed(ends):
    async def main():
        streams = list(open_stream(ends))
        await aio.send(streams[0], b"x")
        witness = weakref.ref(streams[0])
        signal_self = functools.partial(ctypes.CDLL(None)["raise"], signal.SIGALRM)
        with pytest.raises(InterruptError):
            list(map(operator.call, [signal_self, streams.clear]))  # Python looks for no signal between the two.
        assert witness() is None

    before = signal.signal(signal.SIGALRM, interrupt)
    try:
        asyncio.run(main())
    finally:
        signal.signal(signal.SIGALRM, before)


@pytest.mark.parametrize("presses", [1, 2])
def test_only_a_second_ctrl_c_ends_a_wait_despite_the_programs_handler(presses):
    first, second = open_pair()
    seen = []

    def go_on():
        time.sleep(0.5)
        while presses == 2 and not seen:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            for _ in range(200):
                time.sleep(0 if seen else 0.01)
        second.barrier(wait=False)

    with signal_then(go_on, lambda *_: seen.append(first.error), signal.SIGINT):
        with pytest.raises(KeyboardInterrupt) if presses == 2 else contextlib.nullcontext():
            first.barrier()
        assert [type(error) for error in seen] == [taketurns.AbortedError if presses == 2 else type(None)]


def test_a_receive_that_is_dropped_after_its_wait_has_raised_fails_the_group():
    first, second = open_pair()
    receive = first.receive(bytearray(1), 1, wait=False)
    with signal_then(lambda: second.send(b"x", 0)), contextlib.suppress(InterruptError):
        receive.wait()
    del receive
    assert "given up" in str(first.error)
