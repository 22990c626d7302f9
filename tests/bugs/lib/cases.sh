# shellcheck shell=bash
# Tries a process's state. A case (programs/cases/case.h) sets something up, prints "ready", waits for `go`, and prints BAD if that has changed.
CPATH=$PROGRAMS/cases:$CPATH
feeds go go2
LOG=$TOP/log

# launch_case RUN-ARGUMENTS... starts the job on home-0, and returns once it is ready.
launch_case() {
  [[ -d $LAB ]] || up --domain home:3 --domain east:1 --relays 1 --registrars 1 --rtt-ms 10
  cw run --name j --hosts home-0,home-1,home-2 --ppn 2 "$@" </dev/null >>"$LOG" 2>&1 &
  job=$!
  appears '^(ready|CANNOT)' "$LOG" && ! grep -q ^CANNOT "$LOG" || broken "no start: $(tail -1 "$LOG")"
}

# start_case SOURCE [RANKS [OPTIONS...]]
start_case() { build "$1" -lpthread -lrt; launch_case "${@:3}" -n "${2:-1}" "$OUTSIDE/${1%.*}"; }

# try_command COMMAND... gives 0 if it was done, and 1 if it was refused, which is a right answer to state that cannot be carried.
try_command() {
  cw "$@" >"$TOP/answer" 2>&1
  case $? in 0) ;; 3) cat "$TOP/answer"; return 1 ;; *) broken "$1: $(tail -1 "$TOP/answer")" ;; esac
}

# snapshot_and_lose NODE takes a snapshot and, unless that is refused, kills the node and waits for the rollback.
snapshot_and_lose() { try_command snapshot j && lab kill "$1" >/dev/null && { appears 'runs again|failed' "$LOG" 90 || broken "no rollback"; }; }

# Suspends the job and, unless that fails, resumes it.
suspend_and_resume() {
  cw suspend j --to "$OUTSIDE/kept" >"$TOP/answer" 2>&1 || { cat "$TOP/answer"; return; }
  ends $job
  cw resume "$OUTSIDE/kept" </dev/null >>"$LOG" 2>&1 &
  job=$!
}

judge() {
  touch go go2
  ends $job 120; local status=$?
  cat "$LOG"
  grep -q ^CANNOT "$LOG" && broken "$(grep -m1 ^CANNOT "$LOG")"
  grep -q ^BAD "$LOG" && wrong "$(sed -n 's/^BAD //p' "$LOG" | paste -sd ';'), with status $status"
  ((status == 0)) && grep -q ^checked "$LOG" && right
  wrong "status $status: $(grep -m1 -E 'failed|cannot|is stopped' "$LOG")"
}
