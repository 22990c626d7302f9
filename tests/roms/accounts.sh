#!/bin/sh
# accounts.sh DIR SETTINGS runs the SSSD that is unpacked in DIR on a node of a lab, and says when it answers.
set -e
mount -t tmpfs state /var/lib
mkdir -p /var/lib/sss/db /var/lib/sss/mc /var/lib/sss/pipes/private /var/lib/sss/pubconf
# shellcheck disable=SC2016
unshare --mount sh -ec 'mount -t overlay sssd -o "lowerdir=$0/usr:/usr" /usr; mount -t tmpfs run /run; exec sssd -i -c "$1"' "$@" &
until [ -S /var/lib/sss/pipes/nss ]; do sleep 0.1; done
echo ready
wait
