#!/bin/bash
# Runs a job at home inside a PBS allocation, with an agent on each of its nodes. Call it in place of mpiexec:
#
#     #PBS -l select=512:ncpus=4,place=scatter:excl,walltime=12:00:00
#     cd "$PBS_O_WORKDIR"
#     /usr/share/causeway/pbs.sh --name model --ppn 4 -n 2000 ./model >>model.log
#
# The arguments are those of `causeway run`, with the allocation in place of --on, --hosts and --hostfile, or `resume`
# and its own. CAUSEWAY_CLUSTER must be set, and home's relays and registrars must be running.
#
# With CAUSEWAY_RESUBMIT=model.pbs the job is suspended 600 s before its time limit, and goes on under `qsub model.pbs`.
# Then, and whenever PBS runs the script again, it goes on from its last snapshot, and never starts anew.
exec causeway batch -- "$@"
