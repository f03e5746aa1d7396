#!/bin/bash
# A program reads aio.messages() with a limit on each wait, so that it can do other work while the sender is quiet.
# After one such timeout it goes on reading. It should get the rest of the stream or an error, and never a clean end.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen > key || exit 2
cat > job.py <<'J'
import asyncio, contextlib, os, time, taketurns
from taketurns import aio
from check import *
rank, COUNT = int(os.environ["RANK"]), 10
endpoint = taketurns.Endpoint(taketurns.Key.from_file("key"), f"127.0.0.1:{7000 + rank}")
if rank == 1:
    sender = endpoint.open_sender("127.0.0.1:7000", "s")
    with contextlib.suppress(taketurns.AbortedError):
        for number in range(COUNT): sender.send(bytes([number])); time.sleep(1.5 * (number == 2))
        sender.start_finish()
    hear("over"); os._exit(0)
async def main():
    receiver, got = endpoint.open_receiver("s"), []
    while receiver.status.state == "opening": await asyncio.sleep(0.01)
    messages = aio.messages(receiver)
    while True:
        try: message = await asyncio.wait_for(anext(messages), 5 if CONTROL else 1)
        except TimeoutError: continue
        except StopAsyncIteration: return verdict(got != list(range(COUNT)), f"the iteration ended with no error after {len(got)} of {COUNT} messages")
        except (taketurns.Error, RuntimeError) as error: return verdict(False, f"the iteration raised {error!r}")
        got += message.data
asyncio.run(main()); tell("over")
J
local_ranks
conclude
