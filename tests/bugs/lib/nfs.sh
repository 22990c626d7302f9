# shellcheck shell=bash disable=SC1010,SC1090,SC2034
# A home cluster on real NFS. Source it after lab.sh. Each machine is emulated, with Debian's kernel (tests/guest/run).
# NFS=3 or NFS=4.2 (the default) chooses the version. All other mount options are the defaults.
# STATE_ON_NFS=1 puts the agents' state directories there too.
NFS=${NFS:-4.2} STATE_ON_NFS=${STATE_ON_NFS:-} SPOOL=$TOP/spool
UTILS=${XDG_CACHE_HOME:-$HOME/.cache}/causeway/nfs-utils
OUT=$SPOOL/out ERR=$SPOOL/err NAME=job

# Unpacks Debian's NFS programs, and installs nothing.
unpack_utils() (
  mkdir -p "$UTILS" && exec 9<"$UTILS" && flock 9 && cd "$UTILS" || exit
  [[ ! -e done ]] || exit 0
  apt-get -qq -o APT::Sandbox::User="$(id -un)" download nfs-kernel-server nfs-common rpcbind libwrap0 libnfsidmap1 libtirpc3 || exit
  for package in *.deb; do dpkg-deb --extract "$package" . && rm "$package" || exit; done
  touch done
)

# What each machine runs: the server or a client with an agent, and then the commands of `in_guest`.
machine() {
  set -e
  export PATH=$PATH:$UTILS/sbin:$UTILS/usr/sbin
  util() { LD_LIBRARY_PATH=$UTILS/usr/lib/x86_64-linux-gnu:$UTILS/lib/x86_64-linux-gnu "$@"; }
  mount -t tmpfs state /var/lib
  mkdir -p /var/lib/nfs/{sm,sm.bak,v4recovery} /run/rpcbind && touch /var/lib/nfs/{etab,rmtab}
  { cat /etc/passwd && echo _rpc:x:0:0::/:/bin/false; } >/run/passwd && mount --bind /run/passwd /etc/passwd
  if [[ $NFS == 3 || $1 == server ]]; then util rpcbind && util rpc.statd --no-notify; fi
  if [[ $1 == server ]]; then
    mkdir /run/export && truncate -s "${EXPORT_SIZE:-8G}" /run/disk && mkfs.ext4 -q -J size=16 -N 20000 /run/disk && mount -o loop /run/disk /run/export
    mount -t nfsd nfsd /proc/fs/nfsd && echo 10 >/proc/sys/fs/nfs/nlm_grace_period
    util exportfs -i -o rw,async,no_root_squash,no_subtree_check,fsid=0 10.0.0.0/8:/run/export
    util rpc.mountd && util rpc.nfsd --grace-time 10 8
    echo Y >/proc/fs/nfsd/v4_end_grace || true
    cd /run/export
  else
    until [[ -e $SPOOL/$SERVER/up ]]; do sleep 0.5; done
    [[ $NFS == 3 ]] && from=/run/export || from=/
    util mount.nfs "$SERVER_ADDRESS:$from" "$JOB" -o "vers=$NFS${MOUNT_OPTIONS:+,$MOUNT_OPTIONS}"
    mount -t tmpfs -o mode=755 library "$LAB/library"
    if [[ $STATE_ON_NFS ]]; then mkdir -p "$JOB/$HOSTNAME" /var/tmp/state && mount --bind "$JOB/$HOSTNAME" /var/tmp/state; fi
    "$CAUSEWAY" agent --state /var/tmp/state --library "$LAB/library" --domain home --name "$HOSTNAME" &
    cd "$JOB"
  fi
  set +e
  mkfifo /run/never && exec 8<>/run/never
  local next=$SPOOL/$HOSTNAME number=1
  touch "$next/up"
  for (( ; ; number++)); do
    until [[ -e $next/$number.sh ]]; do read -rt 0.05 -u 8; done
    (set +u; (. "$next/$number.sh") >"$next/$number.out" 2>&1 8<&-; echo $? >"$next/$number.status") &
  done
}

boot_guest() {
  lab kill "$1" >/dev/null
  rm -rf "${SPOOL:?}/$1" && mkdir -p "$SPOOL/$1"
  { declare -p NFS STATE_ON_NFS SPOOL UTILS SERVER SERVER_ADDRESS JOB LAB && declare -f machine && echo "machine $2"; } >"$SPOOL/$1/boot"
  (cd / && GUEST_MODULES="nfsd nfsv3 nfsv4 loop crc32c_generic ext4" on "$1" "$REPOSITORY/tests/guest/run" --share "$SPOOL" bash "$SPOOL/$1/boot") >"$TOP/$1.log" 2>&1 &
}

