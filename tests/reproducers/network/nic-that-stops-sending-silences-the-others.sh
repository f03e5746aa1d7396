#!/bin/bash
# Two hosts have two NICs each, on two subnets. A worker on the first exchanges 20 KB a step with each of 16 endpoints on
# the second. Its second NIC then stops sending, as under a storm of pause frames or with a hung driver: the link stays
# up, and packets stay in its queue. The first NIC is healthy throughout, so nothing may fail.
# The sockets get the buffers that net.core.wmem_max=212992 grants, which is the default of Debian 12.
# With CONTROL=1, the switch drops that NIC's packets instead.
. "$(dirname "$0")/../lib/fabric.sh"
cc -shared -fPIC -x c - -o "$WORK/stock.so" <<'C' || exit 2
#include <errno.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int setsockopt(int socket, int level, int option, const void* value, socklen_t size) {
  static const int most = 212992;
  if (level == SOL_SOCKET && option == SO_SNDBUFFORCE) return errno = EPERM, -1;
  if (level == SOL_SOCKET && option == SO_SNDBUF && *(const int*)value > most) value = &most;
  return syscall(SYS_setsockopt, socket, level, option, value, size);
}
C
run_python <<'PY'
import logging
import taketurns as tt
from nics import *
from procs import *

PEERS = int(os.environ.get("PEERS", 16))
logging.disable()


def exchange(senders, receivers):
    say("open")
    try:
        for _ in range(2000):
            for stream in senders:
                stream.send(bytes(20_000))
            for stream in receivers:
                stream.start_commit(stream.receive().end)
            for stream in senders:
                stream.flush()
            time.sleep(0.05)
    except tt.Error as error:
        say("failed", repr(error))
        time.sleep(30)


def hub(key, names, peer):
    own = tt.Endpoint(tt.Key.from_text(key), "0.0.0.0:7000", interfaces=names)
    senders = [own.open_sender(f"{peer}:{7000 + n}", str(n), timeout=8) for n in range(PEERS)]
    exchange(senders, [own.open_receiver(str(n), timeout=8) for n in range(PEERS)])


def peers(key, names, peer):
    own = [tt.Endpoint(tt.Key.from_text(key), f"0.0.0.0:{7000 + n}", interfaces=names) for n in range(PEERS)]
    senders = [own[n].open_sender(peer, str(n), timeout=8) for n in range(PEERS)]
    exchange(senders, [own[n].open_receiver(str(n), timeout=8) for n in range(PEERS)])


dispatch(globals())
a, b, key = Host(1, rate=None), Host(2, rate=None), tt.Key.generate().to_text()
time.sleep(1.1)
worker = End(hub, key, a.names, b.address(), host=a, env={"LD_PRELOAD": os.path.abspath("stock.so")})
End(peers, key, b.names, a.at(), host=b)
if worker.hear(2):
    fabric.cannot("the healthy job failed")
drop(*both_ways(a, 1)) if CONTROL else a.shape(1, "8bit", "limit 1500k")
failure = worker.hear(25)
a.sh("ss -uanm 'sport = :7000' | tail -n 2")
verdict(failure, f"with one of two NICs out: {failure[1] if failure else 'nothing failed'}")
PY
