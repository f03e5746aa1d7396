#!/bin/bash
# Sourced by every script. It starts the script again in namespaces of its own, in an empty working folder.
# The script's programs give their verdict through check.py, and `conclude` turns that into the exit status.
set -u
SCRIPT=$(realpath "$0")
if [ -z "${INSIDE:-}" ]; then
  [ -x "${TORCH_PYTHON:-}" ] || { echo "set TORCH_PYTHON to a Python with PyTorch and the wheel"; exit 2; }
  [ -x "${TAKETURNS:-}" ] || { echo "set TAKETURNS to the program in a whole build folder"; exit 2; }
  unshare -Urnmupf --mount-proc true || exit 2
  INSIDE=1 timeout -s KILL 58 unshare -Urnmupf --kill-child --mount-proc bash "$SCRIPT" "$@"
  case $? in 0) exit 0 ;; 11) exit 1 ;; *) echo "no verdict: the script could not be set up"; exit 2 ;; esac
fi
PY=$TORCH_PYTHON
BUILD=$(dirname "$(realpath "$TAKETURNS")")
PYTHONPATH=$(dirname "$SCRIPT")/lib
export BUILD PYTHONPATH CONTROL=${CONTROL:-}
export PATH=$PATH:/usr/sbin:/sbin OMP_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE=1 TORCH_CPP_LOG_LEVEL=ERROR PYTHONWARNINGS=ignore
export BACKEND=${BACKEND:-taketurns} MASTER_ADDR=127.0.0.1 MASTER_PORT=29500 WORLD_SIZE=2 GLOO_SOCKET_IFNAME=lo
# OpenMP names a file in /dev/shm after its process id, which scripts that run side by side would share.
mount -t tmpfs none /dev/shm && mount -t tmpfs none /run && cd /run && ip link set lo up || exit 2

# Makes the hosts h1 at 10.0.0.1 and h2 at 10.0.0.2, whose interfaces are both called eth0.
two_hosts() {
  ip netns add h1 && ip netns add h2 && ip link add eth0 netns h1 type veth peer name eth0 netns h2 || exit 2
  for n in 1 2; do
    ip -n h$n address add 10.0.0.$n/24 dev eth0 && ip -n h$n link set eth0 up && ip -n h$n link set lo up || exit 2
  done
  export MASTER_ADDR=10.0.0.1 GLOO_SOCKET_IFNAME=eth0 NCCL_SOCKET_IFNAME=eth0
  sleep 1.1 # An interface takes up to a second to count as running.
}
on() { ip netns exec "$@"; }

# Runs job.py as WORLD_SIZE ranks on this host, and waits for them all.
local_ranks() {
  local ranks=()
  for ((rank = 0; rank < WORLD_SIZE; ++rank)); do
    RANK=$rank "$PY" job.py &
    ranks+=($!)
  done
  wait "${ranks[@]}"
}

conclude() {
  [ -s verdicts ] || exit 2
  cut -d' ' -f2- verdicts
  if grep -q '^bad' verdicts; then exit 11; else exit 0; fi
}
