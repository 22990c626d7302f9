#!/bin/bash
# Runs a job at home inside a PBS allocation, with an agent on each of its nodes. Call it from your job script,
# in place of mpiexec:
#
#     #PBS -l select=512:ncpus=4 -l place=scatter:excl -W tolerate_node_failures=all
#     cd "$PBS_O_WORKDIR"
#     exec /usr/share/causeway/pbs.sh --name model --ppn 4 -n 2000 ./model
#
# The arguments are those of `causeway run`, with the allocation in place of --on, --hosts and --hostfile, or `resume`
# and its arguments. CAUSEWAY_CLUSTER must be set, and home's relays and registrars must be running.
# PBS ends the agents with the allocation, so a job script may call this again.
set -euo pipefail

# Runs on each node. The arguments are the agent's command.
# shellcheck disable=SC2317 # pbs_tmrsh calls it.
keep_agent() {
  # PBS gives each job a directory of its own on every node, and removes it.
  local state=${TMPDIR:?PBS has given the job no temporary directory}/cw
  [[ ! -e $state ]] || return 0
  trap true HUP INT QUIT TERM USR1 USR2
  while true; do
    # PBS signals this session. The agent must outlast that, until the ranks have written their last checkpoint.
    setsid setpriv --pdeathsig KILL "$@" --state "$state"
    # An agent that was refused its options stays down. One that crashed comes back.
    case $? in 1 | 2 | 127) return 1 ;; *) sleep 1 ;; esac
  done
}

verb=run domain=${CAUSEWAY_DOMAIN:-home}
if [[ ${1:-} == resume ]]; then verb=resume && shift; fi
mapfile -t nodes < <(awk '!seen[$1]++ { print $1 }' "${PBS_NODEFILE:?this runs only in a PBS job}")
((${#nodes[@]}))
# A task gets nothing that the job script has exported.
agent=("$(type -P causeway)" --cluster "$(realpath "${CAUSEWAY_CLUSTER:?name the cluster file}")" agent --domain "$domain")
[[ ! ${CAUSEWAY_INTERFACE:-} ]] || agent+=(--interface "$CAUSEWAY_INTERFACE")
for node in "${nodes[@]}"; do
  pbs_tmrsh "$node" /bin/bash -c "$(declare -f keep_agent); keep_agent \"\$@\"" - "${agent[@]}" --name "$node" >&2 &
done

# The last job's agents had the same names, and may count as alive for 4 s yet. A rank that is placed on one is lost.
sleep 5
hosts=("${nodes[@]/#/$domain/}")
exec causeway $verb --hosts "$(IFS=, && echo "${hosts[*]}")" --wait 120 "$@"
