# shellcheck shell=bash disable=SC2034
# Registrars, cluster files, and changes of release. Source it after lab.sh.
. "$LIB/background.sh"
FILE=$LAB/cluster/cluster.toml

# serving N says whether so many nodes are in service.
serving() { (($(cw status 2>/dev/null | awk '$2 == "up" { sum += $3 } END { print sum + 0 }') == $1)); }

# own_file HOST gives a host its own copy of the cluster file as it is now, which is $TOP/HOST/cluster.toml.
own_file() { cp -a "$LAB/cluster" "$TOP/$1" && (cd / && on "$1" mount --bind "$TOP/$1" "$LAB/cluster") || broken "no file for $1"; }

# publish FILE... replaces each by standard input, at once.
publish() { local text file; text=$(cat); for file; do echo "$text" >"$file.new" && mv "$file.new" "$file"; done; }

# old_lab OPTIONS... starts a lab of the release that $OLD names. `switch_to BINARY HOST...` then follows docs/how-to/upgrade.md.
old_lab() {
  [[ -x ${OLD:-} ]] || broken "OLD must name the release before"
  NEW=$CAUSEWAY CAUSEWAY=$TOP/bin/causeway
  LAB_BINARY=$OLD
  mkdir "$TOP/bin" && cp "$OLD" "$CAUSEWAY"
  "$CAUSEWAY" lab up "$LAB" --owner $$ --private-files "$TOP/files" "$@" >/dev/null || broken "no lab"
}
switch_to() {
  local host
  for host in "${@:2}"; do lab kill "$host" >/dev/null 2>&1; done
  cp "$1" "$TOP/bin/next" && mv "$TOP/bin/next" "$CAUSEWAY"
  for host in "${@:2}"; do lab start "$host" >/dev/null; done
}

REGISTRARS=(home-registrar-{0,1,2})
each_in_turn() { local host; for host in "${@:2}"; do lab "$1" "$host" >/dev/null; done; }
all_lead() { within 60 shows '3 of 3 up' || broken "no leader"; }
log_of() { echo "$LAB/hosts/$1/state/log"; }

# move_home_into_cut [OPTIONS OF RUN] starts relock.c in east and west, moves it home, and runs $FAULT after east's vote and
# before the commit. West's slow link and a pause of the registrar only hold that moment open.
move_home_into_cut() {
  local before
  echo data >data.h5
  up --domain home:2 --domain east:1 --domain west:1 "${SMALL[@]}"
  begin "$TOP/log" run --name j "$@" --on east:1,west:1 -n 2 "$OUTSIDE/relock"
  appears running "$TOP/log" || broken "the job does not start"
  received() { on home-1 awk 'NR > 2 && $1 != "lo:" { sum += $2 } END { printf "%d\n", sum }' /proc/net/dev; }
  has_arrived() { (($(received) > before + (48 << 20))); }
  is_locked_twice() { (($(grep -c "FLOCK.*:$(stat -c %i data.h5) " /proc/locks) >= 2)); }
  before=$(received)
  lab set --from west --mbit 30
  cw move j 0:home-0 1:home-1 &
  within 30 is_locked_twice || broken "the rank is not copied"
  sleep 2
  lab pause home-registrar-0
  lab set --from west --mbit 10000
  within 60 has_arrived || broken "the other rank is not copied"
  sleep 2
  eval "$FAULT"
  lab resume home-registrar-0
  within 30 shows ' home 2/2$' j || broken "the move did not commit"
}
