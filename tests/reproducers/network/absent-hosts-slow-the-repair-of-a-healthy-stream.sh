#!/bin/bash
# S9, N13. A sender also has streams to 500 absent hosts. Its one live stream is cut for 1.2 to 2 s, and should move within
# 250 ms of the repair. With CONTROL=1 there are 20 absent hosts.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
from wire import *
wired_hosts(2)
Process(receive_for_ever), get("listening7000")
enter(0)
endpoint = tt.Endpoint(KEY, "10.0.0.2:7000")
count = 20 if CONTROL else int(os.environ.get("ABSENT", 500))
absent = [endpoint.open_sender(f"10.0.{100 + n // 200}.{10 + n % 200}:7000", f"a{n}", timeout=300) for n in range(count)]
sender = endpoint.open_sender("10.0.1.2:7000", "s")
times = []
for step in range(8):
    for _ in range(20):
        sender.send(b"x"), sender.flush(), time.sleep(0.05)
    times.append(round(repair_time(sender, 1.2 + step / 9), 2))
verdict(sum(t > 0.25 for t in times) > 1, f"beside {count} absent hosts, data moved after {times} s")
PY
