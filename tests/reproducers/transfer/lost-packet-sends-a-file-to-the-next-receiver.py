#!/usr/bin/env -S python3 -B
"""Sixty files go one after another over one port, each with its own state folders and output, while 10% of packets
are lost. When a receiver's last packet is lost, its sender is still asking when the next `recv` starts, and sends
its file again into that one's output. Every later file then lands one place off. CONTROL=1 loses no packets."""

from lib.commands import *

if not CONTROL:
    sh(
        "nft add table ip faults && nft add chain ip faults input '{ type filter hook input priority 0; }' && "
        f"nft add rule ip faults input "
        f"'numgen random mod 1000 < {int(10 * float(os.environ.get('LOSS_PERCENT', 10)))} drop'"
    )
names = [f"shard{index}" for index in range(60)]
for name in names:
    write(name, os.urandom(20_000))
codes = batch(names)
wrong = [name for name in names if codes.get(("recv", name)) == 0 and not same(name, f"{name}.copy")]
verdict(wrong, f"outputs that hold another file, although their recv exited 0: {len(wrong)} of 60 {wrong[:1]}")
