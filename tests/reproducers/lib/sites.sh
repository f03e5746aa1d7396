#!/bin/bash
# Two sites with a long path between them. The wire of bench/collective chooses a port by the last byte of
# an address, so all addresses of site a end in 1, and those of site b in 2.
HERE=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
LIMIT=${LIMIT:-86}
. "$HERE/harness.sh"
need_wheel
export TORCH_CPP_LOG_LEVEL=ERROR PYTHONWARNINGS=ignore GLOO_SOCKET_IFNAME=eth0 MASTER_PORT=29500
echo 'hosts: files' >nsswitch.conf && mount --bind nsswitch.conf /etc/nsswitch.conf || exit 2  # There is no name server.

# on HOST COMMAND... runs a command in that host's namespace, and under its name.
# shellcheck disable=SC2016
on() { ip netns exec "user-$1" unshare --uts sh -c 'hostname "$0" && exec "$@"' "$@"; }

# two_sites HOSTS_A HOSTS_B BITS_PER_S ROUND_TRIP_S [LOSS] makes the hosts a1 at 10.1.1.1, a2 at 10.1.2.1, and so on,
# and b1 at 10.2.1.2, b2 at 10.2.2.2, and so on. The routers are ra and rb, and the path's buffer holds half a round trip.
two_sites() {
  cc -O2 -o "$WORK/wire" "$HERE/../../../bench/collective/long_path_wire.c" -lm || exit 2
  local number=0 site count host
  for site in a b; do
    ((++number)); count=${!number}
    ip netns add user-r$site && on r$site sh -ec "ip link set lo up; ip link add br0 type bridge; ip link set br0 up
      ip address add 10.$number.0.254/16 dev br0; echo 1 >/proc/sys/net/ipv4/ip_forward" || exit 2
    for ((host = 1; host <= count; ++host)); do
      ip netns add user-$site$host && ip link add eth0 netns user-$site$host type veth peer name h$host netns user-r$site &&
        ip -n user-r$site link set h$host master br0 up && on $site$host sh -ec "ip link set lo up; ip link set eth0 up
        ip address add 10.$number.$host.$number/16 dev eth0; ip route add default via 10.$number.0.254 congctl ${TCP:-cubic}
        echo 4096 16384 33554432 >/proc/sys/net/ipv4/tcp_wmem; echo 4096 131072 33554432 >/proc/sys/net/ipv4/tcp_rmem
        [ ${TCP:-cubic} = bbr ] || echo reno >/proc/sys/net/ipv4/tcp_congestion_control" || exit 2
    done
  done
  sleep 600 | "$PY" -S -c '
import ctypes, fcntl, os, struct, sys
cables = []
for router in "ra", "rb":
    assert ctypes.CDLL(None).setns(os.open(f"/run/netns/user-{router}", os.O_RDONLY), 0) == 0
    cables.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
    os.set_inheritable(cables[-1], True)
    fcntl.ioctl(cables[-1], 0x400454CA, struct.pack("16sH22x", b"wan", 0x5001))
    fcntl.ioctl(cables[-1], 0x400454D0, 0x63)
    assert os.system("ip link set wan up txqueuelen 10000 && ip route add default dev wan") == 0
wire, rate, half, loss = sys.argv[1], sys.argv[2], str(float(sys.argv[3]) / 2), sys.argv[4]
os.execv(wire, [wire, rate, half, "0", half, loss, "16", *map(str, cables)])' "$WORK/wire" "$3" "$4" "${5:-0}" &
  sleep 1.5
  on rb ip link show wan >/dev/null || exit 2
}

# Hides site b behind the address 198.18.0.2, which takes no connections from outside.
hide_site_b() {
  on rb ip address add 198.18.0.2/32 dev wan && on ra ip route replace blackhole 10.2.0.0/16 &&
    on rb nft "add table ip nat; add chain ip nat out { type nat hook postrouting priority 100; };
      add rule ip nat out oifname wan masquerade" || exit 2
}

# public_address HOST gives a host a public address that is not on its interface, as a cloud does. That of a1 is
# 198.18.1.1, and that of b1 is 198.18.1.2. Private addresses then no longer reach its site.
public_address() {
  local router=r${1:0:1} other=rb number=1
  [ "$router" = ra ] || other=ra number=2
  on $other ip route replace blackhole 10.$number.0.0/16 && on "$router" nft "add table ip cloud;
    add chain ip cloud out { type nat hook postrouting priority 100; };
    add chain ip cloud in { type nat hook prerouting priority -100; };
    add rule ip cloud out oifname wan ip saddr 10.$number.${1:1}.$number snat to 198.18.${1:1}.$number;
    add rule ip cloud in ip daddr 198.18.${1:1}.$number dnat to 10.$number.${1:1}.$number" || exit 2
}

# ranks "HOST..." ARGUMENT... runs job.py as one rank on each of these hosts, and fails if one of them does. The store is
# at $STORE_FOR_A and $STORE_FOR_B for the ranks of each site.
# PyTorch is imported once, since that takes longer than most jobs.
ranks() {
  MASTER_PORT=$((++MASTER_PORT)) timeout -s KILL "${PATIENCE:-70}" "$PY" -c '
import ctypes, multiprocessing, os, runpy, socket, sys, torch.distributed
hosts = sys.argv.pop(1).split()
def run(rank, host):
    libc = ctypes.CDLL(None)
    assert libc.setns(os.open(f"/run/netns/user-{host}", os.O_RDONLY), 0) == 0 and libc.unshare(0x04000000) == 0
    socket.sethostname(host)
    store = os.environ.get(f"STORE_FOR_{host[0].upper()}", "10.1.1.1")
    os.environ.update(RANK=str(rank), WORLD_SIZE=str(len(hosts)), MASTER_ADDR=store)
    runpy.run_path("job.py", run_name="__main__")
jobs = [multiprocessing.get_context("fork").Process(target=run, args=each) for each in enumerate(hosts)]
[job.start() for job in jobs], [job.join() for job in jobs]
sys.exit(any(job.exitcode for job in jobs))' "$@"
}
