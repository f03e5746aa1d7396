#!/bin/bash
# S2, S11: a durable stream has finished. The receiving application loses its data, and reopens at an earlier cursor on
# its old state folder, so both ends fail with `history_lost`. The sender is run again while the receiver stays away.
# Its `flush` and `finish` then succeed, though it has been told of the loss, since Outbox::on_frame(Reset) doubts a
# saved end only after `aborted` and `diverged`. CONTROL=1 loses the receiver's state folder too, so that the sender
# finds the loss itself.
exec "$(dirname "$0")/../lib/workers" <<'END'
accept_new_peers()
def run_sender():
    """Repeats the stream from its start. Returns True if it finishes, and otherwise the error's code."""
    a = Worker(A, "a")
    sender = a.sender(B, resume_from=START, timeout=2, **DURABLE)
    result = attempt(lambda: sender.send(data=b"step", times=10) and sender.flush() and sender.finish())
    sleep(0.3)
    a.kill()
    return result


b = Worker(B, "b")
b.receiver(**DURABLE).start("drain")
require(run_sender() is True)
b.kill()

if CONTROL:
    wipe("b")
b = Worker(B, "b")
b.receiver(resume_from=START, **DURABLE)
require(run_sender() == "history_lost")
b.kill()

result = run_sender()
verdict(result is True, f"after history_lost, and with no receiver, the sender's finish gave: {result}")
END
