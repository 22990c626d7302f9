# shellcheck shell=bash disable=SC2034
# Commands that run in the background and can be signalled. Source it after lab.sh.

# begin LOG ARGS... starts `causeway ARGS...` with no input. Signals to $job reach it.
begin() {
  "$CAUSEWAY" lab exec "$LAB" home-login -- "$CAUSEWAY" "${@:2}" >"$1" 2>&1 </dev/null &
  job=$!
}

# shows PATTERN [JOB] says whether the status has that.
shows() { cw status "${@:2}" 2>/dev/null | grep -qE -- "$1"; }
