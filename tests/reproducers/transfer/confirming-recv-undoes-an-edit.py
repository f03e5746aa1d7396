#!/usr/bin/env -S python3 -B
"""A transfer resumes after the receiver's state was lost, and a program writes to the output meanwhile. `recv` reads
each piece, finds it equal, and then writes the sender's bytes over it. A write between those two calls is undone, with
no copy and no warning, and both ends exit 0 where the guide promises `diverged` and an untouched output. A slow sync
widens that gap here. Release 0.4 never writes equal bytes. CONTROL=1 makes the edit before the sender starts."""

from lib.commands import *

EDIT = b"the user's edit"


def edit():
    with open("copy", "r+b") as output:
        output.write(EDIT)


write("data", os.urandom(8 * MB))
transfer_part(3 * MB)
shutil.rmtree("recv-state")
receiver = recv(timeout="10s", env=disk("/copy", "sync", hold="slow"))
time.sleep(1)
if CONTROL:
    edit()
    sender = send(timeout="10s")
else:
    write("slow", "")
    sender = send(timeout="10s")
    until(lambda: os.path.exists("slow.reached"), "recv synced its output")
    edit()
    os.remove("slow")
codes = [receiver.wait(), sender.wait()]
is_kept = read("copy").startswith(EDIT)
verdict(not is_kept, f"recv and send exited {codes}, and the edit was {'kept' if is_kept else 'undone'}")
