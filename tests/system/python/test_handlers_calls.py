"""A signal handler runs once the wait that it came in has returned, and may then make any call."""

import signal
import threading
import time

import numpy as np
import pytest
from test_signals import open_pair, open_ranks, signal_then, start


def soon(action):
    """The signal has a moment in which its handler could run too early."""
    return lambda: (time.sleep(0.3), action())


def values_in(array):
    return set(np.unique(array))


def test_a_handler_that_takes_its_time_sees_no_change():
    first, second = open_pair()
    values, seen = np.ones(100_000), []

    def save(*_):
        seen.append(values_in(values))
        time.sleep(0.3)
        seen.append(values_in(values))

    with signal_then(soon(lambda: second.all_reduce(np.ones(100_000))), save):
        first.all_reduce(values)
    assert seen == [{2}, {2}]


@pytest.mark.parametrize("stalled", ["receive", "barrier"])
def test_another_threads_traffic_keeps_no_ctrl_c_back(stalled):
    first, second = open_pair()
    is_over = threading.Event()

    def chatter():
        while not is_over.wait(0.01) and not first.error:
            kinds = ["receive"] if stalled == "barrier" else ["receive", "all_reduce"]
            for operation in [start(kind, group, np.ones(100)) for kind in kinds for group in (first, second)]:
                operation.wait()

    (thread := threading.Thread(target=chatter)).start()
    operation = first.barrier(wait=False) if stalled == "barrier" else first.receive(np.ones(1), 1, 7, wait=False)
    try:
        began = time.monotonic()
        with signal_then(lambda: None, signal.default_int_handler, signal.SIGINT), pytest.raises(KeyboardInterrupt):
            operation.wait(timeout=30)
        assert time.monotonic() - began < 29
    finally:
        is_over.set()
        thread.join()


@pytest.mark.parametrize("shared_memory", [False, True])
@pytest.mark.parametrize("size", [100, 2_000_000])
@pytest.mark.parametrize("call", ["all_reduce", "reduce", "broadcast", "receive"])
def test_a_handler_may_wait_for_the_other_ranks_to_finish(call, size, shared_memory):
    groups = open_ranks(4, shared_memory=shared_memory)
    values, seen = [np.arange(size) * (rank + 1.0) for rank in range(4)], []
    repeats = 2 if call == "all_reduce" else 1

    def start_on(*ranks):
        return [start(call, groups[rank], values[rank]) for rank in ranks for _ in range(repeats)]

    own = start_on(0)
    others = start_on() if call == "receive" else start_on(1, 2)
    has_come = threading.Event()

    def save(*_):
        assert has_come.wait(60)
        for operation in others:
            operation.wait()
        groups[3].close()
        seen.append(values[0].copy())

    with signal_then(soon(lambda: (others.extend(start_on(3)), has_come.set())), save):
        own[0].wait()
    own[-1].wait()
    result = np.arange(size) * {"all_reduce": 40, "reduce": 10}.get(call, 4)
    np.testing.assert_array_equal([*seen, values[0]], [result, result])


def test_a_handlers_own_calls_leave_an_interrupted_receive_alone():
    first, second = open_pair()
    values, later, seen = np.zeros(100_000), np.zeros(100_000), []

    def come():
        sends = [second.send(np.full(100_000, value), 0, wait=False) for value in (1.0, 2.0)]
        second.barrier()
        for send in sends:
            send.wait()

    def save(*_):
        seen.append(values_in(values))
        first.barrier()
        first.receive(later)
        seen.append(values_in(values))

    with signal_then(soon(come), save):
        first.receive(values)
    assert (seen, values_in(values), values_in(later)) == ([{1}, {1}], {1}, {2})


def poll(operation):
    while not operation.done:
        time.sleep(0.001)


def on_a_thread(action):
    (thread := threading.Thread(target=action)).start()
    thread.join()


@pytest.mark.parametrize("way", ["wait", "poll", "thread", "finished"])
def test_a_handler_that_waits_for_an_earlier_sum_leaves_the_interrupted_one_alone(way):
    first, second = open_pair()
    finished = first.barrier(wait=False)
    second.barrier()
    finished.wait()
    early, late, seen = np.ones(100_000), np.ones(100_000), []
    earlier = first.all_reduce(early, wait=False)

    def save(*_):
        ways = {"poll": lambda: poll(earlier), "thread": lambda: on_a_thread(earlier.wait), "finished": finished.wait}
        ways.get(way, earlier.wait)()
        seen.extend([values_in(early), values_in(late)])

    with signal_then(soon(lambda: [second.all_reduce(np.ones(100_000)) for _ in range(2)]), save):
        first.all_reduce(late)
    assert seen == [{2}, {2}] and values_in(late) == {2}


@pytest.mark.parametrize("way", ["barrier", "wait", "poll", "thread"])
def test_a_handler_may_wait_for_what_it_has_interrupted(way):
    first, second = open_pair()
    values, seen = np.ones(100_000), []
    summing = first.all_reduce(values, wait=False)

    def come_late():
        second.all_reduce(np.ones(100_000))
        second.barrier(wait=False)

    def save(*_):
        ways = {"barrier": first.barrier, "poll": lambda: poll(summing), "thread": lambda: on_a_thread(first.barrier)}
        ways.get(way, summing.wait)()
        seen.append(values_in(values))

    with signal_then(soon(come_late), save):
        summing.wait()
    assert seen == [{2}]
