# Limits that count no cut

A cut is awaited without limit, yet four waits counted its time. They run in a keeper, a console and two parts of a rank, so they cannot share a timer. Daemons ask `Reach::is_cut_from`, and tell keepers and ranks.

| Wait | In a cut |
|---|---|
| A rank's last commands | Their clock stops |
| The reunion for a shared window | Its polls do not count |
| The review of a `grow` | It starts afresh afterwards |
| A moved rank's wait for its other copy's locks | Home drops those |

Waiting for the locks without limit was not built: a job that has come home would stand still for a cloud that it no longer needs.
The console does not know which rank has a handle, but each copy already locks a marker byte. After half a second the living copy locks a second byte, and home looks for that once a second. An ordinary move makes no more calls than before.

A cut takes up to 5 s to show, and that time still counts. So does the time in which a node's agent is down.
