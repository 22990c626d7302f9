# shellcheck shell=bash disable=SC2005,SC2034
# A mock cloud for the domain east. `fleet N [CORES]` switches its N nodes off and gives the cluster file commands for them.
# As with spot machines, each start is a new machine with an empty disk. `billed` lists those that are on.
fleet() {
  local n
  mkdir "$TOP/on"
  cat >"$TOP/cloud" <<END
#!/bin/bash
verb=\$1; shift
echo "\$(date +%T) \$verb \$*" >>"$TOP/cloud.log"
for node; do
  case \$verb in
    up) [[ -e $TOP/on/\$node ]] || { touch "$TOP/on/\$node"; "$CAUSEWAY" lab start "$LAB" \$node --wipe; } ;;
    down) "$CAUSEWAY" lab kill "$LAB" \$node; rm -f "$TOP/on/\$node" ;;
  esac
done >/dev/null 2>&1
exit 0
END
  chmod +x "$TOP/cloud"
  for ((n = 0; n < $1; n++)); do lab kill east-$n >/dev/null; done
  printf '[nodes.east]\nnames = "east-[0-%d]"\ncores = %d\nmemory_gb = 8\nstart = ["%s", "up"]\nstop = ["%s", "down"]\n' \
    $(($1 - 1)) "${2:-1}" "$TOP/cloud" "$TOP/cloud" >>"$LAB/cluster/cluster.toml"
  until cw status | grep -qE '^east +up +0 '; do sleep 0.5; ((SECONDS < 60)) || broken "east's nodes stay up"; done
}
billed() { echo $(ls "$TOP/on"); }
# all_off SECONDS waits until no machine is on.
all_off() {
  local end=$((SECONDS + $1))
  until [[ -z $(billed) ]]; do ((SECONDS < end)) || return 1; sleep 0.2; done
}

# one_core_lab OPTION... starts a lab of one-core nodes.
one_core_lab() { up --relays 1 --registrars 1 --rtt-ms 10 --cores-offered 1 "$@"; }
# start_named NAME ARGUMENT... runs a job that ends at the file `finish`. It sets $job, and the output is in $TOP/NAME.log.
start_named() {
  "$CAUSEWAY" lab exec "$LAB" home-login -- "$CAUSEWAY" run --name "$1" --feed finish "${@:2}" >"$TOP/$1.log" 2>"$TOP/$1.err" </dev/null &
  job=$!
  appears '^running' "$TOP/$1.log" || broken "$1 did not start: $(tail -1 "$TOP/$1.err")"
}
# must_logged ARGUMENT... runs a command that the case needs.
must_logged() { cw "$@" >>"$TOP/out" 2>&1 || broken "$*: $(tail -1 "$TOP/out")"; }
POLL_SECONDS=0.2
# ask_status EXPRESSION prints a Python expression of `status`: `jobs` and `nodes` are by name.
ask_status() {
  cw status --json 2>/dev/null | python3 -c 'import json, sys
all = json.load(sys.stdin)
jobs = {job["name"]: job for job in all["jobs"]}
nodes = {node["name"]: node for domain in all["domains"] for node in domain["nodes"]}
for node in nodes.values():
    node["held_by"] = [name for name, job in jobs.items() if job["id"] in node["held_by"]]
print(eval(sys.argv[1]))' "$1" 2>/dev/null
}
holds() { [[ $(ask_status "bool($1)") == True ]]; }
# held NAME prints the cloud's nodes that a job holds.
held() { ask_status "' '.join(n for n in sorted(nodes) if n.startswith('east') and '$1' in nodes[n]['held_by'])"; }
# notice NODE SECONDS does what `watch-spot` does at a notice, and succeeds if the node is empty in time.
notice() { (cd / && on "$1" "$CAUSEWAY" drain --self --deadline "$2") >>"$TOP/out" 2>&1; }
# phases NAME follows the job's resizes in $TOP/phases.
phases() { cw lab phases "$1" >"$TOP/phases" 2>/dev/null & sleep 0.5; }
ranks_on() { ask_status "nodes['$1']['ranks'] if '$1' in nodes else 0"; }
has_rank() { (($(ranks_on "$1") > 0)); }
safe_snapshot() { ask_status 'jobs["j"]["snapshots"]["safe"] or 0'; }
# crossing SNAPSHOT waits until the long move of job j has a safe snapshot newer than that, whose images then cross.
crossing() {
  appears preparing "$TOP/phases" && within 30 holds "jobs['j']['snapshots']['safe'] > $1" || broken "no long move began"
  sleep 1
}
# suffixed gives the cluster file's names a DNS suffix that the agents lack.
suffixed() {
  sed -i -E 's/^(names = "east-[^"]*)"/\1.cloud.example"/' "$LAB/cluster/cluster.toml"
  sed -i 's/^for node; do/for node; do node=${node%%.*}/' "$TOP/cloud"
}
