#!/bin/bash
# S8 and S10: blocked data shows as `stalled` within 1 s, and fails at the timeout. A receiver on one core has 150 busy senders,
# so it pauses each in turn. One more sender's path drops every packet over 350 bytes, while its small urgent messages pass.
# DataPassage::now() stands still during each pause, so its blocked stream stalls and fails late. In the control the other
# senders are idle.
exec "$(dirname "$0")/../lib/workers" <<'PY'
shell("ip link set lo mtu 1500")
cores = sorted(os.sched_getaffinity(0))
require(len(cores) >= 3, "it needs three cores")
os.sched_setaffinity(0, cores[:1])
sink = Worker(B)
os.sched_setaffinity(0, cores[1:4])
others = []
for number in range(150):
    sink.receiver(f"other-{number}").start("drain", quiet=1)
    others.append(Worker(f"127.0.1.{number + 1}").sender(B, f"other-{number}"))
for other in [] if CONTROL else others:
    other.start("send", size=1 << 20, times=10**6, wait=100)
stalls, failures = [], []
for host in ["127.0.2.1", "127.0.2.2", "127.0.2.3"]:
    one = Worker(host)
    sink.receiver(f"large-{host}").start("drain", quiet=1)
    sink.receiver(f"small-{host}").start("drain", quiet=1)
    sender = one.sender(B, f"large-{host}", timeout=3)
    require(sender.send(size=400) and sender.flush())
    one.sender(B, f"small-{host}", urgent=1).start("send", size=20, times=10000, gap=0.002)
    sleep(0.3)
    drop(f"ip saddr {host} meta length gt 350")
    began = now()
    require(sender.send(size=400))
    until(lambda: sender.status().state != "flowing", 4)
    stalls.append(round(now() - began, 2))
    until(lambda: sender.status().state == "failed", 5)
    failures.append(round(now() - began, 2))
    one.kill()
is_late = sorted(stalls)[1] > 1.1 or sorted(failures)[1] > 3.6
verdict(is_late, f"it stalled after {stalls} s, and with a timeout of 3 s failed after {failures} s")
PY
