# shellcheck shell=bash disable=SC2034
# Drives statements.py as the job `j`, with its output in $TOP/log.
# With no SNAPSHOTS, no keeper watches a home rank before its first move.
SNAPSHOTS=(--snapshots 3600)
start_python() {
  cp "$PROGRAMS/statements.py" "$JOB" && mkfifo "$TOP/in" && STEP=0
  cw run --name j "${SNAPSHOTS[@]}" "$@" /usr/bin/python3 statements.py <"$TOP/in" >"$TOP/log" 2>&1 &
  job=$!
  exec 7>"$TOP/in"
  step pass || broken "the job does not start: $(tail -1 "$TOP/log")"
}
step() {
  STEP=$((STEP + 1))
  (printf '%s\n' "$*" >&7) 2>/dev/null
  appears "^step $STEP done|causeway: job j failed" "$TOP/log" 40 && grep -q "^step $STEP done" "$TOP/log"
}
lose() {
  lab kill "$1" >/dev/null
  appears 'runs again|job j failed' "$TOP/log" || broken "no rollback"
}
# Ends the job's input, and sets $status.
finish_python() { exec 7>&-; ends "$job" 30; status=$?; }
