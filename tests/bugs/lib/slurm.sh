# shellcheck shell=bash
# A real Slurm on home's hosts. Source it in place of lab.sh.
# Needs Debian's slurmctld, slurmd, slurm-client and munge. SBATCH_FILE names the script to try.
SBATCH_FILE=$(realpath "${SBATCH_FILE:-$(dirname "${BASH_SOURCE[0]}")/../../../packaging/slurm.sbatch}")
# shellcheck source=tests/bugs/lib/lab.sh
. "$(dirname "${BASH_SOURCE[0]}")/lab.sh"
command -v slurmctld slurmd sbatch munged >/dev/null || broken "Slurm is not installed"

# slurm_up NODES [SETTING...] puts Slurm in place of the agents of that many nodes, with four processors each.
slurm_up() {
  local last=$(($1 - 1)) number end=$((SECONDS + 120))
  chmod 755 "$TOP"
  mkdir "$TOP/bin" "$TOP/slurm" && ln -s "$CAUSEWAY" "$TOP/bin/causeway"
  export SLURM_CONF=$TOP/slurm/conf PATH=$TOP/bin:$PATH TMPDIR=$TOP/slurm
  cat >"$SLURM_CONF" <<END
ClusterName=lab
SlurmctldHost=home-login(10.0.0.2)
SlurmUser=root
AuthInfo=socket=$TOP/slurm/munge
ProctrackType=proctrack/linuxproc
MpiDefault=none
SlurmdParameters=config_overrides
$(printf '%s\n' "${@:2}")
StateSaveLocation=$TOP/slurm
SlurmdSpoolDir=$TOP/slurm/%n
SlurmctldPidFile=$TOP/slurm/controller.pid
SlurmdPidFile=$TOP/slurm/%n.pid
NodeName=home-[0-$last] NodeAddr=10.0.1.[1-$1] CPUs=4
PartitionName=all Nodes=home-[0-$last] Default=yes
END
  echo CgroupPlugin=cgroup/v1 >"$TOP/slurm/cgroup.conf" # Nothing here uses cgroups, and the hosts have none to detect.
  mungekey --create --keyfile "$TOP/slurm/key"
  on home-login munged --foreground --force --key-file "$TOP/slurm/key" --socket "$TOP/slurm/munge" \
    --pid-file "$TOP/slurm/munge.pid" --seed-file "$TOP/slurm/seed" 2>/dev/null &
  until [[ -S $TOP/slurm/munge ]]; do ((SECONDS < end)) || broken "no munged"; sleep 0.1; done
  on home-login slurmctld -D 2>"$TOP/controller.log" &
  for number in $(seq 0 $last); do
    lab kill "home-$number"
    mkdir "$TOP/slurm/home-$number"
    on "home-$number" slurmd -D 2>"$TOP/home-$number.log" &
  done
  until [[ $(on home-login sinfo -h -o '%D %T' 2>&1) == "$1 idle" ]]; do ((SECONDS < end)) || broken "no Slurm"; sleep 0.5; done
}

# queue_empties SECONDS waits until Slurm has no job.
queue_empties() {
  local end=$((SECONDS + $1))
  until [[ -z $(on home-login squeue -h) ]]; do
    ((SECONDS < end)) || return 1
    sleep 0.2
  done
}
