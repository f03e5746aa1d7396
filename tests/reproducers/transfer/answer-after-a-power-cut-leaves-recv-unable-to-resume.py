#!/usr/bin/env -S python3 -B
"""F2 and F6: the receiver loses power when all of step 100 is written and not yet synced, which leaves a block of zeros
after the acknowledged bytes. `send` times out, and its job goes on to send step 200. The first `recv` is run again and
hears that sender's answer. It takes its output for finished, gives up its claim, and only then finds the zeros. From
then on, running both ends again gives `diverged`. CONTROL=1 lets no sender of step 200 run meanwhile."""

from lib.commands import *

for name in ("step-100", "step-200"):
    write(name, os.urandom(3 * MB))
FIRST = "--name=step-100"
receiver = recv(FIRST, env=disk("/copy", "sync", hold="hold"))
sender = send(FIRST, "--burst", "2MB", "--every", "1s", file="step-100", timeout="2s")
until(lambda: sender.acked == 2 * MB, "the first burst was acknowledged")
write("hold", "")
until(lambda: os.path.getsize("copy") == 3 * MB, "the rest was written")
receiver.kill()
if sender.wait() != 1 or sender.acked != 2 * MB:
    cannot("the rest was acknowledged")
with open("copy", "r+b") as output:
    os.pwrite(output.fileno(), bytes(4096), 600 * 4096)

next_sender = None if CONTROL else send("--name=step-200", file="step-200", timeout="2s")
recv(FIRST, timeout="2s").wait()
if next_sender:
    next_sender.wait()

ends = recv(FIRST), send(FIRST, file="step-100")
codes = [end.wait() for end in ends]
verdict(codes != [0, 0] or not same("step-100", "copy"), f"both ends were run again, and exited {codes}: {ends[0].err}")
