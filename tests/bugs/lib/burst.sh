# shellcheck shell=bash disable=SC2034
# A job `j` that prints its steps, while many hosts stop and start. Source it after lab.sh.
feeds finish
start_until_step() { cw run --name j "$@" >"$TOP/out" 2>"$TOP/err" </dev/null & job=$!; appears '^step' "$TOP/out" 90 || broken "no start: $(cat "$TOP/err")"; }
must() { cw "$@" >"$TOP/said" 2>&1 || broken "$*: $(cat "$TOP/said")"; }
count() { grep -cE -- "$1" "$TOP/err"; }
# each_at_once COMMAND OPTION HOST... gives the lab's command to all those hosts at once.
each_at_once() { local host pids=(); for host in "${@:3}"; do lab "$1" "$host" $2 >/dev/null & pids+=($!); done; wait "${pids[@]}"; }
# listed HOST... waits until the registrars have those nodes in service.
listed() { local host end=$((SECONDS + 60)); for host; do until cw status --json | grep -q "\"name\": *\"$host\""; do ((SECONDS < end)) || broken "$host is not back"; sleep 0.2; done; done; }
