# shellcheck shell=bash disable=SC2034
# A job in Python that waits at gates, for scripts that change its files around a rollback. Source it after lab.sh.
# `model <<END` makes the job from lines of Python. There `gate("a")` prints "at a", and waits until `allow a`.
LOG=$TOP/log
model() { mkdir -p gates && feeds gates && { cat "$PROGRAMS/prelude.py" -; echo 'mpi.MPI_Finalize()'; } >model.py; }
small_home() { up --domain "home:${1:-3}" --relays 1 --registrars 1 --rtt-ms 10 "${@:2}"; }
# The long period keeps the clock's snapshots out of the way, as a large job's own period would.
start_model() {
  cw run --name j --snapshots "${PERIOD:-3600}" -n "${RANKS:-1}" "$@" /usr/bin/python3 -I model.py </dev/null >"$LOG" 2>&1 &
  job=$! LOSSES=0
}
detach() {
  cw run --detach --name j --snapshots 3600 -n "${RANKS:-1}" "$@" /usr/bin/python3 -I model.py </dev/null >/dev/null || broken "no job"
  cw attach j >"$LOG" 2>&1 &
  job=$! LOSSES=0
}
lives() { kill -0 "$job" 2>/dev/null; }
# log_says PATTERN [TIMES] waits for lines, and fails once the job has ended without them.
log_says() {
  local end=$((SECONDS + 100))
  until (($(grep -acE -- "$1" "$LOG" 2>/dev/null) + 0 >= ${2:-1})); do
    lives || { (($(grep -acE -- "$1" "$LOG") >= ${2:-1})); return; }
    ((SECONDS < end)) || broken "no '$1': $(tail -2 "$LOG")"
    sleep 0.05
  done
}
at_gate() { log_says "^at $1\$" || broken "the job did not come to $1: $(tail -2 "$LOG")"; }
allow() { local name; for name; do : >"gates/$name"; done; }
bar() { local name; for name; do rm "gates/$name"; done; }
# Kills a node, and fails if the job ends in place of running again.
lose_model_node() { lab kill "${1:-home-0}" >/dev/null || broken "no kill"; log_says 'runs again' $((++LOSSES)); }
console_node() { cw status j --json | tr -d ' \n' | grep -oP '"console":[^,]*\Khome-\d' | head -1; }
# Sets $status, and shows the log.
finish_model() { ends "$job" "${1:-100}"; status=$?; grep -av '^at ' "$LOG" | tail -12 | cut -c1-420; ((status != 124)) || broken "the job stands still"; }
# A stop that names the cause is right too.
stopped_for() { ((status != 0)) && grep -a '^causeway' "$LOG" | grep -qE -- "$1"; }
# Loses the rank's node, and then the console as soon as a file matches the pattern.
lose_console_at() {
  local node killer
  node=$(console_node)
  on "$node" python3 - "$1" <"$PROGRAMS/stop_console.py" >"$TOP/killer" 2>&1 &
  killer=$!
  appears ready "$TOP/killer" || broken "no console on $node"
  lab kill "$RANK_NODE" >/dev/null
  wait $killer || broken "that step was not seen"
}
# Keeps a detached job's one rank off the console's node, and sets $RANK_NODE.
apart() {
  RANK_NODE=home-0
  [[ $(console_node) != home-0 ]] || { RANK_NODE=home-3; cw move j 0:home-3 >/dev/null || broken "no move"; }
}
# Loses the node of a job's one rank and starts it again. Fails if the job ends in place of running again.
reboot_rank() {
  local node
  node=$(cw status j --json | python3 -c 'import json, sys
print(*[node["name"] for domain in json.load(sys.stdin)["domains"] for node in domain["nodes"] if node["ranks"]][:1])')
  lose_model_node "$node" && lab start "$node" >/dev/null
}
# Starts a small lab with $JOB on an ext4 disk of its own.
small_with_disk() {
  make_disk
  # The lab takes a disk for one that its hosts share only if it is mounted first. It cannot then lose power.
  if [[ ${1:-} == shared ]]; then mount "$DEVICE" "$JOB" && cd "$JOB" && small_home; else small_home && mount_disk; fi
}
mount_disk() {
  local host
  cd / && mount "$DEVICE" "$JOB" || broken "no mount"
  for host in home-{login,0,1,2}; do on $host sh -c 'mountpoint -q "$1" || mount "$0" "$1"' "$DEVICE" "$JOB" || broken "no mount"; done
  cd "$JOB" || exit 2
}
# The machine that has `run` and that disk loses power, which leaves what the device holds. Waits until the job is shelved.
cut_power() {
  local host end=$((SECONDS + 100))
  cp --sparse=always "$TOP/disk" "$TOP/after" && lab kill home-login >/dev/null && cd / || broken "no power cut"
  wait "$job"
  until cw status j 2>&1 | grep -q resume; do ((SECONDS < end)) || broken "the job is not kept"; sleep 0.5; done
  for host in home-{login,0,1,2}; do on $host umount -l "$JOB"; done
  umount -l "$JOB"
  while [[ -e /sys/fs/ext4/${DEVICE##*/} ]]; do ((SECONDS < end)) || broken "the disk stays busy"; sleep 0.2; done
  sleep 1 && cp --sparse=always "$TOP/after" "$TOP/disk" && blockdev --flushbufs "$DEVICE" && mount_disk
}
# Resumes the job from where the log says that it is kept, or else from its shelves.
resume_model() {
  local kept
  kept=$(grep -aoP 'causeway resume \K/[^ ]+' "$LOG" | tail -1)
  cw resume "${kept:-j}" "$@" </dev/null >"$LOG" 2>&1 &
  job=$!
  finish_model
}
# Suspends the job, and returns once it runs again. Takes the options of `resume`.
suspend_and_resume_model() {
  cw suspend j --to "$OUTSIDE/kept" >/dev/null || broken "it is not suspended"
  ends "$job"
  cw resume "$OUTSIDE/kept" "$@" </dev/null >>"$LOG" 2>&1 &
  job=$!
  log_says 'runs again' $((++LOSSES)) || broken "it is not resumed: $(tail -2 "$LOG")"
}
