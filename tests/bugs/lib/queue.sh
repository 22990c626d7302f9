# shellcheck shell=bash disable=SC2002,SC2034
# Root's jobs in a real Slurm's queue. Source it after slurm.sh. The program is programs/queue/model.c.
cp "$PROGRAMS/queue/model.c" "$OUTSIDE" && HERE=$OUTSIDE build model.c
MODEL=$OUTSIDE/model OUT=$TOP/out
feeds m.end
login() { on home-login "$@"; }
# submit_as_root ARGUMENT... is the manual's sbatch line. `warn_job JOB` sends the signal that --signal would send before the limit.
submit_as_root() { login sbatch --parsable --signal B:ALRM@600 --requeue --open-mode append --output "$OUT" "$@" || broken "no sbatch"; }
warn_job() { login scancel --batch --signal ALRM "$1"; }
POLL_SECONDS=0.2
state_of() { login squeue -h -r -t all -j "$1" -o %T | head -1; }
job_is() { [[ $(state_of "$1") =~ ^($2)$ ]]; }
OVER='COMPLETED|FAILED|CANCELLED|TIMEOUT|NODE_FAIL'
lines() { cat "$1" 2>/dev/null | wc -l; }
# Slurm holds a job back for two minutes when it is queued again. `hurry_job JOB` waits for it to run, without those.
hurry_job() { within 150 hurried "$1" || broken "job $1 does not run again: $(state_of "$1")"; }
hurried() { job_is "$1" "RUNNING|$OVER" || { sleep 1; login scontrol update JobId="$1" StartTime=now 2>/dev/null; false; }; }
last_output() { grep -v -e '^$' -e ^srun: -e 'share $TMPDIR' "$OUT" | tail -"${1:-2}" | tr '\n' ' '; }
