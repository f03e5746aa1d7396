#!/bin/bash
# G7. No fault. Rank 2 finishes and exits without a goodbye. Rank 0 waits for a message from any source. On rank 1, one
# thread is blocked in a receive, while another computes for 3 s and then sends. Every rank seems stuck, so the healthy
# job fails with rank 2's death. Either of rank 1's threads may be its main one. With CONTROL=1, rank 2 closes its group.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
import threading
def rank(me, members, main_listens):
    group = join(me, members, silence=2)
    group.barrier()
    if me == 2:
        if CONTROL: group.close()
        os._exit(0)
    def serve():
        group.receive(np.zeros(1))
        group.send(np.ones(1), 1)
    def listen(): group.receive(np.zeros(1), 0)
    def compute():
        time.sleep(3)
        group.send(np.ones(1), 0)
    if me == 0: return attempt(serve)
    thread = threading.Thread(target=attempt, args=[compute if main_listens else listen])
    thread.start()
    result = attempt(listen if main_listens else compute)
    thread.join()
    return result
failed = 0
for main_listens in (True, False):
    ranks = start(rank, 3, loopback(3), main_listens)
    result = finish(ranks[:2], 20)[0] or cannot("rank 0 did not finish")
    print(result["code"], result["text"])
    failed += result["code"] != "ok"
verdict(failed, f"healthy jobs that failed, of 2: {failed}")
PY
