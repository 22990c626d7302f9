# shellcheck shell=bash disable=SC2002,SC2034
# What the scripts with a real Slurm share. Source it after slurm.sh. The program is model.c.
cp "$HERE/../model.c" "$OUTSIDE" && HERE=$OUTSIDE build model.c
MODEL=$OUTSIDE/model OUT=$TOP/out
feeds m.end
small() { up --relays 1 --registrars 1 --rtt-ms 10 "$@"; }
login() { on home-login "$@"; }
# submit ARGUMENT... is the manual's sbatch line. `warn JOB` sends the signal that --signal would send before the limit.
submit() { login sbatch --parsable --signal B:ALRM@600 --requeue --open-mode append --output "$OUT" "$@" || broken "no sbatch"; }
warn() { login scancel --batch --signal ALRM "$1"; }
# soon SECONDS COMMAND... waits until the command succeeds.
soon() { local end=$((SECONDS + $1)); until "${@:2}"; do ((SECONDS < end)) || return 1; sleep 0.2; done; }
state() { login squeue -h -r -t all -j "$1" -o %T | head -1; }
is() { [[ $(state "$1") =~ ^($2)$ ]]; }
OVER='COMPLETED|FAILED|CANCELLED|TIMEOUT|NODE_FAIL'
lines() { cat "$1" 2>/dev/null | wc -l; }
# Slurm holds a job back for two minutes when it is queued again. `hurry JOB` waits for it to run, without those.
hurry() { soon 150 hurried "$1" || broken "job $1 does not run again: $(state "$1")"; }
hurried() { is "$1" "RUNNING|$OVER" || { sleep 1; login scontrol update JobId="$1" StartTime=now 2>/dev/null; false; }; }
said() { grep -v -e '^$' -e ^srun: -e 'share $TMPDIR' "$OUT" | tail -"${1:-2}" | tr '\n' ' '; }
