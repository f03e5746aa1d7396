#!/bin/bash
# A job with true attempts restarts as a whole. The old sender is dead, but the old receiver still runs, and works off its
# backlog until its lease ends, after the successor has opened. It is neither cut off nor frozen. Only the dead sender could have told,
# so the successor acts on those messages again. CONTROL=1 keeps the sender.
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
def counts(own, peer): return f"durable=True, receiver_name='rank-0', attempt={own}, peer_attempt={peer}"
elder, source, successor = Program(B, "old"), Program(A, "s"), Program(C, "new")
SEND = "sender = endpoint.open_sender('worker:7000', 'steps', {}, source_version='1'); [sender.send(b'step %d' % n) for n in range(sender.queued.messages, 40)]"
elder(OPEN.replace(stated, counts(0, 0)))
source(SEND.format(counts(0, 0)))
elder.start(serve(0.2).replace(".commit(", ".start_commit("))
require(until(lambda: len(steps()) >= 3, 20))
if not CONTROL: source.kill()
AGAIN = OPEN.replace(stated, counts(1, 0 if CONTROL else 1))
successor(AGAIN)
sleep(3.5)
elder.kill()
if not CONTROL:
    source = Program(A, "s")
    source(SEND.format(counts(1, 1)))
serving, flush = successor.start(serve(0)), source.start("sender.flush(timeout=20)")
until(lambda: serving.done() or flush.done(), 25)
sleep(0.3)
if serving.done() and attempt(serving.result) == "HistoryLostError":
    successor("receiver.close()"), successor(AGAIN), successor.start(serve(0))
outcome = attempt(flush.result) or "success"
twice = sorted({step for step in steps() if steps().count(step) > 1})
verdict(bool(twice), f"the flush gave {outcome}, and the journal holds these twice: {twice}")
PY
