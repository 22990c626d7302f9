# shellcheck shell=bash disable=SC2034
# What the scripts of kept jobs share. The job is `j`, its program is play.c, and its flag files are in `gates`.
cp "$PROGRAMS/play.c" "$OUTSIDE" && HERE=$OUTSIDE build play.c
PLAY=$OUTSIDE/play OUT=$TOP/out ERR=$TOP/err KEPT=$OUTSIDE/kept
mkdir gates && feeds gates
: >"$ERR"
open() { local gate; for gate; do touch "$JOB/gates/$gate"; done; }
noted() { appears "$1" "$ERR" "${2:-60}" "${3:-1}" || broken "no \"$1\": $(tail -3 "$ERR")"; }
snapshot_in_five_tries() { local try; for try in 1 2 3 4 5; do cw snapshot j >/dev/null 2>"$TOP/refusal" && return; sleep 1; done; broken "no snapshot: $(<"$TOP/refusal")"; }
suspend() { cw suspend j --to "${1:-$KEPT}" >/dev/null || broken "it is not suspended"; }
# begin_on HOST ARGUMENT... runs causeway there in the background, as $job. `signal NAME` signals it.
begin_on() { at=$1; on "$1" sh -c 'echo $$ >"$0"; exec "$@"' "$TOP/pid" "$CAUSEWAY" "${@:2}" <&0 & job=$!; }
signal() { on "$at" sh -c "kill -$1 $(<"$TOP/pid")"; }
POLL_SECONDS=0.2
status_says() { cw status j 2>&1 | grep -qE -- "$1"; }
over() { within 120 is_over || broken "the job does not end: $(cw status j)"; cw attach j >/dev/null 2>&1; }
flat() { tr '\n' '|' <"$1"; }
last() { grep -v '^$' "$ERR" | tail -"${1:-1}" | tr '\n' ' '; }
is_over() { status_says '^j +j[0-9]+ +ended'; }
field() { cw status j --json | python3 -c 'import json, sys; print(eval("json.load(sys.stdin)[\"jobs\"][0]" + sys.argv[1]))' "$1"; }
console_field() { field '["console"]'; }
# listen makes $OUTSIDE/socket, whose datagrams become lines of $TOP/heard.
listen() {
  python3 -c 'import os, socket, sys
it = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); it.bind(sys.argv[1]); it.settimeout(1)
while os.path.exists(sys.argv[1]):
    try: print(it.recv(999).decode(), flush=True)
    except TimeoutError: pass' "$OUTSIDE/socket" >"$TOP/heard" 2>/dev/null &
  within 20 test -S "$OUTSIDE/socket" || broken "no socket"
}
has_nodes() { (($(cw status --json 2>/dev/null | grep -o '"cores"' | wc -l) >= $1)); }
has_no_console() { local node; for node; do ! on "$node" pgrep -f 'causeway console' >/dev/null || return; done; }
