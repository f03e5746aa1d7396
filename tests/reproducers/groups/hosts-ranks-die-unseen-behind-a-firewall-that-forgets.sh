#!/bin/bash
# M3, G9: a killed rank is left out within 2 s. The firewall forgets idle TCP connections after 3 s, as in idle-witness-is-forgotten-by-a-firewall
# (600 s with CONTROL=1), and does not pick them up again. Ranks 3 to 5 of eight share a host and are killed together, and the rest shrink.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
from wire import *
hosts(3)
firewall("ct state invalid drop", "ct state new,established,related accept")
sh(f"sysctl -qw net.netfilter.nf_conntrack_tcp_timeout_established={600 if CONTROL else os.environ.get('MEMORY', 3)} net.netfilter.nf_conntrack_tcp_loose={os.environ.get('LOOSE', 0)}")
def rank(me, members):
    group = join(me, members, silence=20)
    for _ in range(int(os.environ.get("STEPS", 80))):
        group.barrier()
        time.sleep(0.1)
    if me in (3, 4, 5):
        put("gone", now())
        os.kill(os.getpid(), signal.SIGKILL)
    first = attempt(group.barrier)
    second = attempt(group.shrink)
    return round(first["at"] - get("gone"), 1), round(second["at"] - get("gone"), 1), second["code"]
ranks = start(rank, 8, on_hosts([0, 0, 0, 1, 1, 1, 2, 2]))
outcome = ranks[0].result(70) or cannot("rank 0 did not end")
verdict(outcome[1] > 4, f"the barrier failed and the shrink ended after {outcome}")
PY
