#!/bin/bash
# Runs a job at home inside a Slurm allocation, with an agent on each of its nodes:
#
#     sbatch --nodes 512 packaging/slurm.sbatch --name model --ppn 4 -n 2000 ./model
#
# The arguments are those of `causeway run`. CAUSEWAY_CLUSTER must be set, and home's relays and
# registrars must be running. While the job runs, `causeway grow model east` works from anywhere.
#SBATCH --exclusive
#SBATCH --no-kill
set -euo pipefail

# Passes the signals that are meant for ranks to process $1, or drops them if there is none.
forward_signals() {
  for signal in HUP INT QUIT TERM USR1 USR2; do
    # shellcheck disable=SC2064 # The values are wanted now.
    trap "${1:+kill -s $signal $1 2>/dev/null ||} true" "$signal"
  done
}

# As `wait`, which a signal would cut short.
outlast() {
  while kill -0 "$1" 2>/dev/null; do wait "$1" || true; done
  wait "$1"
}

# Runs on each node. $1 and $2 are this script's node and process.
# shellcheck disable=SC2317 # srun calls it.
keep_agent() {
  # Slurm may signal only this step, and ranks outside the allocation must hear of it through `run`.
  if [[ $SLURMD_NODENAME == "$1" ]]; then forward_signals "$2"; else forward_signals ""; fi
  mkdir -p "${TMPDIR:-/tmp}"
  # Another user could make a directory first whose name can be foreseen.
  local state
  state=$(mktemp -d "${TMPDIR:-/tmp}/causeway-$SLURM_JOB_ID-$SLURM_NODEID.XXXXXX") || return 1
  while true; do
    causeway agent --domain "${CAUSEWAY_DOMAIN:-home}" --name "$SLURMD_NODENAME" --state "$state" &
    outlast $!
    # An agent that was refused its options, or told to end, stays down. One that crashed comes back.
    case $? in 1 | 2 | 127) return 1 ;; 129 | 143) return 0 ;; *) sleep 1 ;; esac
  done
}

# srun answers SIGTERM by killing its step, so it stays out of this script's process group.
setsid srun --no-kill --ntasks-per-node 1 --cpu-bind none --kill-on-bad-exit=0 --wait=0 bash -c \
  "$(declare -f forward_signals outlast keep_agent); keep_agent '${SLURMD_NODENAME:-}' $$" &
agents=$!
trap 'kill "$agents" 2>/dev/null || true' EXIT

causeway run --hosts "$(scontrol show hostnames | sed "s|^|${CAUSEWAY_DOMAIN:-home}/|" | paste -sd,)" --wait 120 "$@" <&0 &
forward_signals $!
outlast $!
