#!/bin/bash
# A receiver keeps each message with its cursor in a shared journal. It is replaced while it still runs, with an
# attempts_folder. The successor reads the cursor, and opens the stream. The elder's lease outlasts that opening, so it is
# handed a message that is sent afterwards. The successor then waits the lease out, but resumes at the cursor from before,
# and the journal gets the message twice. Nobody is frozen. CONTROL=1 sends that message 4 s later.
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
SERVE = """
while not (message := receiver.receive()).ended:
    journal.write(json.dumps([bytes(message.data).decode(), message.end]) + '\\n')
    receiver.start_commit(message.end)
"""
elder, source = Program(B, "old"), Program(A, "s")
elder(OPEN), elder.start(SERVE)
source(f"sender = endpoint.open_sender('worker:7000', 'steps', {stated}); sender.send(b'step 1'); sender.flush(timeout=10)")

successor = Program(C, "new")
successor(OPEN), successor.start(SERVE)
until(lambda: list(Path("shared").glob("*.receiver/1")), 2)  # Its attempt is on record by now.
sleep(4 if CONTROL else 0)
source("sender.send(b'step 2')")
until(lambda: elder("receiver.status.state") == "failed")
elder.kill()
outcome = attempt(source, "sender.flush(timeout=20)") or "success"
steps = [json.loads(line)[0] for line in open("journal")]
verdict(len(set(steps)) < len(steps), f"the flush gave {outcome}, and the journal holds {steps}")
PY
