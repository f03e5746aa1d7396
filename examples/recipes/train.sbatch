#!/bin/bash
# usage: sbatch train.sbatch SCRIPT.py [ARGUMENT...]
# Submit it from a folder that all the nodes share, in a Python environment that has PyTorch and the wheel.
#SBATCH --nodes=2
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=16
set -euo pipefail

# Each job has a key of its own. It is in a file, since Slurm sends the environment over the network in the clear.
folder=$PWD/taketurns-$SLURM_JOB_ID
mkdir -p "$folder/status"
export TAKETURNS_KEY_FILE=$folder/key TAKETURNS_STATUS_DIR=$folder/status
trap 'rm -f "$TAKETURNS_KEY_FILE"' EXIT
(umask 077 && taketurns keygen >"$TAKETURNS_KEY_FILE")

# These are for a job on GPUs. One on CPUs names the backend "taketurns" instead.
export NCCL_NET_PLUGIN=taketurns NCCL_NET=Taketurns

# torchrun reads its options from these variables.
PET_MASTER_ADDR=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | sed -n 1p)
export PET_MASTER_ADDR PET_NNODES=$SLURM_JOB_NUM_NODES PET_NPROC_PER_NODE=${SLURM_GPUS_ON_NODE:-1}
if ((SLURM_CPUS_PER_TASK < PET_NPROC_PER_NODE)); then
  echo "$PET_NPROC_PER_NODE ranks on each node need at least as many cores; give sbatch --cpus-per-task" >&2
  exit 1
fi
# From Slurm 22.05, srun does not inherit the cores.
# shellcheck disable=SC2016
srun --cpus-per-task "$SLURM_CPUS_PER_TASK" --kill-on-bad-exit bash -c 'exec torchrun --node-rank "$SLURM_NODEID" "$@"' - "$@"
