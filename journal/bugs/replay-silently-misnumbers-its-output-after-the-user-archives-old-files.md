# A replay silently misnumbers its output after the user archives old files

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `numbered-by-listing`
- Rank: 2 (model-labelled)
- Kind: wrong answer and lost data, status 0
- Takes: a model that numbers its output from a listing, a user who moves away (or compresses to another ending) all output from before the snapshot, and a lost node before the next snapshot by the clock; no warning or extra snapshot comes
- Promise: R1, R13. The Limits of the old manual's `undo.md` do not cover this
- Shows: days 3 to 5 are written as out/1 to out/3, and the next archiving replaces days 1 and 2. Undisturbed, the same archiving is harmless
- Repeats: 3 of 3; the control passes (1 of 1)
- The tester's cause: `listings.rs` (78f61c88) looks only for names that have come, and never for names that have gone (read, not proved)
- The tester's idea for a fix: a listed name that another process has taken away should at least bring a new snapshot and a warning, as an archived log does; stopping the rollback would cost ordinary days
- Regression: no: 3256a696 is wrong too (1 of 1)
- Found by: the clients tester (a model)

## The fix

The cause was as read. A listing now keeps its names, not their hashes. If another process has taken one away, and the job has since made a name there that differs only in numbers, a new snapshot follows within seconds. From then on the job and its output are safe.

A rollback before that goes on, since a model that counts its steps is not affected. Its replay is checked. If it makes a new name with no higher numbers than one that has gone, before it has made again all that the job had made, the job fails with the names, and what was undone is kept.

Other test: `a_replay_departs_if_it_goes_back_to_archived_numbers_before_it_has_caught_up`.

| Option | Verdict |
|---|---|
| Stop the rollback | Ends every job that lists its output's directory, as Python does, under a steady archiver |
| Demand the same names | Fails names that hold a time |
| Put empty files under the names that have gone | The next archiving would replace the real ones |
| Show those names in listings only | Fails a model that opens or removes what it lists |

The costs: a snapshot after each such archiving, and one listing of each directory that the job lists and writes in, at each of the console's looks.

What is left, for a node that is lost in those seconds: the check comes every 5 s, so an archiver can take a misnumbered file first. Names that count in letters are not checked, and [dates can be missed](replay-silently-reuses-archived-dates-across-a-new-year.md).
A right replay is failed if the job was just about to use an archived name again, and its ranks come in another order.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.
