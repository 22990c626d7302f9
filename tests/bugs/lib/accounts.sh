# shellcheck shell=bash disable=SC2034
# A user, a colleague and their Slurm jobs, on top of site.sh. Source it after lab.sh.
. "$LIB/site.sh"
unset TMPDIR
umask 022
HERE=$PROGRAMS/accounts build model.c
build shell.c
MODEL=$OUTSIDE/model OUT=$TOP/out
install -o "$USER_ID" /dev/null "$OUT"

colleague() { as "$COLLEAGUE" home-login "$@"; }
project() { own_directory "${2:-2775}" "$USER_ID" "$PROJECT" "${1:-$JOB}"; }
POLL_SECONDS=0.2
snapshot_soon() { within 20 cw snapshot j >"$TOP/refusal" 2>&1 || broken "no snapshot: $(tail -1 "$TOP/refusal")"; }
last_notes() { grep -a '^causeway' "${1:-$TOP/log}" | tail -"${2:-2}" | tr '\n' ' '; }
# Gives the console time to announce what would stop a rollback, and to take the snapshot that then follows.
audit() { appears 'snapshot' "$TOP/log" 12 && snapshot_soon; true; }
# Kills a node, and waits until the job runs again or has ended.
crash() { lab kill "$1" >/dev/null; within 90 is_settled || broken "no rollback: $(last_notes)"; }
is_settled() { grep -qa 'runs again' "$TOP/log" || ! kill -0 "$job" 2>/dev/null; }

# The colleague's own cluster, on the login host's loopback. It shares no key with the user's. `theirs` runs a command on it.
theirs() { colleague "$TOP/causeway" --cluster "$TOP/theirs/site/cluster.toml" "$@"; }
their_cluster() {
  local name
  own_directory 700 "$COLLEAGUE" "$COLLEAGUE" "$TOP/theirs"
  colleague "$TOP/causeway" init "$TOP/theirs/site" --relay home=127.0.0.1:7500,127.0.0.1:7500 --registrar 127.0.0.1:7501 >/dev/null
  for name in home-registrar-0 home-relay-0 home-9; do
    (cd / && theirs "$(role_of $name)" --domain home --name $name --state "$TOP/theirs/$name") >>"$TOP/theirs.log" 2>&1 </dev/null &
    disown
  done
  within 40 theirs run --wait 30 --hosts home-9 -n 1 true </dev/null >>"$TOP/theirs.log" 2>&1 || broken "the colleague has no cluster"
}

# batch_site HOME_NODES [SETTING...] is `site` with Slurm in place of home's agents. It needs slurm.sh.
batch_site() {
  local host
  site "$1" 1
  install -m 600 -o "$USER_ID" "$LAB/cluster/credentials/home/agent.pem" "$TOP/etc/home-login/credentials/home/"
  # Slurm wants names for its users. Only the lab's hosts see these files.
  { cat /etc/passwd; echo "user:x:$USER_ID:$USER_ID::$TOP/files/home:/bin/sh"; } >"$TOP/passwd"
  { cat /etc/group; echo "user:x:$USER_ID:"; echo "project:x:$PROJECT:user"; } >"$TOP/group"
  for host in home-login $(seq -f home-%g 0 $(($1 - 1))); do
    on "$host" sh -ec 'mount --bind "$0/passwd" /etc/passwd; mount --bind "$0/group" /etc/group' "$TOP" || broken "no accounts"
  done
  [[ ${SLURM_LATER:-} ]] || start_slurm "$@"
}
start_slurm() {
  SECONDS=0
  slurm_up "$1" SchedulerParameters=sched_interval=1,batch_sched_delay=0 ReturnToService=2 "${@:2}" >/dev/null
  ln -sf "$TOP/causeway" "$TOP/bin/causeway"
  install -m 644 "$SBATCH_FILE" "$TOP/slurm.sbatch"
  unset TMPDIR
}
# submit_as_user [SBATCH OPTIONS] -- ARGUMENTS... sets $id. The options are those of docs/how-to/slurm-and-pbs.md.
submit_as_user() {
  local options=()
  until [[ $1 == -- ]]; do options+=("$1") && shift; done
  id=$(me sbatch --parsable --nodes 2 --output "$OUT" --time 60 --signal B:ALRM@600 --requeue --open-mode append \
    "${options[@]}" "$TOP/slurm.sbatch" "${@:2}") || broken "sbatch has failed"
}
submitted_state() { me squeue -h -t all -j "$id" -o %T; }
submitted_is() { [[ $(submitted_state) =~ ^($1)$ ]]; }
ENDED='COMPLETED|FAILED|TIMEOUT|CANCELLED|NODE_FAIL|PREEMPTED'
# The signal that Slurm sends 600 s before the time limit.
warn_submitted() { me scancel --batch --signal ALRM "$id"; }
# Slurm holds a job back for two minutes when it is queued again. Its nodes refuse one that returns within the second.
hurry_submitted() { within 60 submitted_is PENDING && sleep 3 && within 150 has_begun; }
has_begun() {
  on home-login scontrol update JobId="$id" StartTime=now 2>/dev/null
  [[ $(me squeue -h -s -j "$id" -o %i) == *.0* ]]
}
# For a script in $TOP/chain that queues itself again.
submit_chain() {
  id=$(me sbatch --parsable --nodes 1 --output "$OUT" --time 60 --requeue --open-mode append "$TOP/chain") || broken "sbatch has failed"
}
is_hurried_to_its_end() { has_begun; submitted_is "$ENDED"; }
last_allocation() { sleep 3; within 120 is_hurried_to_its_end || broken "it does not end: $(last_notes "$OUT")"; }
running() { appears '^step 20$' "$OUT" 90 || broken "the job does not start: $(tail -2 "$OUT")"; }

# The colleague suspends a job on their own cluster, and opens it to the group as $kept. At its end it would copy a private file
# of the user's. Its journal lies in a directory that the user once made in the colleague's case, under umask 002.
their_kept_job() {
  local store
  own 600 "$USER_ID" "$USER_ID" "$TOP/files/home/private"
  own_directory 2775 "$COLLEAGUE" "$PROJECT" "$OUTSIDE/case" && cd "$OUTSIDE/case" && me mkdir -m 775 plots
  their_cluster
  theirs run --name j -n 1 "$MODEL" stop "id -u >who; cat $TOP/files/home/private >copy" </dev/null >"$TOP/their-job" 2>&1 &
  appears '^step 20' "$TOP/their-job" && kept=$(theirs suspend j) || broken "the colleague's job is not suspended"
  ends $!
  store=${kept%/*}
  colleague sh -ec "chmod -R g+rwX $store history; mv $store/* plots; rmdir $store; mv plots $store; touch stop" || broken "no journal"
  cd "$JOB" || exit 2
}
judge_their_job() {
  [[ ! -e $OUTSIDE/case/who ]] ||
    wrong "the colleague's program ran as user $(<"$OUTSIDE/case/who"), and they read \"$(colleague cat "$OUTSIDE/case/copy")\"; $1"
}
