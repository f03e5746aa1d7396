#!/bin/bash
# S5, S7: a stream of release 0.2 has been converted to fingerprints, and its seekable sender resumes at an older cursor with a CRC. So it
# is asked at its opening to seek to its state. The receiver's state is restored from before the upgrade, and it answers while the
# application reads its source. Outbox::adopt_digest() then replaces the request that the application has already seen, and the seek to
# that one fails both ends with `diverged`, though the bytes are right. In the control the receiver comes up after the seek.
[ -x "${OLD_TAKETURNS:-}" ] || { echo "set OLD_TAKETURNS to the program in a build folder of release 0.2"; exit 2; }
OLD_BUILD=$(dirname "$(realpath "$OLD_TAKETURNS")") exec "$(dirname "$0")/../lib/workers" <<'END'
new, old = os.environ["WORKER"], os.path.abspath("old-worker")
shell('c++ -std=c++20 -pthread -I"$OLD_BUILD/../include" "$LIB/worker.cpp" -o old-worker -L"$OLD_BUILD" -Wl,-rpath,"$OLD_BUILD" -ltaketurns')


def run(program, folder, steps, resume_from=START):
    """Sends the steps from the start, and delivers the last one. Returns its end."""
    os.environ["WORKER"] = program
    one, two = Worker(A, folder + "s"), Worker(B, folder + "r")
    sender, receiver = one.sender(B, **DURABLE, resume_from=START), two.receiver(**DURABLE, resume_from=resume_from)
    require(sender.send(data=b"step", times=steps))
    end = receiver.receive().end
    receiver.commit(place=end)
    one.kill()
    two.kill()
    return end


crc = run(old, "", 1)
shutil.copytree("r", "backup")
second = run(new, "", 2, resume_from=run(new, "other-", 1))
sender = Worker(A, "s").sender(B, **SEEKABLE, resume_from=crc)
request = sender.seek_request()
require(request and request.messages == second.messages, "no seek was requested at the opening")
if not CONTROL:
    Worker(B, "backup").receiver(**SEEKABLE)
    sleep(0.5)
sender.seek(place=second)
if CONTROL:
    Worker(B, "backup").receiver(**SEEKABLE)
sleep(0.5)
status = sender.status()
verdict(status.state == "failed", f"after the requested seek, the sender is {status.state} {status.text}")
END
