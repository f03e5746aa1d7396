#!/bin/bash
# A sender with an attempts_folder is replaced. Its successor has opened the stream, but cannot reach the receiver yet.
# The elder looks at the folder only after a save, and the receiver never looks at the sender's attempts. So the elder
# stays flowing, and the receiver is handed whatever it sends until the next commit. CONTROL=1 leaves the cut out.
exec "$(dirname "$0")/../lib/programs" <<'PY'
os.mkdir("shared")
stated = "durable=True, attempts_folder='shared', receiver_name='rank-0'"
target, elder = Program(B, "r"), Program(A, "old")
target(f"receiver = endpoint.open_receiver('steps', {stated}, resume_from=tt.Cursor())")
target.start("drain(receiver, got, every=5)")
elder(f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated})")
elder("for n in range(5): sender.send(b'step %d' % n)")
elder("sender.flush(timeout=10)")

if not CONTROL:
    drop(one_way(C, B), one_way(B, C))
successor = Program(C, "new")
successor(f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated}, resume_from=tt.Cursor())")
successor("for n in range(10): sender.send(b'step %d' % n)")
sleep(8)  # This is more than two leases.
state = elder("sender.status.state")
attempt(elder, "for n in range(5, 10): sender.send(b'stale %d' % n)")
attempt(elder, "sender.flush(timeout=5)")
drop()
outcome = attempt(successor, "sender.flush(timeout=10)") or "flushed"
stale = [text for text in target("got") if "stale" in text]
verdict(stale, f"8 s after its successor's opening the elder was {state}, and the receiver was then handed {stale} and "
               f"has committed {target('receiver.committed.messages')} messages. The successor's outcome: {outcome}")
PY
