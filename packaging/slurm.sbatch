#!/bin/bash
# Runs a job at home inside a Slurm allocation, with an agent on each of its nodes:
#
#     sbatch --nodes 512 packaging/slurm.sbatch --name model --ppn 4 -n 2000 ./model
#
# The arguments are those of `causeway run`, with the allocation in place of --on, --hosts and
# --hostfile. CAUSEWAY_CLUSTER must be set, and home's relays and registrars must be running. While
# the job runs, `causeway grow model east` works from anywhere.
#
# Write :: between programs, since sbatch removes a single colon:
#
#     sbatch --nodes 512 packaging/slurm.sbatch -n 1500 ./atmosphere :: -n 500 ./ocean
#
# A job that is longer than an allocation may be is suspended, here 600 s before each time limit, and queued again:
#
#     sbatch --signal B:ALRM@600 --requeue --open-mode append packaging/slurm.sbatch --name model ...
#
# However Slurm queues a job again, it goes on from its last snapshot, and never starts anew.
# `slurm.sbatch resume --name model DIR` begins with a job that was kept.
#SBATCH --exclusive
#SBATCH --no-kill
#SBATCH --open-mode=append
exec causeway batch -- "$@"
