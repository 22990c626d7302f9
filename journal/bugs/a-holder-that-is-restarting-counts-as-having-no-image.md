# An agent's restart during a rollback ends the job, and its whole snapshot is deleted

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-holder-that-is-restarting-counts-as-having-no-image`
- Rank: 1 (model-labelled)
- Group: ending
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume. With too few nodes a job waits 15 minutes, runs on if they return, and is otherwise shelved. An agent's restart leaves ranks running, even with emptied `--state`; a duplicate name exits; a panic exits 101.
- Shows: One node returns with an empty disk while the other holder's agent restarts. Status 1, "too few other nodes have it", and nothing is kept.
- The tester's cause: A holder that is silent or starting fails the fetch, which membership/src/participant/images.rs:181 calls `lacks_image`. coordinator/stranding.rs:41 gives up without shelving.
- The tester's remedy: Ask again while the log counts the holder as alive. Shelve in every doubt.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: The tester's, and the leader gave the silent holder up early, counting on the one with the empty disk.
- Fix: A fetch asks a living holder again, the leader waits for it in full, and a shelf lists it even if it was given up. See [the design](../endings.md).
