#!/bin/bash
# A launcher opens a successor, and tells the elder to stop. The elder journals the message in hand, commits it with
# start_commit, and closes, all within milliseconds of the opening. Closing cancels the look that would leave its count, so the
# successor acts on the message again. CONTROL=1 has the elder wait 0.3 s before it closes.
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
source(f"sender = endpoint.open_sender('worker:7000', 'steps', {stated}); sender.send(b'step 1')")
elder("message = receiver.receive()")
sleep(0.1)
successor(OPEN)
attempt(elder, f"""
with endpoint, receiver:
    journal.write(json.dumps(['step 1', message.end]) + chr(10))
    receiver.start_commit(message.end)
    time.sleep({0.3 if CONTROL else 0})
""")
serving, flush = successor.start(serve(0)), source.start("sender.flush(timeout=20)")
until(lambda: serving.done() or flush.done(), 25)
if serving.done() and attempt(serving.result) == "HistoryLostError":
    successor("receiver.close()"), successor(OPEN), successor.start(serve(0))
verdict(len(steps()) > 1, f"the flush gave {attempt(flush.result) or 'success'}, and the journal holds {steps()}")
PY
