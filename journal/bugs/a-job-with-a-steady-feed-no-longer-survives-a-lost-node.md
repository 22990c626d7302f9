# A job with a steady feed no longer survives a lost node

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-job-with-a-steady-feed-no-longer-survives-a-lost-node`
- Rank: 1 (model-labelled)
- Kind: the job ends where it could go on, and no snapshot helps
- Takes: default settings, a feed that appends a record a second to forcing that the model keeps open (or, with `FEED=files`, adds a file that it waits for with `glob`), and a lost node
- Promise: R1. The old manual's `undo.md` states both rules, but says that a new snapshot follows and only a rollback across the change stops. Here every snapshot is useless within a second
- Shows: status 1, after a warning and an extra snapshot every 4 s or so. No byte that the job had read has changed, and its results do not depend on timing
- Repeats: 3 of 3 for each feed; the controls pass (1 of 1 each)
- The tester's cause: `check_open` (30e20df2) takes an append for a change, and `is_newcomer` (78f61c88) every awaited file for one that comes too soon (read, not proved)
- The tester's idea for a fix: let a rollback go on, with a warning, if an open file has only grown (hash its old bytes, or its head and tail), or if names have only been added. The replay is then a run that was slower than its feed. Or replay the listings in their order
- Regression: yes: 3256a696 is right (2 of 2 for each feed)
- Found by: the clients tester (a model)

## The fix

Both causes were as read.

**A file that grows.** At a snapshot the console hashes each file that a rank can read: all of one up to 1 MiB, and 16 pieces of 4 KiB of a larger one, from its first byte to its last. If the file is longer at the rollback and
has the same hash, the rollback goes on with a warning. Growth brings no new snapshot.

**Files that arrive.** A model that waits for each file makes the same calls as [one that takes the newest](replay-silently-takes-the-newest-forcing-for-an-earlier-step.md): list, read, list, read. So the rollback goes on with a warning, and the replay is checked instead.
The journal keeps what the first course read beside a newcomer, and in what order. If the replay has read a newcomer, and has not read a file that came before it when it ends or two hours later, the job fails with both names, and what was undone is kept.

Other tests: `a_large_open_file_may_only_grow` and `a_replay_departs_if_it_takes_a_newcomer_and_passes_over_an_earlier_file`.

| Option | Verdict |
|---|---|
| Take repeated listings for a wait | A guess: a model that lags behind its feed lists once |
| Stop the replay at its first read out of order | Two ranks need not read in the same order twice |
| Hold that open until the earlier files have been read | A mount opens without waiting, and one session serves all ranks of a node |
| Hide newcomers from the replay's first listings | A mount answers listings from its cache, so nobody has their count |
| Hash all of a large file | Gigabytes for each open file, at each snapshot |

## Costs

- The console reads up to 1 MiB of each readable file at each snapshot, while the ranks run.
- A model that takes the newest file is failed late, where it was stopped at the rollback.
- A job whose replay is being checked goes on recording at home, though it may have no more snapshots.
- The pieces missed edits, and [whole hashes have replaced them](replay-silently-reads-a-corrected-record-of-a-large-file-that-also-grew.md). Growth now brings a snapshot.
- Each file that arrives still brings a warning and a snapshot.
