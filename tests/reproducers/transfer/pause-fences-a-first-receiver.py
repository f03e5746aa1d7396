#!/usr/bin/env -S python3 -B
"""A first-ever recv is paused for 1.5 s before its sender starts. It is fenced, although there is no successor and no
state is lost, since a sleeper and a wiped peer would look the same. CONTROL=1 leaves the pause out."""

from lib.commands import *

write("data", os.urandom(MB))
receiver = recv(timeout="8s")
time.sleep(1)
if not CONTROL:
    receiver.child.send_signal(signal.SIGSTOP)
time.sleep(1.5)
receiver.child.send_signal(signal.SIGCONT)
time.sleep(1)
sender = send()
codes = sender.wait(), receiver.wait()
verdict(codes != (0, 0), f"send exited {codes[0]} and recv {codes[1]}: {receiver.last_error}")
