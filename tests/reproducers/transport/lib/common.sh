#!/bin/bash
# Sourced by each script. It moves the script into private network, mount and process namespaces, so that nothing
# outlives it, and into an empty working folder.
set -u
if [[ -z ${INSIDE-} ]]; then
  unshare -Urnmpf --mount-proc true || exit 2
  INSIDE=1 timeout -s KILL 58 unshare -Urnmpf --kill-child --mount-proc bash "$(realpath "$0")"
  status=$?
  exit $((status > 1 ? 2 : status))
fi
LIB=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
BUILD=$(dirname "$(realpath "${TAKETURNS:-build/taketurns}")")
export PATH=$PATH:/usr/sbin:/sbin
mount -t tmpfs none /run && cd /run && ip link set lo up || exit 2

# Compiles the C++ program on standard input, with processes.h at hand, and runs it.
run_cpp() {
  c++ -std=c++20 -O1 -pthread -I"${TAKETURNS_INCLUDE:-$BUILD/../include}" -include "$LIB/processes.h" -x c++ - \
    -o program -L"$BUILD" -Wl,-rpath,"$BUILD" -ltaketurns || exit 2
  ./program
}
