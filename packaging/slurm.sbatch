#!/bin/bash
# Runs a job at home inside a Slurm allocation, with an agent on each of its nodes:
#
#     sbatch --nodes 512 packaging/slurm.sbatch --name model --ppn 4 -n 2000 ./model
#
# The arguments are those of `causeway run`, with the allocation in place of --on, --hosts and
# --hostfile. CAUSEWAY_CLUSTER must be set, and home's relays and registrars must be running. While
# the job runs, `causeway grow model east` works from anywhere.
#
# A job that is longer than an allocation may be is suspended, here 600 s before each time limit, and queued again:
#
#     sbatch --signal B:ALRM@600 --requeue --open-mode append packaging/slurm.sbatch --name model ...
#
# Its arguments must begin with --name. `slurm.sbatch resume --name model DIR` begins with a job that was kept.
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

# shellcheck disable=SC2317 # srun calls it.
make_state() {
  local parent state
  for parent in "${TMPDIR:-/tmp}" /tmp; do
    mkdir -p "$parent" || continue
    # Another user could make a directory first whose name can be foreseen.
    state=$(realpath "$parent")/causeway-$SLURM_JOB_ID-$1.XXXXXX
    # It holds Unix sockets, whose paths are short.
    (($(printf %s "$state" | wc -c) <= 80)) && mktemp -d "$state" && return
  done
}

# Runs on each node, until it reads a line. $1 and $2 are this script's node and process, and $3 is that node's number.
# shellcheck disable=SC2317 # srun calls it.
keep_agent() {
  # Slurm may signal only this step, and ranks outside the allocation must hear of it through `run`.
  if [[ $SLURMD_NODENAME == "$1" ]]; then forward_signals "$2"; else forward_signals ""; fi
  state=$(make_state "$3") && [[ $state ]] || return 1
  trap 'exec 2>/dev/null; kill -s KILL $(jobs -p); wait; rm -rf --one-file-system "$state"; exit 0' ALRM
  (trap '' HUP INT QUIT TERM USR1 USR2 && read -r && kill -s ALRM $$) <&0 &
  local reader=$!
  while true; do
    causeway agent --domain "${CAUSEWAY_DOMAIN:-home}" --name "$SLURMD_NODENAME" --state "$state" &
    outlast $!
    # An agent that was refused its options, or told to end, stays down. One that crashed comes back.
    case $? in 1 | 2 | 127 | 129 | 143) break ;; *) sleep 1 ;; esac
  done
  outlast "$reader"
}

# Keeps an agent on each of these nodes, until it reads a line. Each has a step of its own, since srun ends all of a
# step when one of its nodes comes back from a crash.
keep_agents() {
  local node input inputs=() steps=()
  unset SLURM_CPUS_PER_TASK SRUN_CPUS_PER_TASK SLURM_TRES_PER_TASK
  forward_signals ""
  ulimit -Sn hard
  for node; do
    # srun answers SIGTERM by killing its step, so it stays out of this script's process group.
    exec {input}> >(exec setsid srun --export ALL --nodelist "$node" --nodes 1 --ntasks 1 --ntasks-per-node 1 \
      --cpu-bind none --kill-on-bad-exit=0 --wait=0 bash -c \
      "$(declare -f forward_signals outlast make_state keep_agent); keep_agent '${SLURMD_NODENAME:-}' $$ ${#steps[@]}")
    inputs+=("$input") steps+=($!)
  done
  trap '' PIPE HUP INT QUIT TERM USR1 USR2 ALRM
  read -r || true
  for input in "${inputs[@]}"; do echo >&"$input" || true; done 2>/dev/null
  # A node that is lost would keep its srun for long.
  for _ in {1..50}; do
    kill -0 "${steps[@]}" || return 0
    sleep 0.1
  done 2>/dev/null
  kill "${steps[@]}" 2>/dev/null
}

# shellcheck disable=SC2317 # A trap calls it.
end_agents() {
  (echo >&"$to_agents") || true
  outlast "$agents" || true
} 2>/dev/null

# Suspends the job, and leaves a link beside its directory for the next allocation.
# shellcheck disable=SC2317 # A trap calls it.
suspend_job() {
  local directory
  directory=$(causeway suspend "${name:?the job is not suspended, since the arguments do not begin with --name NAME}") &&
    ln -sfn "$directory" "${directory%/*}/slurm-$SLURM_JOB_ID"
}

# Another user may have left such a link too.
suspended_job() {
  local link
  for link in .causeway-job-*/"slurm-$SLURM_JOB_ID"; do
    [[ -L $link && -O ${link%/*} && $(stat -c %u "$link") == "$EUID" ]] && echo "$link" && return
  done
  return 1
}

verb=run name=''
if [[ ${1:-} == resume ]]; then verb=resume && shift; fi
if [[ ${1:-} == --name ]]; then name=${2:-}; fi
if link=$(suspended_job); then
  verb=resume
  set -- --name "$name" "$(readlink "$link")"
  rm "$link"
fi
trap '(suspend_job) || true' ALRM

mapfile -t nodes < <(scontrol show hostnames)
hosts=("${nodes[@]/#/${CAUSEWAY_DOMAIN:-home}/}")

exec {to_agents}> >(keep_agents "${nodes[@]}")
agents=$!
trap end_agents EXIT

# The last job's agents had the same names, and may count as alive for 4 s yet. A rank that is placed on one is lost.
sleep 5

causeway $verb --hosts "$(IFS=, && echo "${hosts[*]}")" --wait 120 "$@" <&0 {to_agents}>&- &
job=$! status=0
forward_signals $job
outlast $job || status=$?
if suspended_job >/dev/null; then
  end_agents
  scontrol requeue "$SLURM_JOB_ID"
fi
exit $status
