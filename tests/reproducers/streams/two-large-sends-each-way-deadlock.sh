#!/bin/bash
# S17: the queue limit "grows to 2 GiB once the receiver has taken nothing for a second, so that two workers can each send a
# whole burst before either receives". Each of two workers sends two messages and then receives. The second send blocks
# for ever, on a flowing stream, both for 2 x 150 MB and for a header of 8 bytes followed by 300 MB.
# CONTROL=1 sends the same 300 MB as 3 x 100 MB.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def exchange(worker, peer, sizes):
    receiver, sender = worker.receiver(), worker.sender(peer)
    for size in sizes:
        sender.send(size=size, wait=8)
    return all(receiver.receive(wait=20).size == size for size in sizes)

stuck = 0
for sizes in [[100_000_000] * 3] if CONTROL else [[150_000_000] * 2, [8, 300_000_000]]:
    one, two, threads = Worker(A), Worker(B), concurrent.futures.ThreadPoolExecutor()
    results = [threads.submit(attempt, exchange, *pair, sizes) for pair in [(one, B), (two, A)]]
    results = [result.result() for result in results]
    print(sizes, results)
    stuck += results != [True, True]
    one.kill(), two.kill()
verdict(stuck, f"exchanges that deadlocked: {stuck}")
PY
