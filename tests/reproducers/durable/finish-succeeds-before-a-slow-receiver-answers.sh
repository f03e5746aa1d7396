#!/bin/bash
# S11, S2, S5. A seekable stream has finished, and its receiver has lost its state. Both ends are run again to repair it. The
# receiver is up and replies at once, but its first sync takes 2 s. finish() succeeds meanwhile, and nothing is sent again.
# CONTROL=1 lets the disk answer at once.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
with open("slow.c", "w") as source:
    source.write("""
        #include <sys/syscall.h>
        #include <unistd.h>
        int fdatasync(int file) {
          while (access("slow", F_OK) == 0) usleep(2000);
          return syscall(SYS_fdatasync, file);
        }""")
shell("cc -shared -fPIC slow.c -o slow.so")

def send_all(sender):
    while True:
        if place := sender.seek_request():
            sender.seek(place=place)
        if all(sender.send(data=b"m%d" % n) for n in range(sender.queued().messages, 10)) and sender.finish(wait=40):
            return True

target, source = Worker(B, "r"), Worker(A, "s")
target.receiver(**SEEKABLE).start("drain")
require(send_all(source.sender(B, **SEEKABLE)))
source.kill(), target.kill(), wipe("r")

source = Worker(A, "s")
os.environ["LD_PRELOAD"] = os.path.abspath("slow.so")
receiver = Worker(B, "r").receiver(**SEEKABLE)
receiver.start("drain")
if not CONTROL:
    open("slow", "w").close()
    threading.Timer(2, os.remove, ["slow"]).start()
finished = attempt(send_all, source.sender(B, **SEEKABLE))
sleep(3)
held = receiver.committed()
verdict(finished is True and not held.ended, f"finish: {finished}; the receiver has {min(held.messages, 10)} of 10 messages")
PY
