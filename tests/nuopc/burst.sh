# shellcheck shell=bash
# What the checks of real libraries share. A model is built as $model, prints `step N`, and ends when a file STOP appears.
# shellcheck source=tests/bugs/lib/lab.sh
. "$(dirname "${BASH_SOURCE[0]}")/../bugs/lib/lab.sh"
RANKS=8 PATIENCE=300
model=$OUTSIDE/model

step() { sed -n 's/^step //p' "$TOP/out" | tail -n 1 | grep . || echo 0; }
fail() { tail -n 20 "$TOP/err"; wrong "$@"; }
say() { printf '%4d s, step %4d: %s\n' $SECONDS "$(step)" "$*"; }
# Ten steps write at least two files.
goes_on() { appears "^step $(($(step) + 10))\$" "$TOP/out" $PATIENCE || fail "the model stands still"; }
resize() { cw "$@" >"$TOP/said" 2>&1 || fail "$* has failed: $(cat "$TOP/said")"; say "$*"; goes_on; }
nodes() { cw epochs earth --json | python3 -c 'import json, sys; print(*(it["node"] for it in json.load(sys.stdin)[-1]["ranks"]))'; }
rollbacks() { grep -c 'runs again' "$TOP/err"; }
burst() {
  # All nodes share this machine's cores, so no forecast would show a gain.
  resize grow earth east --spread
  [[ $(nodes) == *east* ]] || fail "the ranks are on $(nodes)"
}
come_home() {
  resize shrink earth east
  [[ $(nodes) != *st-* ]] || fail "the ranks are on $(nodes)"
}
# The MiB of all the model's processes, with each shared page counted once.
memory() {
  for process in /proc/[0-9]*; do
    grep -qzxF -m 1 "$model" <(head -zn 1 "$process/cmdline") && cat "$process/smaps_rollup"
  done 2>/dev/null | awk '/^Pss:/ { sum += $2 } END { print int(sum / 1024) }'
}

# a_day WORDS OF `causeway run`: two bursts, a lost node and two returns. Sets $stopped to the last step.
a_day() {
  up --domain home:2 --domain east:6 --loss-percent 0.1
  cw run --name earth --hosts home-0:4,home-1:4 -n $RANKS "$@" >"$TOP/out" 2>"$TOP/err" </dev/null &
  job=$!
  goes_on
  burst
  come_home
  (($(rollbacks) == 0)) || fail "it has rolled back with no loss"
  burst
  cw snapshot earth >"$TOP/said" 2>&1 || fail "no snapshot: $(cat "$TOP/said")"
  goes_on
  lost=$(nodes | grep -o 'east-[0-9]*' | head -n 1)
  lab kill "$lost"
  say "$lost is lost"
  appears 'runs again' "$TOP/err" $PATIENCE || fail "it has not recovered"
  say "it runs again"
  goes_on
  memory_max=$(memory)
  come_home
  memory_max=$(printf '%s\n' "$memory_max" "$(memory)" | sort -n | tail -n 1)
  touch STOP
  ends $job $PATIENCE || fail "it has ended with $?"
  rm STOP
  stopped=$(step)
  diff <(seq -f 'step %g' "$stopped") "$TOP/out" >/dev/null || fail "its output has not every step once"
}

# with_stock PREFIX ARGUMENTS... runs the model on that prefix's MPICH in $TOP/stock, and compares its memory.
with_stock() {
  mkdir "$TOP/stock" && cd "$TOP/stock" || exit 2
  UCX_TLS=self,sm "$1/bin/mpiexec" -n $RANKS "$model" "${@:2}" >"$TOP/out" </dev/null &
  job=$!
  appears '^step 20$' "$TOP/out" $PATIENCE || broken "stock MPICH does not run"
  local stock
  stock=$(memory)
  wait $job || broken "stock MPICH has failed"
  say "its ranks took $memory_max MiB, and $stock MiB with stock MPICH"
  ((memory_max > 0 && memory_max * 10 <= stock * 11)) || fail "it takes over a tenth more memory"
}
