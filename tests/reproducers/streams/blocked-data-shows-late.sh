#!/bin/bash
# S8: blocked data shows as `stalled` within 1 s. Over a round trip of 50 ms, the path starts to drop every packet over 350
# bytes, so heartbeats pass and data does not. With one small message waiting, the stream stays `flowing` for about 4 s.
# CONTROL=1 drops all of the sender's packets.
exec "$(dirname "$0")/../lib/workers" <<'PY'
shell("ip link set lo mtu 1500")
relay(C, B, delay_ms=25)
Worker(B).receiver().start("drain")
sender = Worker(A).sender(C)
require(sender.send(size=400) and sender.flush())
sleep(0.3)
drop(f"ip saddr {A} meta length gt {0 if CONTROL else 350}")
began = now()
require(sender.send(size=400))
until(lambda: sender.status().state != "flowing" or sender.acknowledged().messages == 2, 15)
took = now() - began
verdict(took > 1.5, f"the sender showed `flowing` for {took:.1f} s while its message could not pass")
PY
