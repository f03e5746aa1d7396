#!/bin/bash
# A host has two addresses, and its name server gives one of them at a time. recv gets the whole file and exits 0. The last
# lookup of send gives the other address, so it sends again to nobody, and fails after its timeout. CONTROL=1 always gives the first.
exec "$(dirname "$0")/../lib/programs" <<'PY'
turn, delay = itertools.cycle([B] if CONTROL else [B, C]), 0
address = lambda: next(turn)
import socket, struct
T = os.environ["TAKETURNS"]
shell("chmod 600 key; head -c 20000000 /dev/urandom >source; echo 'nameserver 127.0.0.53' >resolv; mount --bind resolv /etc/resolv.conf")
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM); server.bind(("127.0.0.53", 53))
def dns():
    while True:
        query, asker = server.recvfrom(512)
        end = query.index(0, 12) + 5
        is_a = query[end - 4:end - 2] == b"\0\1"
        record = b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 0, 4) + socket.inet_aton(address()) if is_a else b""
        threading.Timer(delay, server.sendto, [query[:2] + struct.pack(">5H", 0x8180, 1, is_a, 0, 0) + query[12:end] + record, asker]).start()
threading.Thread(target=dns, daemon=True).start()
def run(line): return subprocess.Popen([T, *line.split(), "--key", "key", "--name", "w", "--timeout", "10s"], stdout=subprocess.DEVNULL)
recv = run("recv --listen 0.0.0.0:9000 --state r --out copy")
sleep(1)
send = run("send --to worker.test:9000 --state s source")
verdict(send.wait() != 0, f"send exited with {send.wait()}, and recv with {recv.wait()}")
PY
