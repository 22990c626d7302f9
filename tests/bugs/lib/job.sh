# shellcheck shell=bash disable=SC2034
# A job `j` that prints "ready", and whose ranks can be told to leave. Source it after lab.sh.

# start_until_ready ARGUMENTS... runs the job `j`, and waits until it prints "ready".
start_until_ready() {
  cw run --name j "$@" >"$TOP/out" 2>"$TOP/err" </dev/null &
  job=$!
  appears '^ *ready' "$TOP/out" 90 || broken "the job did not start: $(tail -3 "$TOP/err")"
}

# finish_job [SECONDS] sets $status, which is 124 if the job still runs then.
finish_job() { ends "$job" "${1:-60}"; status=$?; tail -n 20 "$TOP/out" "$TOP/err" | cut -c1-250; }

leave() { cw leave j "$@" >"$TOP/leave" 2>&1 || broken "the leave was not done: $(cat "$TOP/leave")"; }

# Installs mpi4py's wheel for this run, unless MPI4PY names a folder that has it.
needs_mpi4py() {
  export PYTHONPATH=${MPI4PY:-$OUTSIDE/py} PYTHONDONTWRITEBYTECODE=1
  [[ -d $PYTHONPATH/mpi4py ]] && return
  { /usr/bin/python3 -m venv "$TOP/venv" && "$TOP/venv/bin/pip" -q install --target "$PYTHONPATH" mpi4py; } >&2 || broken "no mpi4py"
}
