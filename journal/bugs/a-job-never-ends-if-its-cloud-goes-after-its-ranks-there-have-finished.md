# A job never ends if its cloud is switched off after its ranks there have finished

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-job-never-ends-if-its-cloud-goes-after-its-ranks-there-have-finished`
- Rank: 2 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Kind: hang
- Trigger: ordinary fault
- Promise: Losing a finished node after `MPI_Finalize` neither fails nor rolls back a job.
- Shows: The cloud's ranks have exited, and it goes, relay too. All home's ranks then exit with 0, but `run` waits for good. Only `cancel --force` ends it, with 143.
- The tester's cause: membership/src/coordinator/decide.rs:379 closes a job only once every domain has reported on its newest version. Each `Event::Finished` makes a new one, and a domain whose nodes are all logged as finished still has a vote (read).
- The tester's remedy: Leave such a domain out of the ballot.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. A domain that is cut off has no vote once all its nodes have finished, unless they must hear of a shelf. See [Closing a job](../closing-a-job.md).
