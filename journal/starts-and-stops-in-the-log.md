# Starts and stops in the log

A stop used to put the operator's drain mark on its nodes and take it off again. Seven bugs came from that one shared bit, and from
taking a node that nobody lists for one that is off.

Each start and stop is now an entry under its own token. The registry, and not the command, decides which nodes it gets: a stop gets none that
is held or being started, and a start none that is being stopped. A stop's nodes that are not reported as stopped become drained.

| Considered | Why not |
|---|---|
| A count on the drain mark | A killed command never counts down, and `undrain` could not tell whose count it ends |
| Log first, and let each command look for the other | A start and a stop may both back off, and the node runs on with nobody to stop it |
| An expiry time in the entry | A `grow` has no bound that is known at its start. The leader hears each command's beat anyway, so it ends an entry after 30 s of silence |
| Keep a stopped node closed until its boot id changes | Right for real machines, but containers and the lab share one boot id. The agent's incarnation covers a paused or cut-off node, and not an agent that restarts while a slow stop is on its way |
| A reachable domain as proof that an unlisted node is gone | A relay that has just started is reachable before its agents have dialled. So it must have answered for 4 s |
