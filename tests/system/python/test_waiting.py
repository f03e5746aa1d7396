"""Selectors, the calls that do not block, and asyncio."""

import asyncio
import contextlib
import gc
import os
import random
import runpy
import select
import threading
from pathlib import Path

import pytest
import taketurns
from taketurns import aio

PATIENCE = 120


def open_stream(ends, name="data", **sender_options):
    here, there = ends
    return here.open_sender(there.address, name, **sender_options), there.open_receiver(name)


def run(coroutine):
    return asyncio.run(asyncio.wait_for(coroutine, PATIENCE))


def test_a_selector_gives_the_streams_that_are_ready(ends):
    streams = [open_stream(ends, str(index)) for index in range(3)]
    selector = taketurns.Selector()
    for _, receiver in streams:
        selector.watch_receive(receiver)
    assert selector.wait(timeout=0.12) == []
    sender, receiver = streams[1]
    assert receiver.try_receive() is None
    assert sender.try_send(bytearray(b"abc"))
    assert select.select([selector], [], [], PATIENCE)[0] == [selector]
    assert selector.wait() == [receiver]
    assert receiver.try_receive().data == b"abc"
    assert selector.wait(timeout=0) == []
    assert select.select([selector], [], [], 0)[0] == []

    selector.watch_send(sender, 10, key="room")
    assert selector.wait() == ["room"]
    selector.unwatch("room")
    cancel = taketurns.Cancel()
    threading.Timer(0.05, cancel.trigger).start()
    with pytest.raises(taketurns.CancelledError):
        selector.wait(cancel=cancel)


@pytest.mark.parametrize("copy", [True, False])
def test_a_send_that_would_block_queues_nothing_and_frees_its_buffer(ends, copy):
    sender, _ = open_stream(ends, queue_limit=1)
    assert sender.try_send(b"first")
    data = bytearray(b"second")
    assert not sender.try_send(data, copy=copy)
    data.clear()  # This raises while the buffer is lent.
    assert sender.queued.messages == 1


def test_a_loop_can_serve_the_endpoint_itself(ends):
    sender, receiver = open_stream(ends)
    there = ends[1]
    there.fileno()
    sender.send(bytes(3_000_000))
    while True:
        more = there.poll()
        if (message := receiver.try_receive()) is not None:
            break
        assert more or select.select([there], [], [], PATIENCE)[0]
    assert message.size == 3_000_000


def test_lanes_and_shared_memory_reach_the_endpoint():
    key = taketurns.Key.generate()
    ends = [taketurns.Endpoint(key, "127.0.0.1:0", lanes=1, shared_memory=True) for _ in range(2)]
    sender, receiver = open_stream(ends)
    sender.send(b"abc")
    receiver.receive(timeout=PATIENCE)
    assert ends[0].lanes == 1
    assert ends[0].statistics().flows[0].transport == "shared_memory"


def test_a_watch_of_the_wrong_kind_of_stream_is_refused(ends):
    sender, _ = open_stream(ends)
    with pytest.raises(TypeError):
        taketurns.Selector().watch_receive(sender)


@pytest.mark.parametrize("into", [False, True])
def test_timeouts_that_race_with_messages_lose_none(ends, into):
    sender, receiver = open_stream(ends)
    sent = [random.randbytes(random.choice([1, 100, 300_000])) for _ in range(300)]
    timeouts = 0

    def send_all():
        for data in sent:
            sender.send(data)
            threading.Event().wait(random.uniform(0, 0.002))

    async def receive_one():
        nonlocal timeouts
        while True:
            buffer = bytearray(300_000)
            try:
                call = aio.receive_into(receiver, buffer) if into else aio.receive(receiver)
                return bytes((await asyncio.wait_for(call, random.uniform(0, 0.002))).data)
            except TimeoutError:
                timeouts += 1
                buffer.clear()  # This raises while the buffer is lent.

    async def main():
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(aio.receive(receiver), 0.01)
        threading.Thread(target=send_all).start()
        return [await receive_one() for _ in sent]

    assert run(main()) == sent
    assert timeouts > 0


