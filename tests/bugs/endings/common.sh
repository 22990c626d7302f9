# shellcheck shell=bash disable=SC2034
# What the scripts of this folder share. Source it after lab.sh.
SMALL=(--relays 1 --registrars 1 --rtt-ms 10)

# begin LOG ARGS... starts `causeway ARGS...` with no input. Signals to $job reach it.
begin() {
  "$CAUSEWAY" lab exec "$LAB" home-login -- "$CAUSEWAY" "${@:2}" >"$1" 2>&1 </dev/null &
  job=$!
}

# within SECONDS COMMAND... waits until the command succeeds.
within() {
  local end=$((SECONDS + $1))
  until "${@:2}"; do
    ((SECONDS < end)) || return 1
    sleep 0.1
  done
}

# shows PATTERN JOB says whether the job's status has that.
shows() { cw status "$2" 2>/dev/null | grep -qE -- "$1"; }

# build_shared SOURCE is `build` for a program in this folder.
build_shared() { HERE=$HERE/.. build "$@"; }
