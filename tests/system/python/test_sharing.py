"""Calls that overlap on one stream or group, or that are given up."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import taketurns
from taketurns import aio
from test_signals import open_pair, open_stream

PATIENCE = 120


def run(coroutine):
    return asyncio.run(asyncio.wait_for(coroutine, PATIENCE))


def test_an_iteration_goes_on_after_a_timeout(ends):
    sender, receiver = open_stream(ends)

    async def main():
        messages = aio.messages(receiver)
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(anext(messages), 0.01)
        sender.send(b"late")
        sender.start_finish()
        return [bytes(message.data) async for message in messages]

    assert run(main()) == [b"late", b""]


def test_a_thread_does_not_take_the_message_in_a_tasks_buffer(ends):
    sender, receiver = open_stream(ends)
    buffer = bytearray(6)

    async def main():
        task = asyncio.create_task(aio.receive_into(receiver, buffer))
        await asyncio.sleep(0.05)
        with pytest.raises(taketurns.InvalidArgumentError, match="on this thread"):
            receiver.receive_into(bytearray(6))
        with ThreadPoolExecutor(1) as pool:
            other = pool.submit(receiver.receive, timeout=PATIENCE)
            sender.send(b"first ")
            time.sleep(0.2)  # The thread has every chance, since the task cannot run.
            sender.send(b"second")
            return bytes((await task).data), bytes(other.result().data)

    assert run(main()) == (b"first ", b"second")
    assert buffer == b"first "


def test_a_thread_in_receive_into_does_not_block_the_loop(ends):
    sender, receiver = open_stream(ends)

    async def main():
        thread = asyncio.create_task(asyncio.to_thread(receiver.receive_into, bytearray(1), timeout=10))
        await asyncio.sleep(0.1)
        task = asyncio.create_task(aio.receive_into(receiver, bytearray(1)))
        await asyncio.sleep(0.05)
        sender.send(b"a")
        sender.send(b"b")
        return {bytes(message.data) for message in await asyncio.gather(thread, task)}

    assert run(main()) == {b"a", b"b"}


def test_another_thread_does_not_hide_what_is_ready(ends):
    sender, receiver = open_stream(ends)
    selector = taketurns.Selector()
    sender.send(b"x")
    sender.start_finish()
    receiver.receive(timeout=PATIENCE)
    receiver.receive(timeout=PATIENCE)  # From here on, the stream's end is always there to be received.
    selector.watch_receive(receiver)
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda _: [receiver.receive(timeout=0) for _ in range(5000)], range(2)))
        replacing = pool.submit(lambda: [selector.watch_receive(receiver) for _ in range(20_000)])
        while not replacing.done():
            assert selector.wait() == [receiver]


def test_calls_that_began_before_a_seek_do_not_go_on_after_it(ends):
    options = {"durable": True, "no_rivals": True, "seekable": True}
    sender = ends[0].open_sender(ends[1].address, "data", queue_limit=1, **options)
    receiver = ends[1].open_receiver("data", **options)
    sender.send(b"delivered")
    receiver.commit(receiver.receive().end)
    sender.flush()
    receiver.close()
    sender.send(b"fills the queue")

    async def seek_after_failing():
        try:
            await aio.send(sender, b"old")
        finally:
            sender.seek(sender.seek_request)

    async def main():
        calls = [seek_after_failing(), aio.send(sender, b"old"), aio.flush(sender), aio.finish(sender)]
        outcomes = asyncio.gather(*calls, return_exceptions=True)
        await asyncio.sleep(0.05)
        with ends[1].open_receiver("data", resume_from=taketurns.Cursor(), **options):
            return await asyncio.wait_for(outcomes, 20)

    assert [type(outcome) for outcome in run(main())] == [taketurns.SeekRequestedError] * 4
    assert sender.queued.messages == 0


def test_a_receive_that_was_given_up_takes_no_message():
    first, second = open_pair()
    abandoned, wanted = bytearray(4), bytearray(4)
    receiving = first.receive(abandoned, 1, wait=False)
    with pytest.raises(taketurns.DeadlineError):
        receiving.wait(timeout=0.01)
    del receiving
    second.send(b"next", 0, wait=False)
    first.receive(wanted, 1, wait=False).wait(timeout=10)
    assert (abandoned, wanted) == (bytes(4), b"next")


def test_giving_up_a_receive_too_late_fails_the_group():
    first, second = open_pair()
    receiving = first.receive(bytearray(4), 1, wait=False)
    with pytest.raises(taketurns.DeadlineError):
        receiving.wait(timeout=0.01)
    second.send(b"lost", 0)
    del receiving
    assert "given up" in str(first.error)
