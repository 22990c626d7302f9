# shellcheck shell=bash disable=SC2034,SC2154
# Jobs that read a day's input through links in a host's own TMPDIR. Source it after python.sh.
export TMPDIR=$TOP/files/scratch
mkdir "$TMPDIR" "$JOB"/day{1,2} && echo 1 >"$JOB/day1/input" && echo 2 >"$JOB/day2/input" && cp -r "$JOB"/day{1,2} "$TMPDIR"
up --domain home:2 --domain east:3 --relays 1 --registrars 1 --rtt-ms 4
faults='' cloud=0

# day RANKS PATH EVENTS runs a job through the events, in $TMPDIR. It sets $status, and $days to what rank 0 has found last.
day() {
  path=$2
  rm -rf "$TOP/in" "$TOP/log" "$TMPDIR"/{today,latest}
  start_python --scratch "$TMPDIR" --hosts home-0 -n "$1"
  cd "$TMPDIR" && eval "$3"
  cd "$JOB" && finish_python
  days=$(sed -n 's/^day //p' "$TOP/log" | tail -1)
}
reads() { step "with open('$TMPDIR/$path') as file: day = file.read().strip(); rank or print('day', day)"; }
points() { step "rank == $1 and subprocess.run(['ln', '-sfn', '$2', '$TMPDIR/today'], check=True)"; }
moves() { control || cw move j "$1" >"$TOP/move" 2>&1 || faults+=$'\n'"$(tail -1 "$TOP/move");"; }
leaves() { moves "${1:-0}:east-$((${1:-0} ? 2 : cloud))"; }
returns() { moves 0:home-0; }
loss() { control || lose "east-$((cloud++))"; }
