# With four of five registrars cut from the relays, the lead never comes to the fifth

- Status: fixed
- Test: `tests/bugs/operations/daemons/the-lead-never-comes-to-the-one-registrar-with-a-relay`
- Rank: 3 (model-labelled)
- Found by: a tester (a model), as a lead; a fixer (a model) wrote the script
- Promise: A leader that reaches no relay gives way to one that does.

Every `join` is refused for want of a leader.

- Cause: a stranded leader stepped down and left an open election. Election time-outs rise with a registrar's place in the cluster file, so the first two took turns.
- Fix: it begins Raft's transfer to the peer that said it has a relay, and steps down in the same call, so no proposal meets the transfer.
- Left: a peer that lacks some of the log just then is not asked to stand. The election is then open, and its winner hands over 4 s later.
