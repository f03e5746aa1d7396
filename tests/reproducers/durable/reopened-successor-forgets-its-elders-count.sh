#!/bin/bash
# A receiver is replaced while it runs, with an attempts_folder. It needs 1.5 s for a message, which it then journals and commits.
# The successor fails with history_lost, and does as the error says: it reads the cursor again and opens again. That opening
# reads only the count of the attempt that it ended, which is its own first one, so the journal gets a message twice.
# CONTROL=1 waits 2 s before it reads the cursor again.
exec "$(dirname "$0")/../lib/programs" <<'PY'
shell(f"mkdir shared && printf '{B} worker\\n{C} worker\\n' >hosts && echo 'multi on' >host.conf")
shell("mount --bind host.conf /etc/host.conf && mount --bind hosts /etc/hosts")
stated = "durable=True, attempts_folder='shared', receiver_name='rank-0'"
OPEN = f"""
journal = open('journal', 'a+', buffering=1)
journal.seek(0)
entries = [json.loads(line) for line in journal]
receiver = endpoint.open_receiver('steps', {stated}, resume_from=entries[-1][1] if entries else tt.Cursor())
"""
def serve(work):
    return f"""
while not (message := receiver.receive()).ended:
    got.append(bytes(message.data).decode())
    time.sleep({work})
    journal.write(json.dumps([bytes(message.data).decode(), message.end]) + '\\n')
    receiver.commit(message.end)
"""
def steps():
    return [json.loads(line)[0] for line in open("journal")]
elder, source, successor = Program(B, "old"), Program(A, "s"), Program(C, "new")
elder(OPEN)
source(f"sender = endpoint.open_sender('worker:7000', 'steps', {stated}); sender.send(b'step 1'); sender.send(b'step 2')")
elder("first = receiver.receive(); journal.write(json.dumps(['step 1', first.end]) + '\\n'); receiver.commit(first.end)")
sleep(0.3)
for _ in range(1):
    successor(OPEN)
    served = elder.start(serve(1.5))
while (code := attempt(successor, "[time.sleep(0.01) for _ in range(200) if receiver.status.state != 'failed'] and receiver.status.state")) != "failed":
    require(False, f"the successor is {code}, and the elder took {elder('got')}")
print("   ", successor("str(receiver.status.error)"))
sleep(2 if CONTROL else 0)
successor("receiver.close()"), successor(OPEN)
serving = successor.start(serve(0))
attempt(served.result)
outcome = attempt(source, "sender.flush(timeout=20)") or "success"
if serving.done(): attempt(serving.result)
verdict(len(set(steps())) < len(steps()), f"the flush gave {outcome}, and the journal holds {steps()}")
PY
