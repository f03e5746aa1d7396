#!/bin/bash
# S10: "Time for which this process was frozen does not count." A whole job, of 10 pairs of workers with one idle stream
# each, is suspended for 2 s and resumed, five times. The streams' timeout is 0.5 s. Some fail with peer_silent on waking.
# CONTROL=1 does not suspend the job.
exec "$(dirname "$0")/../lib/workers" <<'PY'
workers, receivers = [], []
for number in range(1, 11):
    workers += [Worker(f"127.0.1.{number}"), Worker(f"127.0.2.{number}")]
    receivers.append(workers[-1].receiver(timeout=0.5))
    workers[-2].sender(f"127.0.2.{number}", timeout=0.5)
for round in range(5):
    sleep(1 + round * 0.045)
    if not CONTROL:
        [worker.pause() for worker in workers]
        sleep(2)
        [worker.wake() for worker in reversed(workers)]
sleep(1)
failed = [status for receiver in receivers if (status := receiver.status()).state == "failed"]
for status in failed[:2]:
    print("   ", status.text)
verdict(failed, f"healthy streams that failed: {len(failed)} of 10")
PY
