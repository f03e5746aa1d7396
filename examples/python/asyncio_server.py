"""Serves 64 streams from one asyncio loop. The workers share its process here, but could be on other machines."""

import asyncio

import taketurns
from taketurns import aio

WORKERS = 64


async def work(sender: taketurns.Sender) -> None:
    for _ in range(3):
        await aio.send(sender, bytes(100))
    await aio.finish(sender)


async def serve(receiver: taketurns.Receiver) -> int:
    total = 0
    async for message in aio.messages(receiver):
        total += message.size
        await aio.commit(receiver, message.end)
    return total


async def main() -> None:
    key = taketurns.Key.generate()
    with taketurns.Endpoint(key, "127.0.0.1:0") as server, taketurns.Endpoint(key, "127.0.0.1:0") as workers:
        names = [f"worker {index}" for index in range(WORKERS)]
        working = asyncio.gather(*(work(workers.open_sender(server.address, name)) for name in names))
        totals = await asyncio.gather(*(serve(server.open_receiver(name)) for name in names))
        await working
        print(f"the {WORKERS} workers sent {sum(totals)} bytes")


asyncio.run(main())
