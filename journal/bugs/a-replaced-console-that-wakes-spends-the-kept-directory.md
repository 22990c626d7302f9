# A paused, replaced console that wakes makes a suspended job's directory unusable for good

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-replaced-console-that-wakes-spends-the-kept-directory`
- Rank: 1 (model-labelled)
- Group: custody
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: Nothing from an abandoned timeline arrives afterwards, and a returning node does no harm. If no node can restore a rank, the directory stays usable; once ranks run, it and every copy are spent.
- Shows: `suspend` gives 0. The old console's node wakes. `resume` says "the job has run on since", though no rank has.
- Cause: It reads a queued, stale version of the job, and console/src/kept.rs:234 deletes whichever ticket is there, before daemon.rs:286 ends it.
- The tester's remedy: Fence every change in the journal by the console's generation. Withdraw only a ticket that this console holds.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2. A race: it showed on three cores (`taskset`), and in none of three runs on 32
- Fix: a ticket goes by a rename into the console's own directory of drafts, which its successor takes away. See [the console's record](../the-consoles-record.md)
