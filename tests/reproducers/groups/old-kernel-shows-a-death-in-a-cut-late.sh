#!/bin/bash
# A rank is killed while its host is cut off for 8 s. A kernel before 6.15 doubles its wait each time that it sends the close of the rank's
# TCP connection, so the death shows seconds after the repair. A preloaded library refuses TCP_RTO_MAX_MS, as such a kernel does.
# The control leaves that out, and needs Linux 6.15.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
cc -shared -fPIC -x c - -o old.so <<'C' || exit 2
#include <errno.h>
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>
int setsockopt(int socket, int level, int option, const void* value, socklen_t size) {
  if (level == IPPROTO_TCP && option == 44) return errno = ENOPROTOOPT, -1;
  return syscall(SYS_setsockopt, socket, level, option, value, size);
}
C
[ "${CONTROL:-0}" = 1 ] || export LD_PRELOAD=$PWD/old.so
python_job <<'PY'
hosts(2)
def rank(me, members):
    group = join(me, members)
    group.barrier(); put(f"ready{me}")
    return attempt(group.barrier) if me == 0 else time.sleep(100)
ranks = start(rank, 2, on_hosts([0, 1]))
get("ready0"); get("ready1")
firewall("oifname to-h1 drop", "iifname to-h1 drop")
ranks[1].kill()
time.sleep(8)
mend(); mended = now()
result = finish(ranks, 70)[0] or cannot("the survivor gave no result")
verdict(result["at"] - mended > 3, f"{result['at'] - mended:.1f} s after the repair: {result['text']}")
PY
