# A record-lock deadlock between home and a cloud hangs once the home agent has restarted

- Status: fixed
- Test: `tests/bugs/files/served/a-lock-deadlock-hangs-once-a-home-agent-has-restarted`
- Rank: 2 (model-labelled)
- Group: restart
- Found by: a tester (a model)
- Kind: hang
- Trigger: ordinary fault
- Promise: Two nodes' unordered stores to one mapped byte stop the job; a record-lock deadlock gives `EDEADLK`. An agent's restart leaves ranks running, even with emptied `--state`; a duplicate name exits; a panic exits 101.
- Shows: two ranks of an elastic job take two locks in opposite orders, and back off at `EDEADLK`. After an earlier restart of home's agent, neither is told, and the job hangs.
- The tester's cause: crates/daemons/agent/src/job/leases/follower.rs:75 reports lock waits only once `known_setting()` exists. A restarted agent fetches that only for a snapshot, move or start (read).
- The tester's remedy: fetch the setting when a job's ranks are recovered, and let no caller take "unknown" for "no".
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: As the tester says.
- Fix: An agent fetches a job's setting as soon as it takes a rank over.
