#!/bin/bash
# Runs a job at home inside a Slurm allocation, with an agent on each of its nodes:
#
#     sbatch --nodes 512 packaging/slurm.sbatch --name model --ppn 4 -n 2000 ./model
#
# The arguments are those of `causeway run`. CAUSEWAY_CLUSTER must be set, and home's relays and
# registrars must be running. While the job runs, `causeway grow model east` works from anywhere.
#SBATCH --exclusive
set -euo pipefail

# shellcheck disable=SC2016 # Each node expands the variables for itself.
srun --ntasks-per-node 1 --cpu-bind none bash -c \
  'exec causeway agent --domain "${CAUSEWAY_DOMAIN:-home}" --name "$SLURMD_NODENAME" \
     --state "${TMPDIR:-/tmp}/causeway-$SLURM_JOB_ID-$SLURM_NODEID"' &
agents=$!
trap 'kill "$agents"' EXIT

causeway run --hosts "$(scontrol show hostnames | paste -sd,)" --wait 120 "$@"
