#!/bin/bash
# Two sites have two hosts each, and one host has two ranks. With no settings, every pair of ranks must exchange messages, also
# in a subgroup and after a shrink, and hosts of one site must not use their public addresses with each other. Each argument is
# a network: which sites have public addresses, or are hidden behind NAT. With `stated`, each rank sets its `address`.
# With `hairpin`, a site's public addresses also work from within it, and all ranks reach the store by one. The control routes the
# private addresses.
if [ $# = 0 ]; then
  for network in "a b" "a b hairpin" a b "a hidden stated"; do
    # shellcheck disable=SC2086
    "$0" $network || exit
  done
  exit
fi
. "$(dirname "$0")/../lib/sites.sh"
unset GLOO_SOCKET_IFNAME
two_sites 2 2 500e6 0.04
export NETWORK="$*"
[ -z "$CONTROL" ] || set --
for feature; do
  case $feature in
    a) public_address a1 && public_address a2 && export STORE_FOR_B=198.18.1.1 ;;
    b) public_address b1 && public_address b2 ;;
    hidden) hide_site_b ;;
    stated) export STATED=1 ;;
    hairpin) hairpin a1 a2 b1 b2 && export STORE_FOR_A=198.18.1.1 ;;
  esac
done
cat >job.py <<'PY'
import os, socket, time
from datetime import timedelta
import taketurns_torch, torch, torch.distributed as dist
from taketurns_torch import elastic

hosts, here = ["a1", "b1", "a2", "b2", "b2"], socket.gethostname()
if os.environ.get("STATED") and here[0] == "a":
    os.environ["TAKETURNS_ADDRESS"] = f"198.18.{here[1]}.1"
began = time.monotonic()
dist.init_process_group("taketurns", timeout=timedelta(seconds=30))
rank, joined = dist.get_rank(), time.monotonic() - began


def exchange(group=None):
    size, own = dist.get_world_size(group), dist.get_rank(group)
    dist.all_to_all_single(parts := torch.zeros(size, 50_000), torch.full((size, 50_000), float(own)), group=group)
    assert parts.mean(1).tolist() == list(range(size))


exchange()
if "hidden" not in os.environ["NETWORK"]:  # A rank that nobody can dial must name the source of each receive.
    sends = [dist.isend(torch.ones(1), other) for other in range(len(hosts)) if other != rank]
    assert sorted([rank, *(dist.recv(torch.zeros(1)) for _ in sends)]) == list(range(len(hosts)))
    [each.wait() for each in sends]
subgroup = dist.new_group([1, 2, 3])
if rank in (1, 2, 3):
    exchange(subgroup)
elastic.shrink()
exchange()
site = "12"["ab".index(here[0])]
used = {flow["peer"].rpartition(":")[0] for flow in taketurns_torch.statistics()["flows"] if flow["bytes_sent"] > 1e5}
neighbours = {each for each in used if each.endswith(site)} - {f"10.{site}.{here[1]}.{site}"}
assert neighbours == {f"10.{site}.{3 - int(here[1])}.{site}"}, used
open(f"done-{rank}", "w").write(f"{joined:.1f} s\n")
dist.destroy_process_group()
PY
"$TAKETURNS" keygen >key && chmod 600 key && export TAKETURNS_KEY_FILE=$PWD/key
ranks "a1 b1 a2 b2 b2"
count=$(find . -name 'done-*' | wc -l)
echo "$NETWORK: the join took $(cat done-0 2>/dev/null), and ranks that finished: $count of 5"
[ "$count" = 5 ]
