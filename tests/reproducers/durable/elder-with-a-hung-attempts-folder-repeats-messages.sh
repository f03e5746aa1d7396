#!/bin/bash
# A receiver's mount of the attempts_folder hangs, so the launcher replaces it. It has a backlog, which its lease lets it take
# and journal for up to 3 s more. It can leave no count, and its sender, who saw it take them, says nothing since there is a
# folder. So the successor acts on them again, although nobody is frozen or cut off. CONTROL=1 does not hang the mount.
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
shell(f"cc -shared -fPIC {LIB}/disk.c -o disk.so -ldl")
elder = Program(B, "old", LD_PRELOAD="./disk.so", DISK_HOLD="hold", DISK_PATH="/shared/", DISK_CALLS="open")
source, successor = Program(A, "s"), Program(C, "new")
elder(OPEN)
source(f"sender = endpoint.open_sender('worker:7000', 'steps', {stated}); [sender.send(b'step %d' % n) for n in range(40)]")
elder.start(serve(0.2).replace(".commit(", ".start_commit("))
require(until(lambda: len(steps()) >= 3, 20))
if not CONTROL: shell("touch hold")
sleep(0.3)
successor(OPEN)
before = len(elder("got"))
sleep(3)
print(f"    the elder took {len(elder('got')) - before} messages after the successor's opening had returned")
elder.kill()
serving, flush = successor.start(serve(0)), source.start("sender.flush(timeout=20)")
until(lambda: serving.done() or flush.done(), 25)
if serving.done() and attempt(serving.result) == "HistoryLostError":
    successor("receiver.close()"), successor(OPEN), successor.start(serve(0))
outcome = attempt(flush.result) or "success"
twice = sorted({step for step in steps() if steps().count(step) > 1})
verdict(bool(twice), f"the flush gave {outcome}, and the journal holds these twice: {twice}")
PY
