#!/bin/bash
# The ranks' TCP passes through a box, so their connection is plain. While rank 1 is paused for 3 s, the box closes it, and drops
# new dials. With a `silence` of 60 s, rank 0 calls rank 1 dead. A real death behind NAT sends the same packets.
# CONTROL=1 lets the box refuse the dials.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
import contextlib, select, socket, struct
SO_ORIGINAL_DST = 80
hosts(2)
sh("nft 'add table ip n; add chain ip n c { type nat hook prerouting priority -100; }; "
   "add rule ip n c meta l4proto tcp redirect to :6000'")
members = on_hosts([0, 1])

def proxy():
    listener, others, end = socket.create_server(("0.0.0.0", 6000)), {}, now() + 40
    put("listening")
    while not os.path.exists("value-paused") and now() < end:
        for ready in select.select([listener, *others], [], [], 0.01)[0]:
            if ready is listener:
                near = listener.accept()[0]
                port, host = struct.unpack("!2xH4s8x", near.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16))
                far = socket.create_connection((socket.inet_ntoa(host), port))
                others |= {near: far, far: near}
            else:
                with contextlib.suppress(ConnectionError):  # The ranks reset their spare connections.
                    others[ready].sendall(ready.recv(65536))
    CONTROL or firewall("meta l4proto tcp tcp flags == syn drop", hook="input")
    for connection in others:
        connection.close()
    return len(others)

def rank(me):
    group = join(me, members)
    group.barrier()
    put(f"joined{me}")
    get("paused")
    return attempt(group.barrier)

middle = Process(proxy)
get("listening")
ranks = start(rank, 2)
get("joined0"), get("joined1")
time.sleep(1)
ranks[1].signal(signal.SIGSTOP)
put("paused")
middle.result() or cannot("no connection passed through the proxy")
time.sleep(3)
ranks[1].signal(signal.SIGCONT)
outcome = finish(ranks, 10)[0] or cannot("rank 0 did not end")
verdict(outcome["code"] != "ok", f"after {outcome['took']:.1f} s: {outcome['code']} {outcome['text']}")
PY
