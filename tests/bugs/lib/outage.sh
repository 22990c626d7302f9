# shellcheck shell=bash disable=SC2034
# What the scripts share that put a detached job through an outage. Source it after daemons.sh.
HOME_NODES=(home-{0,1,2})

# detach_job OPTIONS... starts job j with two ranks, and gives it a snapshot.
detach_job() {
  build steps.c
  cw run --detach --name j --snapshots 600 "$@" -n 2 "$OUTSIDE/steps" stop </dev/null >/dev/null || broken "the job does not start"
  within 60 cw snapshot j >/dev/null 2>&1 || broken "no snapshot"
}

stand_by() { begin "$TOP/standby" supply --standby; }

# The standby acts within 4 s of the nodes' return.
stays_kept() {
  appears 'runs on, after|stays kept' "$TOP/standby" 30
  ! grep -q 'runs on, after' "$TOP/standby" && shows '^j +j1 +ended' j
}
