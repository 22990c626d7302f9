# A relay that is named in /etc/hosts listens on loopback

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-relay-named-in-etc-hosts-listens-on-loopback`
- Found by: a reviewer (a model)
- Shows: Debian and Ubuntu map a host's own name to 127.0.1.1. A relay or registrar whose `address` was that name listened there, and said nothing.
- Fix: a name that resolves to loopback, other than `localhost`, means every interface. A refusal was the other choice, but the name is right for every other host, so there would be nothing to correct in the cluster file.
