#!/usr/bin/env -S python3 -B
"""F2 and F9: the last `recv` of a loop commits the end, and is killed before it hears its sender's confirmation. The
loop is run again from the top, and needs that sender's word. So `send` must still answer. But if a transfer with other
state folders takes the address instead, `send` must leave. CONTROL=1 plays only the second case."""

import glob

from lib.commands import *


def lose_the_confirmation(name):
    receipts = glob.glob("recv-state/*.received")
    write("hold", "")  # The receiver first reads its output when the end has arrived.
    receiver = recv("--name", name, out=name, timeout="60s", env=disk(f"/{name}", "read", hold="hold"))
    sender = send("--name", name, timeout="60s")
    until(lambda: os.path.exists("hold.reached"), "the receiver had the end")
    sh("nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }'")
    sh("nft add rule ip cut in udp dport 9000 drop")
    sh("rm hold hold.reached")
    until(lambda: len(glob.glob("recv-state/*.received")) > len(receipts), "the receiver had checked the file")
    time.sleep(3)
    receiver.kill()
    sh("nft delete table ip cut")
    return sender


write("data", os.urandom(MB))
transfer()
codes = []
if not CONTROL:
    sender = lose_the_confirmation("last")
    codes += [recv(timeout="10s").wait(), recv("--name", "last", out="last", timeout="10s").wait(), sender.wait(10)]
sender = lose_the_confirmation("later")
recv("--name", "other", out="other", state="other-state", timeout="60s")
codes.append(sender.wait(20))
verdict(any(code != 0 for code in codes), f"the ends exited {codes}")
