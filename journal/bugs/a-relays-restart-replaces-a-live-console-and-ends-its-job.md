# Restarting home's relays replaces a detached job's live console, which ends the job or rolls it back

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-relays-restart-replaces-a-live-console-and-ends-its-job`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: Losing or pausing any or all of a domain's relays only delays. Losing one relay loses no message.
- The tester's cause: A console's silence counts until home is no longer live (`is_live` in coordinator/decide.rs), which takes `DOMAIN_SILENCE`, 4 s. `CONSOLE_SUSPECT` is 3 s. After a shorter outage the console has thus been "silent" for over 3 s, and if a standby's claim reaches the leader before the console's next beat, `may_claim` (coordinator/consoles.rs) grants it (read).
- The tester's idea for a fix: Count the console's silence only while some relay of home has answered steadily, as `lists_all_nodes` does for nodes, and start it afresh when one returns.
Detached jobs with `--snapshots off` have a rank in a cloud. Home's relay is killed, and started again 2.4 to 3.2 s later, as a restart by systemd
does. No console, node or rank is touched. The jobs fail with "the console that served its files stopped answering, and no snapshot is left to go back to".
Elastic jobs end in the same way, and an attached `run` beside them goes on. A pause of the relay does it too, and so did restarting both of two relays.
Outages of 5 s and more did no harm. The open `lost-console` needs a console that is really lost.
It showed in 4 of 4 runs, in 6 or 7 of the 8 jobs, and the control is right. The last release has it too.

## The fix

The cause was as read. A standby's claim counts the console's silence only for as long as one relay of home has answered the leader's pings without a break, and only up to its last answer (`Domains::steady_time`, which the list of nodes uses too). A relay that returns thus gives the console its full 3 s to speak.

A console that is really lost is replaced up to one tick, 0.25 s, later. Raising the 3 s above the domain's 4 s was not taken: it would only move the window, since a console needs time to dial a relay that has returned.
