#!/bin/bash
# An endpoint opens 1,000 receivers with an attempts_folder on a file system that takes 30 ms to open a folder. Each idle
# receiver looks there once a second, on the threads that also read the state files. After about 440 streams the looks
# take all those threads, the openings crawl, and the other senders time out. CONTROL=1 has a quick file system.
exec "$(dirname "$0")/../lib/programs" <<'PY'
shell(f"mkdir /run/shared && cc -shared -fPIC {LIB}/disk.c -o disk.so -ldl")
stated = "durable=True, attempts_folder='/run/shared', receiver_name='rank-0', resume_from=tt.Cursor()"
slow = dict(LD_PRELOAD="./disk.so", DISK_PATH="/shared/", DISK_CALLS="open", DISK_DELAY="0" if CONTROL else "30")
target, source = Program(B, "/run/r", **slow), Program(A, "/run/s", **slow)
target("ends = []"), source("ends = []")
target.start(f"for n in range(1000): ends.append(endpoint.open_receiver(f's{{n}}', {stated}))")
source.start(f"for n in range(1000): ends.append(endpoint.open_sender('{B}:7000', f's{{n}}', {stated}))")
for _ in range(60):
    sleep(1)
    states = source("[end.status.state for end in list(ends)]")
    if len(states) == 1000 and "opening" not in states:
        break
require("flowing" in states)
verdict("failed" in states, f"{states.count('flowing')} senders are flowing, and {states.count('failed')} have failed")
PY
