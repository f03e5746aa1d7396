#!/bin/bash
# A successor reads the cursor, needs half a second to load its state, and opens. Meanwhile its elder has committed a message.
# The promises say that the successor fails with history_lost, and need only read the cursor and open again. But the healthy sender
# fails too. CONTROL=1 has the elder take that message just after the opening.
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
elder("while not receiver.status.state == 'flowing': time.sleep(0.05)"), sleep(0.3)
read, opening = OPEN.split("receiver = ")
successor(read)
if not CONTROL: elder.start(serve(0)), sleep(0.5)
successor("receiver = " + opening)
if CONTROL: elder.start(serve(0)), sleep(0.5)
require(steps() == ["step 1"])
require(attempt(successor, serve(0)) == "HistoryLostError")
successor("receiver.close()"), successor(OPEN), successor.start(serve(0))
outcome = attempt(source, "sender.send(b'step 2'); sender.flush(timeout=15)") or "success"
verdict(outcome != "success", f"the sender's flush gave {outcome}, and the journal holds {steps()}")
PY
