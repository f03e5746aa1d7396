#!/usr/bin/python3
"""Times a loop of sends against a loop of receives and commits in another process, beside TCP. It needs six cores.

usage: PYTHONPATH=build/python bench/interfaces/streaming.py [SIZE...]
"""

import asyncio
import os
import random
import socket
import sys
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from statistics import median

import taketurns
from taketurns import aio

ROUNDS = 5
KEY = taketurns.Key.generate()
Step = Callable[[], Awaitable[None]]


def over_tcp(sends: bool, peer: Connection, source: bytes, target: bytearray) -> Step:
    if sends:
        link = socket.create_connection(peer.recv())
    else:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            peer.send(listener.getsockname())
            link = listener.accept()[0]
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")  # type: ignore[attr-defined]

    async def step() -> None:
        if sends:
            link.sendall(source)
        else:
            link.recv_into(target, len(target), socket.MSG_WAITALL)

    return step


def over_taketurns(sends: bool, peer: Connection, source: bytes, target: bytearray, awaits: bool) -> Step:
    endpoint = taketurns.Endpoint(KEY, "127.0.0.1:0")
    if sends:
        sender = endpoint.open_sender(peer.recv(), "data")
    else:
        receiver = endpoint.open_receiver("data")
        peer.send(endpoint.address)

    async def blocking(_: taketurns.Endpoint = endpoint) -> None:
        if sends:
            sender.send(source)
        else:
            receiver.commit(receiver.receive_into(target).end)

    async def awaiting(_: taketurns.Endpoint = endpoint) -> None:
        if sends:
            await aio.send(sender, source)
        else:
            await aio.commit(receiver, (await aio.receive_into(receiver, target)).end)

    return awaiting if awaits else blocking


def play_end(how: str, sends: bool, peer: Connection, size: int, cores: list[int]) -> float:
    """The microseconds for each message, after a fifth as many that do not count."""
    os.sched_setaffinity(0, cores)
    source, target = random.Random(size).randbytes(size), bytearray(size)
    ends = (sends, peer, source, target)
    step = over_tcp(*ends) if how == "TCP" else over_taketurns(*ends, awaits=how == "asyncio")
    count = 5 + 200_000_000 // (size + 10_000)

    async def repeat(times: int) -> float:
        started = time.perf_counter()
        for _ in range(times):
            await step()
        return (time.perf_counter() - started) / times * 1e6

    asyncio.run(repeat(count // 5))
    each = asyncio.run(repeat(count))
    peer.send("done")
    peer.recv()
    assert sends or target == source
    return each


def measure(how: str, size: int) -> float:
    cores, (here, there) = sorted(os.sched_getaffinity(0)), Pipe()
    with ProcessPoolExecutor(2) as pool:
        sending = pool.submit(play_end, how, True, here, size, cores[:3])
        receiving = pool.submit(play_end, how, False, there, size, cores[3:6])
        sending.result()
        return receiving.result()


if __name__ == "__main__":
    if len(os.sched_getaffinity(0)) < 6 or not all(map(str.isdigit, sys.argv[1:])):
        sys.exit(__doc__)
    print("Microseconds for each message")
    for size in map(int, sys.argv[1:] or ["500", "5000", "30000", "110000", "600000", "5000000"]):
        kinds = ("TCP", "blocking", "asyncio")
        rounds = zip(*([measure(how, size) for how in kinds] for _ in range(ROUNDS)), strict=True)
        cells = [f"{how} {median(t):.1f} ({min(t):.1f} to {max(t):.1f})" for how, t in zip(kinds, rounds, strict=True)]
        print(f"{size:>8} bytes: {', '.join(cells)}", flush=True)
