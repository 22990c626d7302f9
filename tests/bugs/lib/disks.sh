# shellcheck shell=bash disable=SC2034,SC2154
# Small disks, and a job `j` of acts.c. Its flag files are in $GO, which is a feed.
GO=$OUTSIDE/flags LOG=$TOP/log DISKS=()
mkdir "$GO" && feeds "$GO"
mpicc -g -O1 -w "$PROGRAMS/disks/acts.c" -o "$OUTSIDE/acts" || broken "acts.c does not build"
trap 'cd /; cat "$LOG"* 2>/dev/null | cut -c1-500 | tail -40 >&2; lab down --keep-files >/dev/null 2>&1; for it in "${DISKS[@]}"; do umount -l "$it"; done; tidy' EXIT

# disk PATH SIZE[,OPTION] must come before the lab, so that all of home's hosts have it.
disk() { mkdir -p "$1" && mount -t tmpfs -o "size=$2" disk "$1" && DISKS+=("$1") && cd "$JOB" || broken "no small disk"; }
# fill PATH [KIB] leaves so much room there, as another user's file would.
fill() { fallocate -l $(($(df -k --output=avail "$1" | tail -1) - ${2:-0}))KiB "$1/filler" || broken "cannot fill $1"; }
free_up() { rm -f "$1/filler"; }
resize() { mount -o "remount,size=$2" "$1"; }
no_room() { local _; for _ in {1..20}; do resize "$1" "$(df -k --output=used "$1" | tail -1 | xargs)k" 2>/dev/null && return; done; broken "$1 does not fill"; }

# start_acts OPTION... -- ACT... runs the job in the background, as $job, with standard error in $LOG.
start_acts() {
  local options=()
  while [[ $1 != -- ]]; do options+=("$1"); shift; done
  cw run --name j "${options[@]}" "$OUTSIDE/acts" "${@:2}" <"${INPUT:-/dev/null}" >"${OUTPUT:-$TOP/output}" 2>"$LOG" &
  job=$!
}
told() { appears "^$1\$" "$LOG" 60 "${2:-1}" || broken "the job never told '$1'"; }
go() { local flag; for flag; do touch "$GO/$flag"; done; }
until_ended() { local end=$((SECONDS + 120)); until cw status j 2>&1 | grep -qE 'ended|kept'; do ((SECONDS < end)) || return 1; sleep 0.3; done; }

# Kills the job's `run`, as a failure of the login node would, and waits until the registrars have seen that.
lose_run() {
  lab kill home-login >/dev/null
  wait "$job"
  until_ended || broken "the job outlives its run"
}

# Resumes the job in whichever way `status` offers, and gives the status of that.
resume_acts() {
  local from
  from=$(cw status j 2>&1 | sed -n 's/.*causeway resume \([^ `]*\).*/\1/p' | tail -1)
  cw resume "${from:-j}" "$@" </dev/null >>"$TOP/output" 2>>"$LOG.resume" &
  ends $! 90
}

# Waits for the job, and resumes it if it has not succeeded. Sets $status, and $last to the last command's.
see_through() {
  ends "$job" 90
  status=$? last=$status
  ((status == 0 || status == 124)) || { "${@:-true}"; resume_acts; last=$?; }
}
last_note() { grep -h '^causeway' "${1:-$LOG}" | tail -1 | sed "s,$TOP,,g" | cut -c11-330; }
