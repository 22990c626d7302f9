# shellcheck shell=bash disable=SC2034
# announce ARGUMENTS... runs announced.c with them, with rank 1 in a cloud, or at home in the control. It gives the verdict.
announce() {
  small_lab --domain home:2 --domain east:1
  mkdir inbox && printf '%8d' 0 | tee latest >data
  mpicc -w "$PROGRAMS/announced.c" -o "$OUTSIDE/announced" || broken "no program"
  feeds data latest inbox
  cw run --hosts "home-0,$(control && echo home-1 || echo east-0)" -n 2 "$OUTSIDE/announced" "$@" >"$LOG" 2>&1 &
  RUN=$!
  appears 'step 100 done' "$LOG" || broken "the job does not run: $(steered_output)"
  for number in {1..8}; do
    printf '%8d' "$number" 1<>data && printf '%8d' "$number" 1<>latest && : >"inbox/$number"
    grep -q STALE "$LOG" || sleep 1.3
  done
  finish_steered
  grep -q STALE "$LOG" && wrong "status $STATUS, and $(grep -c STALE "$LOG") stale reads, such as: $(grep -m 1 STALE "$LOG")"
  ((STATUS == 0)) || broken "status $STATUS: $(steered_output)"
  right
}
