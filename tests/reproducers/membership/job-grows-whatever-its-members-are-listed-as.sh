#!/bin/bash
# Jobs take in several newcomers, one by one, lose their first rank, and exchange data between all pairs. Their lists name
# loopback, a wildcard, no port, or names that lead to loopback on their own hosts. One newcomer is behind NAT.
# In the control, every address is one that all hosts can reach.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
python_job <<'PY'
hosts(4)
if not CONTROL:
    firewall("oifname to-h3 ct state new drop")
    sh("nft 'add table ip n; add chain ip n c { type nat hook postrouting priority 100; }; add rule ip n c ip saddr 10.0.3.2 masquerade'")
open("nsswitch.conf", "w").write("hosts: files\n")
sh("mount --bind nsswitch.conf /etc/nsswitch.conf")
for own in range(4):
    open(f"hosts{own}", "w").write("".join(f"{'127.0.1.1' if n == own and not CONTROL else f'10.0.{n}.2'} worker-{n}\n" for n in range(4)))
# A founder has its host, what it listens on, and what it is listed as. A newcomer has the first two, and where it asks rank 0.
ANY = "0.0.0.0"
JOBS = {
    "loopback": ([(0, ANY, "127.0.0.1")] * 2, [(1, ANY, "10.0.0.2"), (0, ANY, "127.0.0.1"), (2, "10.0.2.2", "10.0.0.2")]),
    "wildcard": ([(0, ANY, ANY)], [(0, ANY, "127.0.0.1"), (1, ANY, "10.0.0.2"), (0, ANY, "10.0.0.2")]),
    "names": ([(n, ANY, f"worker-{n}") for n in (0, 0, 1)], [(0, ANY, "worker-0"), (2, ANY, "worker-0"), (1, ANY, "10.0.0.2")]),
    "nat": ([(n, ANY, f"10.0.{n}.2") for n in (0, 0, 1, 1, 2, 2, 2)], [(3, ANY, "10.0.0.2"), (1, ANY, "10.0.0.2")]),
    "no port": ([(0, "10.0.0.2", "127.0.0.1:0")], [(0, "10.0.0.2", "10.0.0.2"), (1, ANY, "10.0.0.2")]),
}
def process(me, name, base):
    founders, newcomers = JOBS[name]
    host, listen, contact = (founders + newcomers)[me]
    enter(host)
    import ctypes
    ctypes.CDLL(None).unshare(0x20000)
    sh(f"mount --make-rprivate /; mount --bind hosts{host} /etc/hosts")
    endpoint, options, size = tt.GroupEndpoint(KEY, f"{listen}:{base + me}"), {"silence": 10, "timeout": 20}, len(founders + newcomers)
    def run():
        if me < len(founders):
            members = [f"10.0.{at}.2:{base + n}" if CONTROL else text if ":" in text else f"{text}:{base + n}" for n, (at, _, text) in enumerate(founders)]
            group = tt.Group(endpoint, me, members, **options)
        else:
            get(f"{base}-has-{me}", 40)
            group = tt.Group.join(endpoint, f"{'10.0.0.2' if CONTROL else contact}:{base}", **options)
        for wanted in range(group.size + 1, size + 1):
            if me == 0: put(f"{base}-has-{group.size}")
            group = group.grow(1)
        group.all_to_all(np.ones(size * 9000), np.ones(size * 9000))
        if me == 0: return group.close()
        with group.shrink([0]) as rest:
            rest.all_to_all(np.ones((size - 1) * 9001), np.ones((size - 1) * 9001))
            if rest.size != size - 1: rest.abort(f"only {rest.size} ranks are left"); rest.barrier()
    return attempt(run)
ranks = [(name, each) for n, (name, job) in enumerate(JOBS.items()) for each in start(process, len(sum(job, [])), name, 7000 + 20 * n)]
results = finish([each for _, each in ranks], 60)
failed = {name: result["text"] if result else "no end" for (name, _), result in zip(ranks, results) if not result or result["code"] != "ok"}
verdict(failed, f"jobs that failed: {failed}")
PY
