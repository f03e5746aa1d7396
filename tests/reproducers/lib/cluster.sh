#!/bin/bash
# For many jobs on hosts that are network namespaces around one router, which is the script's own namespace.
. "$(dirname "${BASH_SOURCE[0]}")/../lib/ranks.sh"

hosts() {  # hosts N [MTU]: makes h0 to h(N-1), at 10.0.N.2. The router's ports are to-h0 and so on.
  sysctl -qw net.ipv4.ip_forward=1 || exit 2
  for ((n = 0; n < $1; n++)); do
    ip netns add h$n && ip link add to-h$n mtu "${2:-1500}" up type veth peer name eth0 mtu "${2:-1500}" netns h$n &&
      ip address add 10.0.$n.1/24 dev to-h$n &&
      printf '%s\n' "link set lo up" "address add 10.0.$n.2/24 dev eth0" "link set eth0 up" \
        "route add default via 10.0.$n.1" | ip -n h$n -batch - || exit 2
  done
}

# Compiles and runs the C++ program on standard input, with cluster.h at hand.
cluster_job() { compile job -include "$LIB/ranks.h" -include "$LIB/cluster.h" -x c++ - && ./job; }
