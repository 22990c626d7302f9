# A replay repeats whatever the job has sent to a name service's port

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-repeats-whatever-goes-to-a-name-services-port`
- Rank: 2 (model-labelled)
- Found by: a fixer (a model), from [the silent exceptions](../silent-exceptions.md)
- Promise: A send to a name service or the system's log may be repeated. Any other rules a rollback out until the next snapshot.
- Shows: results that a rank sent to ports 53, 111, 389, 514, 636, 5353 or 5355 stopped no rollback, and `run` said nothing. That includes a command for `rsh`, an LDAP change and a DNS update.
- Cause: `Peer::host` went by the port alone, also for what a rank accepts or binds.
- Fix: a datagram passes only if it begins as a DNS query or a log line does. A connection passes only to port 53 of a server in `resolv.conf`, or to the ports of LDAP or NIS from a process that has loaded the C library's
  module for that service. All else is an effect outside the job.
- Cost: the keeper reads 12 bytes of such a datagram. A system log over TCP, and a resolver's connection to a server of its own choice, now need `--may-repeat`.
- Left: a connection is judged before it carries anything. [A later fix](a-replay-repeats-a-change-that-it-sent-to-a-name-server.md) covers DNS and most of LDAP. No real LDAP or NIS server was tried.
