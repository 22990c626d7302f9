# A replay repeats a change that the job has sent to a name server or to LDAP

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-repeats-a-change-that-it-sent-to-a-name-server`
- Rank: 2 (model-labelled)
- Found by: a fixer (a model), as what [an earlier fix](a-replay-repeats-whatever-goes-to-a-name-services-port.md) had left
- Promise: A send to a name service or the system's log may be repeated. Any other rules a rollback out until the next snapshot.
- Shows: a DNS update over TCP to the node's own name server stopped no rollback. Nor did an LDAP change by a process that had loaded `libnss_ldap`, as any does that looks a user up at such a site.
- Cause: a connection was judged only before it carried anything.
- Fix: each send on a stream to port 53 must consist of whole queries. A connection to LDAP passes only if the loaded module is linked with `libldap`. That of Debian 12 is not, since it asks `nslcd`.
- Cost: the keeper asks for the peer of each stream on which a rank sends. A resolver that sends a query's length by itself needs `--may-repeat`, or a new snapshot follows.
- Left: with the older module, which connects by itself, a change still passes. Its questions may be under TLS, and to count those would make each `ls -l` an effect. The port mapper is as before. No real LDAP server was tried.
