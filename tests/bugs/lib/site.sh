# shellcheck shell=bash
# shellcheck disable=SC2034 # The scripts use these variables.
# A site as docs/how-to/deploy.md sets it up, on a lab's hosts: no daemon and no command runs as root.
# Source it after lab.sh. The users are only numbers, so nothing is left on the machine.
USER_ID=${USER_ID:-61001}                # Runs the commands. Its own group has the same number.
HOME_ID=${HOME_ID:-$USER_ID}             # Runs home's daemons.
CLOUD_ID=${CLOUD_ID:-$HOME_ID}           # Runs the cloud's.
COLLEAGUE=61009 PROJECT=61010            # All of home's users are in the group $PROJECT.

# as ID HOST COMMAND...
as() {
  local groups=--groups=$PROJECT
  [[ $2 == home-* ]] || groups=--clear-groups
  on "$2" setpriv --reuid "$1" --regid "$1" $groups env HOME="$TOP/files/home" \
    CAUSEWAY_CLUSTER="$TOP/etc/$2/cluster.toml" "${@:3}"
}
me() { as "$USER_ID" home-login "$@"; }
CW=cw_as_user
cw_as_user() { me "$TOP/causeway" "$@"; }

id_on() { case $1 in home-login) echo "$USER_ID" ;; home-*) echo "$HOME_ID" ;; *) echo "$CLOUD_ID" ;; esac; }
role_of() { case $1 in *-login) echo operator ;; *-relay-*) echo relay ;; *-registrar-*) echo registrar ;; *) echo agent ;; esac; }

boot_daemon() {
  local role cores=
  role=$(role_of "$1")
  [[ $role == agent ]] && cores="--cores ${CORES:-2}"
  (cd / && umask 022 && as "$(id_on "$1")" "$1" "$TOP/causeway" "$role" --domain "${1%%-*}" --name "$1" --state "$TOP/s/$1" $cores) \
    >>"$TOP/$1.log" 2>&1 </dev/null &
  disown
}

# site HOME_NODES CLOUD_NODES [options of lab up]
site() {
  local host role id hosts
  hosts="home-login home-registrar-0 home-relay-0 east-relay-0 $(seq -f home-%g 0 $(($1 - 1))) $(seq -f east-%g 0 $(($2 - 1)))"
  chmod 755 "$TOP" && cp "$CAUSEWAY" "$TOP/causeway"
  install -d -o "$USER_ID" -g "$USER_ID" "$TOP/files/home" "$JOB"
  up --no-daemons --domain "home:$1" --domain "east:$2" --relays 1 --registrars 1 --rtt-ms 10 "${@:3}"
  cd /
  for host in $hosts; do
    role=$(role_of "$host") id=$(id_on "$host")
    install -D -m 644 "$LAB/cluster/cluster.toml" "$TOP/etc/$host/cluster.toml"
    install -D -m 600 -o "$id" {"$LAB/cluster","$TOP/etc/$host"}"/credentials/${host%%-*}/$role.pem"
    install -d -m 700 -o "$id" -g "$id" "$TOP/s/$host"
    # In its own mounts only, each host gets its own temporary directories, and each node a FUSE device for its user.
    install -d -m 1777 "$TOP/disk/$host"/{tmp,var}
    on "$host" sh -ec 'mount --bind "$0/tmp" /tmp; mount --bind "$0/var" /var/tmp; mount -t tmpfs shm /dev/shm' "$TOP/disk/$host" || broken "no mounts"
    if [[ $role == agent ]]; then
      mknod -m 600 "$TOP/disk/$host/fuse" c 10 229 && chown "$id" "$TOP/disk/$host/fuse" &&
        on "$host" mount --bind "$TOP/disk/$host/fuse" /dev/fuse || broken "no FUSE device"
    fi
    [[ $role == operator ]] || boot_daemon "$host"
  done
  cd "$JOB" || exit 2
  cw run --wait 30 --hosts "$(echo $hosts | tr ' ' '\n' | grep -E '^[a-z]+-[0-9]+$' | paste -sd,)" -n 1 true </dev/null >"$TOP/first.log" 2>&1 ||
    broken "the site does not come up: $(tail -1 "$TOP/first.log")"
}

# own MODE USER GROUP PATH makes a small file, and own_directory a directory.
own() { echo "the data of ${4##*/}" >"$4" && chown "$2:$3" "$4" && chmod "$1" "$4"; }
own_directory() { mkdir -p "$4" && chown "$2:$3" "$4" && chmod "$1" "$4"; }

# start_shell [OPTIONS] runs shell.c as the job `j`, with its output in $TOP/log. `shell_step LINE` has each rank do a line.
start_shell() {
  mkfifo "$TOP/in" && STEP=0 LOSSES=0
  cw run --name j "$@" "$OUTSIDE/shell" <"$TOP/in" >"$TOP/log" 2>&1 &
  job=$!
  exec 7>"$TOP/in"
  shell_step true || broken "the job does not start: $(tail -1 "$TOP/log")"
}
shell_step() {
  local end=$((SECONDS + 60))
  STEP=$((STEP + 1))
  (echo "$*" >&7) 2>/dev/null
  until grep -qa "^step $STEP done" "$TOP/log"; do
    kill -0 $job 2>/dev/null && ((SECONDS < end)) || return 1
    sleep 0.05
  done
}
lose_shell_node() { lab kill "$1" >/dev/null && appears 'runs again|failed' "$TOP/log" 60 $((++LOSSES)) || broken "no rollback"; }
# Ends the job's input, and sets $status.
finish_shell() { exec 7>&-; ends $job; status=$?; grep -av '^step' "$TOP/log"; }
