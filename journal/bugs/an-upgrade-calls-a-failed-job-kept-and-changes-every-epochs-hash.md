# An upgrade calls a failed job kept, and changes every epoch's hash

- Status: fixed
- Test: `tests/bugs/sites/upgrades/an-upgrade-calls-a-failed-job-kept-and-changes-every-epochs-hash`
- Rank: 1 (model-labelled)
- Group: lineage
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: Every older log opens and becomes format 7; cluster files, credentials and histories stay valid. Commands exit 0 done, 1 error, 2 usage, 3 refused, 4 pending, 5 not stopped, 75 kept; `--json` prints one value.
- Shows: A job that ended with 1 under the last release now has 75. `status` says it is kept for 72 hours and to `resume` it; that finds nothing. `epochs` gives other hashes for all uncompacted jobs.
- The tester's cause: registrar/src/format.rs:59 re-encodes old events, which then replay under new rules: membership/src/event.rs:181 now shelves at `End(ConsoleLost)`.
- The tester's remedy: A changed meaning gets a new event. Have the sample logs pin each job's status and hashes.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2
- Cause: the old ending was replayed with shelves, and the old seats were given hosts and hashed with them
- Fix: a job has the format that it was read from, and seats without hosts are hashed as they were. Each sample log's replayed hashes must equal its stored ones
- See also: [the design](../a-log-that-was-set-back.md)
