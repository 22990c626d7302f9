# shellcheck shell=bash disable=SC2034
# What each bug's `run` shares. Source it first: . "$(dirname "$0")/../../../lib/lab.sh"
# Then source the other files of this folder that it needs: . "$LIB/python.sh"
# A `run` exits with 0 if the system is right, 1 if the bug shows, and 2 if it could not try.
# With CONTROL=1 it leaves the trigger out. CAUSEWAY names the binary, and KEEP=1 keeps $TOP.
set -u
HERE=$(cd "$(dirname "$0")" && pwd)
CAUSEWAY=$(realpath "${CAUSEWAY:-target/debug/causeway}")
TOP=$(mktemp -d "${CASES_IN:-/srv}/b.XXXX") # Not in /tmp, which is each node's own.
LAB=$TOP/lab JOB=$TOP/files/job OUTSIDE=$TOP/files/outside
REPOSITORY=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../../..")
LIB=$REPOSITORY/tests/bugs/lib PROGRAMS=$REPOSITORY/tests/bugs/programs
export CAUSEWAY CPATH=$PROGRAMS
# Jobs have a user's settings: no flag file is a feed until `feeds PATH...` names it.
unset CAUSEWAY_FEED
feeds() { local path; for path; do export CAUSEWAY_FEED=${CAUSEWAY_FEED:+$CAUSEWAY_FEED:}$path; done; }
mkdir -p "$JOB" "$OUTSIDE" && cd "$JOB" || exit 2

right() { echo "right"; exit 0; }
wrong() { echo "WRONG: $*"; exit 1; }
broken() { echo "could not try: $*"; exit 2; }
control() { [[ ${CONTROL:-} == 1 ]]; }

LAB_BINARY= # Another release's, which `old_lab` sets.
lab() { "${LAB_BINARY:-$CAUSEWAY}" lab "$1" "$LAB" "${@:2}"; }
on() { lab exec "$1" -- "${@:2}"; }
# cw ARGUMENT... runs `causeway` on the login host. It does so as root, unless site.sh has set $CW.
CW=cw_as_root
cw() { "$CW" "$@"; }
cw_as_root() { on home-login "$CAUSEWAY" "$@"; }
# Takes a snapshot of the job `j`.
snapshot() { cw snapshot j >"$TOP/snapshot" 2>&1 || broken "no snapshot: $(tail -1 "$TOP/snapshot")"; }

# Starts a lab whose clouds see none of $JOB and $OUTSIDE. Takes the other options of `lab up`.
up() { lab up --owner $$ --private-files "$TOP/files" "$@" >/dev/null || broken "no lab"; }
SMALL=(--relays 1 --registrars 1 --rtt-ms 10)
small_lab() { up "${SMALL[@]}" "$@"; }

# build SOURCE [FLAGS...] compiles a file beside `run`, or else in programs/, into $OUTSIDE, under its name without the ending.
build() {
  local compiler=mpicc source=$HERE/$1
  [[ -e $source ]] || source=$PROGRAMS/$1
  [[ $1 == *.f90 ]] && compiler=mpifort
  $compiler -g -O1 -w "$source" -o "$OUTSIDE/${1%.*}" "${@:2}" || broken "$1 does not build"
}

# appears PATTERN FILE [SECONDS [TIMES]] waits for that many matching lines.
appears() {
  local end=$((SECONDS + ${3:-60}))
  until (($(grep -cE -- "$1" "$2" 2>/dev/null) + 0 >= ${4:-1})); do
    ((SECONDS < end)) || return 1
    sleep 0.05
  done
}

# within SECONDS COMMAND... waits until the command succeeds. A file whose commands are dear asks less often.
POLL_SECONDS=0.1
within() {
  local end=$((SECONDS + $1))
  until "${@:2}"; do
    ((SECONDS < end)) || return 1
    sleep "$POLL_SECONDS"
  done
}

# ends PID [SECONDS] gives a background command's exit status, or 124 if it still runs then.
ends() {
  local end=$((SECONDS + ${2:-60}))
  while kill -0 "$1" 2>/dev/null; do
    ((SECONDS < end)) || return 124
    sleep 0.05
  done
  wait "$1"
}

# Makes $DEVICE, an ext4 disk for $JOB. The script runs again for that, among mounts of its own.
make_disk() {
  [[ -v OWN_MOUNTS ]] || { cd "$REPOSITORY" && OWN_MOUNTS=1 unshare -m "$HERE/run"; exit; }
  truncate -s 640M "$TOP/disk" && mkfs.ext4 -q -b 4096 "$TOP/disk" && DEVICE=$(losetup -f --show "$TOP/disk") || broken "no disk"
  trap 'losetup -d "$DEVICE"; cd /; umount -l "$JOB"; tidy' EXIT
}

tidy() {
  cd /
  if [[ ${KEEP:-} == 1 ]]; then lab down --keep-files; else lab down; rm -rf --one-file-system "$TOP"; fi
} >/dev/null 2>&1
trap tidy EXIT
trap 'broken "stopped"' TERM INT
