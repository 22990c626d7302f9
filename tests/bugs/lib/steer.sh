# shellcheck shell=bash
# Steers job `j`, whose ranks run each line of its standard input as Python (tests/bugs/programs/statements.py).
# Source it after lab.sh. `\N` in a line is a line break.
LOG=$TOP/log STEPS=0

# start_steered RUN_OPTIONS... starts the job, and waits until it runs.
start_steered() {
  cp "$PROGRAMS/statements.py" . && mkfifo "$TOP/input" || broken "no program"
  cw run --name j "$@" /usr/bin/python3 statements.py <"$TOP/input" >"$LOG" 2>&1 &
  RUN=$!
  exec 7>"$TOP/input"
  trap '' PIPE
  must_step pass
}

# try_step LINE has every rank run it, and fails if the job ends first. `must_step` cannot go on then.
try_step() {
  local end=$((SECONDS + 120))
  printf '%s\n' "$1" >&7 2>/dev/null
  STEPS=$((STEPS + 1))
  until grep -q "^step $STEPS done" "$LOG"; do
    kill -0 $RUN 2>/dev/null && ((SECONDS < end)) || return 1
    sleep 0.01
  done
}
must_step() { try_step "$1" && ! grep -q '^error' "$LOG" || broken "step $STEPS: $(tail -n 3 "$LOG")"; }
move_rank() { cw move j "$1:$2" >"$TOP/move" 2>&1 7>&- || broken "no move: $(cat "$TOP/move")"; }

# finish_steered [SECONDS] ends the input, and sets STATUS.
finish_steered() { exec 7>&-; ends $RUN "${1:-90}"; STATUS=$?; ((STATUS != 124)) || broken "the job does not end"; }
steered_output() { grep -v '^step .* done' "$LOG" | tr '\n' '|' | cut -c 1-600; }

# holders TEXT NODE... lists the files in the nodes' /tmp that have the text, once the job has cleared its own.
holders() { local node; sleep 2; for node in "${@:2}"; do (cd / && on "$node" grep -rls -- "$1" /tmp) | sed "s/^/$node:/"; done; }
