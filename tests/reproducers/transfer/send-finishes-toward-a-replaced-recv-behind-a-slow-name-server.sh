#!/bin/bash
# As send-finishes-toward-a-replaced-recv, but the name server works and takes 1.2 s for an answer. Both the lease and the last
# lookup give up after 1 s, so send exits 0 while the named recv has nothing. CONTROL=1 has it answer in 0.2 s.
exec "$(dirname "$0")/../lib/programs" <<'PY'
listed, delay = B, 0.2 if CONTROL else 1.2
address = lambda: listed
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
old = run(f"recv --listen {B}:9000 --state r --out old")
send = run("send --to worker.test:9000 --state s --burst 10MB --every 2s source")
require(until(lambda: os.path.exists("old") and os.path.getsize("old") > 0))
for end in old, send: end.send_signal(signal.SIGSTOP)
listed = C
new = run(f"recv --listen {C}:9000 --state r2 --out new")
sleep(5)
for end in old, send: end.send_signal(signal.SIGCONT)
verdict(send.wait() == 0 and os.path.getsize("new") < 20000000, f"send exited with {send.wait()}, and the named host has {os.path.getsize('new')} bytes")
PY
