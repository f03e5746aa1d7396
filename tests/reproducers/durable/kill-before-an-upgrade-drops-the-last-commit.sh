#!/bin/bash
# S4, S6: under release 0.2, a receiver has committed the first step, and is killed between its save of the next message and that one's
# commit. After the upgrade it resumes at its own cursor. That release wrote no arrivals, and Inbox::commits_lead_to_start() takes the
# missing file for a restore, so it drops the one commit that the state has. A sender that repeats the first step then fails in its flush,
# at every try. In the control the receiver is killed before it saves that message.
[ -x "${OLD_TAKETURNS:-}" ] || { echo "set OLD_TAKETURNS to the program in a build folder of release 0.2"; exit 2; }
OLD_BUILD=$(dirname "$(realpath "$OLD_TAKETURNS")") exec "$(dirname "$0")/../lib/workers" <<'END'
new = os.environ["WORKER"]
shell('c++ -std=c++20 -pthread -I"$OLD_BUILD/../include" "$LIB/worker.cpp" -o old-worker -L"$OLD_BUILD" -Wl,-rpath,"$OLD_BUILD" -ltaketurns')
os.environ["WORKER"] = os.path.abspath("old-worker")
one, two = Worker(A, "s"), Worker(B, "r")
sender, receiver = one.sender(B, **DURABLE), two.receiver(**DURABLE, resume_from=START)
require(sender.send(data=b"step", times=2))
saved = receiver.receive().end
receiver.commit(place=saved)
if not CONTROL:
    saved = receiver.receive().end
one.kill()
two.kill()

os.environ["WORKER"] = new
Worker(B, "r").receiver(**DURABLE, resume_from=saved)
sender = Worker(A, "s").sender(B, **DURABLE, resume_from=START, timeout=2)
require(sender.send(data=b"step"))
result = attempt(sender.flush, wait=5)
verdict(result is not True, f"a flush at the last commit before the upgrade: {result}")
END
