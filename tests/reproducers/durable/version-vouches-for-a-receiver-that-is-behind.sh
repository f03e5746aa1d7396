#!/bin/bash
# A seekable sender with a true source_version has had 9,000 messages acknowledged. Its receiver is replaced by a later
# attempt on an empty folder, which resumes from the checkpoint of an earlier run with other bytes. The sender's own
# record vouches for the seek to that place, and the seek that should prove the source proves nothing either. So this
# run's messages are added to the other run's, and acknowledged. CONTROL=1 resumes from this run's own checkpoint.
exec "$(dirname "$0")/../lib/programs" <<'PY'
stated = "durable=True, seekable=True, receiver_name='rank-0'"
SEND = """
def send_up_to(count, step):
    while True:
        try:
            while sender.queued.messages < count:
                for number in range(sender.queued.messages, min(count, sender.queued.messages + step)):
                    sender.send(b"%s %4d" % (run.encode(), number))
                sender.flush(timeout=20)
            return sender.flush(timeout=20)
        except tt.SeekRequestedError:
            sender.seek(sender.seek_request)  # The version shows the source.
"""

def start(run):
    target, source = Program(B, f"r-{run}"), Program(A, f"s-{run}")
    target(f"receiver = endpoint.open_receiver('steps', {stated}, attempt=0, peer_attempt=0)")
    target.start("drain(receiver, got)")
    source(SEND), source(f"run = '{run}'")
    source(f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated}, attempt=0, peer_attempt=0, source_version=run)")
    source("send_up_to(3, 1)")
    return target, source, target("got, cursor")

target, source, checkpoint = start("run-1")
target.kill(), source.kill()
target, source, own_checkpoint = start("run-2")
source("send_up_to(9000, 9000)")
target.kill()

held, cursor = own_checkpoint if CONTROL else checkpoint
target = Program(B, "r-new")
target(f"receiver = endpoint.open_receiver('steps', {stated}, attempt=1, peer_attempt=0, resume_from={cursor})")
target.start("drain(receiver, got)")
until(lambda: source("sender.seek_request or sender.status.error"))
outcome = attempt(source, "send_up_to(6, 1)") or "success"
got = held + target("got")
verdict(len(got) != (6 if CONTROL else 3),
        f"the flush gave {outcome}, {source('sender.acknowledged.messages')} messages are acknowledged, and the receiver holds {got}")
PY
