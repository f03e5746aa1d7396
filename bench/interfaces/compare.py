#!/usr/bin/python3
"""Times one transfer through the C++, C, Python and asyncio interfaces. A hidden copy shows as time and as memory.

usage: bench/interfaces/compare.py [BUILD]    (after `make everything`)
"""

import asyncio
import os
import subprocess
import sys
import time
from statistics import median

ROUNDS = 5
# The size of a message, the messages that are sent before any is received, and the number of such runs.
CASES = [(300, 1, 300), (300, 200, 40), (70_000, 1, 400), (70_000, 50, 20), (3_000_000, 1, 30), (200_000_000, 1, 1)]


def through_python(how: str, size: int, run: int, count: int) -> None:
    import taketurns
    from taketurns import aio

    source, target = bytearray(range(256)), bytearray(size)
    source *= size // 256 + 1
    del source[size:]
    key = taketurns.Key.generate()
    with taketurns.Endpoint(key, "127.0.0.1:0") as here, taketurns.Endpoint(key, "127.0.0.1:0") as there:
        sender, receiver = here.open_sender(there.address, "data"), there.open_receiver("data")

        async def blocking() -> None:
            for _ in range(run):
                sender.send(source, copy=how == "copy")
            receiver.commit([receiver.receive_into(target) for _ in range(run)][-1].end)
            sender.flush()

        async def awaiting() -> None:
            for _ in range(run):
                await aio.send(sender, source, copy=False)
            await aio.commit(receiver, [await aio.receive_into(receiver, target) for _ in range(run)][-1].end)
            await aio.flush(sender)

        async def repeat(times: int) -> None:
            for _ in range(times):
                await (awaiting() if how == "asyncio" else blocking())

        asyncio.run(repeat(1))
        started, used = time.perf_counter(), time.process_time()
        asyncio.run(repeat(count))
        print((time.perf_counter() - started) / count, (time.process_time() - used) / count)
    assert source == target


def measure(command: list[str], build: str) -> tuple[float, float, float]:
    """Seconds and CPU seconds for a message, and the most memory in bytes."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, env={"PYTHONPATH": f"{build}/python"}) as process:
        assert process.stdout
        seconds, cpu_seconds = map(float, process.stdout.read().split())
        _, status, usage = os.wait4(process.pid, 0)
    assert status == 0
    return seconds, cpu_seconds, usage.ru_maxrss * 1024


def compare(build: str) -> None:
    native = f"{build}/bench/interfaces/interfaces_bench"
    commands = {
        "C++": [native, "c++"],
        "C": [native, "c"],
        "Python, copy=False": [sys.executable, "-B", __file__, "lend"],
        "Python, copy=True": [sys.executable, "-B", __file__, "copy"],
        "asyncio, copy=False": [sys.executable, "-B", __file__, "asyncio"],
    }
    for size, run, count in CASES:
        results: dict[str, list[tuple[float, float, float]]] = {name: [] for name in commands}
        for _ in range(ROUNDS):
            for name, command in commands.items():
                results[name].append(measure([*command, str(size), str(run), str(count)], build))
        for name, rounds in results.items():
            seconds, cpu_seconds, memory = zip(*rounds, strict=True)
            print(
                f"{run:>3} x {size:>9} bytes  {name:<19} {median(seconds) * 1e6:9.1f} us "
                f"({min(seconds) * 1e6:.1f} to {max(seconds) * 1e6:.1f})  "
                f"CPU {median(cpu_seconds) * 1e6:.1f} us  memory {max(memory) / 2**20:.0f} MiB"
            )


if __name__ == "__main__":
    if len(sys.argv) == 5:
        through_python(sys.argv[1], *map(int, sys.argv[2:]))
    else:
        compare(sys.argv[1] if len(sys.argv) > 1 else "build")
