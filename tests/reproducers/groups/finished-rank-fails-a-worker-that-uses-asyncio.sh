#!/bin/bash
# G7: "A rank whose operations succeeded can exit without failing others." No fault. Rank 0 collects one result from each
# worker, from any source. Rank 2 sends its result and ends with os._exit(0), as multiprocessing's workers do. Rank 1
# waits for a "stop" message, while a thread of its own runs asyncio and waits 4 s for its input on a pipe. The group fails.
# With CONTROL=1, rank 2 closes its group before it exits.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
cat >job.py <<'PY'
import asyncio, os, sys, threading, time, taketurns
key, members = taketurns.Key.generate(), [f"127.0.0.1:{7000 + rank}" for rank in range(3)]
source, feed = os.pipe()
def run(rank):
    group = taketurns.Group(taketurns.GroupEndpoint(key, members[rank]), rank, members)
    group.barrier()
    async def work():
        reader = asyncio.StreamReader()
        await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), open(source))
        group.send(await reader.readexactly(1), 0)
    if rank == 0:
        for _ in range(2): group.receive(bytearray(1))
        group.send(b"s", 1)
    elif rank == 1:
        threading.Thread(target=asyncio.run, args=(work(),), daemon=True).start()
        group.receive(bytearray(1), 0)
    else:
        group.send(b"2", 0)
    if rank == 2 and os.environ.get("CONTROL") != "1": os._exit(0)
    group.close()
for rank in range(3):
    if os.fork() == 0:
        try: run(rank)
        except taketurns.Error as error: print(f"rank {rank}: {error}", flush=True); os._exit(1)
        os._exit(0)
time.sleep(4)
os.write(feed, b"1")
failed = sum(os.wait()[1] != 0 for _ in range(3))
print(f"ranks that failed: {failed}")
sys.exit(failed > 0)
PY
"$TORCH_PYTHON" job.py
