#!/bin/bash
# A job has been restarted twice, and ends. It is submitted again on its own state folders, with an attempts_folder of
# its own, and runs. Its sender's host is then lost. The successor has the latest attempt, but the receiver's state
# compares that with the first job's count, and fences it. CONTROL=1 gives both jobs one attempts_folder.
exec "$(dirname "$0")/../lib/programs" <<'PY'
def sender(host, folder, stated, count):
    source = Program(host, folder)
    source(f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated}, resume_from=tt.Cursor())")
    outcome = attempt(source, f"[sender.send(b'step %d' % n) for n in range({count})] and sender.flush(timeout=10)")
    source.kill()
    return outcome

def receiver(job):
    os.makedirs(job, exist_ok=True)
    stated, target = f"durable=True, attempts_folder='{job}', receiver_name='rank-0'", Program(B, "r")
    target.start(f"drain(endpoint.open_receiver('steps', {stated}, at_least_once=True), got)")
    return target, stated

target, stated = receiver("job-1")
require([sender(A, "s", stated, count) for count in (1, 2, 3)] == [None] * 3)
target.kill()
target, stated = receiver("job-1" if CONTROL else "job-2")
first = sender(A, "s", stated, 4)
second = sender(C, "other", stated, 5)
verdict(not first and second, f"the second job's first sender: {first or 'flushed'}. Its successor: {second or 'flushed'}")
PY
