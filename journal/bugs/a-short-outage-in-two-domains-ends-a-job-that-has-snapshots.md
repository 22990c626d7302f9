# An outage of 6 s on a cloud's only node and two at home ends a job that has snapshots

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-short-outage-in-two-domains-ends-a-job-that-has-snapshots`
- Rank: 1 (model-labelled)
- Kind: the job is lost
- Takes: outages in two domains at once
- Promise: E17
- Shows: "east-0 and home-0 and home-1 stopped answering, and no snapshot is left to go back to", although every node, rank and image outlives the outage.
- Cause and fix: as for [three nodes at home](a-short-outage-of-three-nodes-ends-a-job-only-if-it-has-snapshots.md). Here each relay's silent nodes could be spared, and only the leader sees them all.
- Found by: that bug's fixer (a model)
