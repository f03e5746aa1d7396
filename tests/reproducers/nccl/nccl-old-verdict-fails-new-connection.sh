#!/bin/bash
# A rank is paused for longer than TAKETURNS_SILENCE, so its peer gives it up. Once it runs again, both close their
# connections and make new ones, while a listener of another communicator keeps each endpoint open.
# The network and both ranks are then healthy, so the new connections should work. The control's pause is short.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
cat > job.py <<'J'
import signal
from proxy import *
from check import *
rank, failures, TRIES = int(os.environ["RANK"]), [], 8
other_communicator = Communicator().listen(f"other{rank}")
tell(f"pid{rank}", os.getpid())
def exchange(name, meanwhile):
    communicator, opened = Communicator(), []
    try:
        listener = communicator.listen(f"{name}-{rank}")
        opened.append(sender := communicator.connect(f"{name}-{1 - rank}", limit=3))
        opened.append(receiver := communicator.accept(listener, limit=3))
        outgoing, incoming = sender.register(100), receiver.register(100)
        for _ in range(5):
            for request in [receiver.receive(incoming), sender.send(outgoing)]: finish(request, 3)
            time.sleep(0.1)
    except (NetError, TimeoutError) as error: tell(f"failed-{name}", error)
    meanwhile()
    for connection in opened: connection.close()
def meet(name): tell(f"{name}-{rank}"); hear(f"{name}-{1 - rank}")
def pause():
    meet(f"idle{attempt}")
    if rank == 0:
        time.sleep(0.1); os.kill(pid := int(hear("pid1")), signal.SIGSTOP); time.sleep(0.5 if CONTROL else 2.5); os.kill(pid, signal.SIGCONT)
    meet(f"awake{attempt}")
for attempt in range(TRIES):
    exchange(f"old{attempt}", pause)
    exchange(f"new{attempt}", lambda: meet(f"done{attempt}"))
    if was_told(f"failed-new{attempt}"): failures.append(hear(f"failed-new{attempt}").decode())
    time.sleep(0.5)
if rank == 0: verdict(failures, f"{len(failures)} of {TRIES} new communicators failed {failures[:1]}")
J
TAKETURNS_SILENCE=2s host_ranks
conclude
