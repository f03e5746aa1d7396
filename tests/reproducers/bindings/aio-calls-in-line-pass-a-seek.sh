#!/bin/bash
# A seekable asyncio sender gathers one aio.send for each record. It is killed and restarted, is asked to seek to the
# receiver's place, does so, and gathers the sends from there. The sends that began before the request should all fail,
# as those of blocked threads do. The control lets them end before it answers.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key || exit 2
cat >sender.py <<'J'
import asyncio, taketurns as tt
from taketurns import aio
from check import *
records = [b"%03d" % number * 1000 for number in range(40)]
async def main():
    endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
    sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, no_rivals=True, seekable=True, timeout=10, queue_limit=10_000, source_version="1")
    while True:
        sends = [asyncio.create_task(aio.send(sender, record)) for record in records[sender.queued.messages:]]
        try:
            await asyncio.gather(*sends)
            return await aio.finish(sender)
        except tt.SeekRequestedError:
            if CONTROL: await asyncio.gather(*sends, return_exceptions=True)
            count = sender.seek_request.messages
            before = b"".join(records[:count])
            sender.seek(tt.Cursor(count, len(before), sender.show_source(0, before)))
            tell("sought")
asyncio.run(main())
tell("finished")
J
cat >receiver.py <<'J'
import taketurns as tt
from check import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver, got = endpoint.open_receiver("s", durable=True, no_rivals=True, seekable=True, timeout=10), []
while not (message := receiver.receive()).ended:
    got.append(int(bytes(message.data[:3])))
    if len(got) % 20 == 0: receiver.commit(message.end)
    if len(got) == 30: tell("halfway"); hear("sought", 20)
receiver.commit(message.end)
hear("finished", 20)
verdict(got != list(range(40)), f"both ends finished, and 40 records arrived as {len(got)}: ... {got[27:36]} ...")
J
"$PY" receiver.py &
receiver=$!
"$PY" sender.py &
first=$!
"$PY" -c 'from check import *; hear("halfway", 20)' || exit 2
{ kill -KILL $first && wait $first; } 2>/dev/null
"$PY" sender.py
wait $receiver
conclude