# nfs_up N [OPTIONS OF lab up] makes home-0 to home-(N-1) clients that have $JOB from the machine $SERVER.
nfs_up() {
  local node end=$((SECONDS + 200))
  unpack_utils || broken "no NFS programs"
  mpicc -g -O1 -w "$PROGRAMS/nfs/acts.c" -o "$OUTSIDE/acts" || broken "acts.c does not build"
  SERVER=home-$1 SERVER_ADDRESS=10.0.1.$(($1 + 1))
  up --domain "home:$(($1 + 1))" --relays 1 --registrars 1 --rtt-ms 10 "${@:2}"
  boot_guest "$SERVER" server
  for ((node = 0; node < $1; node++)); do boot_guest "home-$node" client; done
  for ((node = 0; node < $1; node++)); do
    until [[ -e $SPOOL/home-$node/up ]] && in_guest "home-$node" "$CAUSEWAY run --snapshots off --hosts home-$node -n 1 true" >/dev/null; do
      ((SECONDS < end)) || broken "home-$node did not come up: $(tail -n 3 "$TOP/$SERVER.log" "$TOP/home-$node.log")"
      sleep 0.2
    done
  done
}

# in_guest HOST COMMAND runs a shell command in that machine, in the job's directory.
in_guest() {
  local number=1 end=$((SECONDS + 120))
  until mkdir "$SPOOL/$1/$number" 2>/dev/null; do number=$(($(ls -d "$SPOOL/$1"/*/ | wc -l) + 1)); done
  local file=$SPOOL/$1/$number
  echo "${*:2}" >"$file.new" && mv "$file.new" "$file.sh"
  until [[ -s $file.status ]]; do ((SECONDS < end)) || return 124; sleep 0.02; done
  cat "$file.out"
  return "$(<"$file.status")"
}

# A mount that has never written keeps no page for long.
warm() { in_guest "$1" 'dd if=/dev/zero of=warm bs=1M count=30 conv=fsync && rm warm' >/dev/null; }

# start_on_nfs HOST OPTIONS... runs `acts`, or else $PROGRAM, as the job $NAME, from that machine. Its streams go to $OUT and $ERR.
start_on_nfs() {
  CONSOLE=$1 STEP=0
  rm -f "$SPOOL"/{status,orders} && : >"$OUT" && : >"$ERR" && : >"$SPOOL/orders"
  in_guest "$1" "(exec 8<>/run/never; while :; do if IFS= read -r part; then [[ \$line\$part != end ]] || break; echo \"\$line\$part\"; line=; else line+=\$part; read -rt 0.05 -u 8; fi; done) <$SPOOL/orders |
    { $CAUSEWAY run --name $NAME --cpu-baseline x86-64-v2,intel,amd ${*:2} ${PROGRAM:-$OUTSIDE/acts} >$OUT 2>$ERR; echo \$? >$SPOOL/status; } &"
}

# act 'RANK ORDER; ORDER...'... has ranks do these orders of acts.c, with a barrier after each argument, and waits for them.
tell() { local line; for line; do echo "$line" && STEP=$((STEP + 1)); done >>"$SPOOL/orders"; }
try_act() {
  local end=$((SECONDS + ${PATIENCE:-90}))
  tell "$@"
  until grep -aqx "step $STEP done" "$OUT"; do [[ ! -s $SPOOL/status ]] && ((SECONDS < end)) || return 1; sleep 0.02; done
}
act() { try_act "$@" || broken "the job did not do '$*': $(tail -n 3 "$ERR")"; }

# finish ends the job's input, and sets STATUS.
finish_on_nfs() {
  echo end >>"$SPOOL/orders"
  appears . "$SPOOL/status" "${PATIENCE:-90}" && STATUS=$(<"$SPOOL/status") || STATUS=124
}

# The last answer to an order that begins so.
answer() { grep -a "^$1.* -> " "$OUT" | tail -n 1 | sed 's/.* -> //'; }
move_on_nfs() { cw move "$NAME" "$@" --deadline 200 >"$TOP/move" 2>&1 || broken "no move: $(tail -n 2 "$TOP/move")"; }
snapshot_on_nfs() { cw snapshot "$NAME" >"$TOP/snapshot" 2>&1 || broken "no snapshot: $(tail -n 2 "$TOP/snapshot")"; }
