#!/bin/bash
# G7 and G9: a finished rank can exit, and a death shows within 2 s if TCP passes. The router is an ordinary stateful
# firewall: it passes all new and established flows, drops invalid packets, and forgets a TCP connection that has been
# idle for 3 s (clouds take 4 to 10 minutes, and Linux 5 days). The witness's connection carries nothing after its
# greeting, so it is forgotten, both ends still think it connected, and the FIN is dropped. A kill then takes `silence`
# to show, and a finished rank's exit fails ranks that do not need it. With CONTROL=1, the firewall keeps idle flows.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
command -v nft > /dev/null || { echo "this needs nft"; exit 2; }
python_job <<'PY'
hosts(3)
firewall("ct state invalid drop", "ct state new,established,related accept")
sh(f"sysctl -qw net.netfilter.nf_conntrack_tcp_timeout_established={600 if CONTROL else 3}")

def rank(me, members, is_needed):
    group, value = join(me, members, silence=6), np.zeros(1)
    for _ in range(50):
        group.barrier()
        time.sleep(0.1)
    if me == 2:
        put("gone", now())
        os._exit(0)
    def talk():
        for _ in range(90):
            group.send(value, 1) if me == 0 else group.receive(value, 0)
            time.sleep(0.1)
    outcome = attempt(group.barrier if is_needed else talk)
    return outcome | {"took": outcome["at"] - get("gone")}

outcomes = []
for is_needed in (True, False):
    ranks = start(rank, 3, on_hosts([0, 1, 2]), is_needed)
    outcomes.append(ranks[0].result(25) or cannot("rank 0 did not end"))
    finish(ranks, 0)
    print(outcomes[-1])
death, rest = outcomes
verdict(death["took"] > 3 or rest["code"] != "ok",
        f"a death showed after {death['took']:.1f} s; ranks that did not need a finished one: {rest['code']}")
PY