def test_a_thousand_streams_need_no_threads(ends):
    streams = [open_stream(ends, str(index), queue_limit=1) for index in range(1000)]

    async def produce(index, sender):
        for step in range(3):
            await aio.send(sender, f"{index} {step}".encode())
        await aio.finish(sender)

    async def consume(receiver):
        seen = []
        async for message in aio.messages(receiver):
            seen.append(bytes(message.data))
            await aio.commit(receiver, message.end)
        return seen

    async def main():
        threads = threading.active_count()
        producers = [produce(index, sender) for index, (sender, _) in enumerate(streams)]
        results = await asyncio.gather(*(consume(receiver) for _, receiver in streams), *producers)
        assert threading.active_count() <= threads
        return results[:1000]

    assert run(main()) == [[*(f"{index} {step}".encode() for step in range(3)), b""] for index in range(1000)]


def test_sends_keep_their_order_and_a_cancelled_one_queues_nothing(ends):
    sender, receiver = open_stream(ends, queue_limit=1000)

    async def main():
        sends = [asyncio.create_task(aio.send(sender, data)) for data in (b"a" * 500, b"b" * 900, b"c" * 900, b"d")]
        flushed = asyncio.create_task(aio.flush(sender))
        await asyncio.sleep(0.05)
        sends[1].cancel()
        messages = [await aio.receive(receiver) for _ in range(3)]
        assert not flushed.done()
        await aio.commit(receiver, messages[-1].end)
        await flushed
        return [bytes(message.data[:1]) for message in messages]

    assert run(main()) == [b"a", b"c", b"d"]


def test_a_task_that_never_has_to_wait_lets_others_run(ends):
    sender, _ = open_stream(ends)

    async def flood():
        while True:
            await aio.send(sender, b"")

    async def main():
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(flood(), 0.01)

    run(main())
    assert sender.queued.messages < 100_000  # The queue holds over a million.


def test_a_failure_or_a_close_ends_an_await(ends):
    sender, receiver = open_stream(ends)

    async def main():
        await aio.send(sender, b"x")
        await aio.receive(receiver)
        asyncio.get_running_loop().call_later(0.02, sender.abort, "enough")
        with pytest.raises(taketurns.AbortedError, match="enough"):
            await aio.receive(receiver)
        asyncio.get_running_loop().call_later(0.02, ends[1].close)
        with pytest.raises(taketurns.CancelledError):
            await aio.receive_into(ends[1].open_receiver("idle"), bytearray(1))

    run(main())


def test_a_wrong_kind_of_stream_is_a_type_error(ends):
    sender, receiver = open_stream(ends)

    async def call(function, *arguments):
        await function(*arguments)

    calls = {
        "Sender": [(aio.send, b"x"), (aio.flush,), (aio.flush, sender.queued), (aio.finish,)],
        "Receiver": [(aio.receive,), (aio.receive_into, bytearray(1)), (aio.commit, sender.queued), (aio.messages,)],
    }
    assert {function.__name__ for each in calls.values() for function, *_ in each} == set(aio.__all__)
    for needed, other in (("Sender", receiver), ("Receiver", sender)):
        for function, *arguments in calls[needed]:
            for wrong in (other, None):
                with pytest.raises(TypeError, match=f"expected a {needed}, and got {type(wrong).__name__}"):
                    run(call(function, wrong, *arguments))


def test_loops_that_have_ended_leave_no_descriptors(ends):
    sender, receiver = open_stream(ends)

    def descriptors_after(loops):
        for _ in range(loops):
            sender.send(b"x")
            run(aio.receive(receiver))
        gc.collect()
        return len(os.listdir("/proc/self/fd"))

    assert descriptors_after(1) >= descriptors_after(50)


def test_the_example(capsys):
    runpy.run_path(str(Path(__file__).parents[3] / "examples/python/asyncio_server.py"))
    assert capsys.readouterr().out == "the 64 workers sent 19200 bytes\n"
