# While a snapshot waits for a pager, `shrink` outlasts its deadline and names no cause

- Status: fixed
- Test: `tests/bugs/migration/moves/shrink-names-no-cause-while-a-snapshot-waits-for-a-pager`
- Rank: 3 (model-labelled)
- Group: paused-pager
- Found by: a fixer (a model), who traced [an unsteady script](a-paused-pager-blocks-shrink-which-blames-the-copy.md)
- Promise: A move is refused by its deadline, with its cause.
- Shows: With `--deadline 12`, the refusal comes after a minute, and says of each domain that "a node has not reported".
- Cause: The leader did not look at the deadline while a snapshot had the ranks stopped, here for 45 s. It looked just after the event that dropped the snapshot, and each event voids all reports.
- Repeats: 2 of 2.
- Fix: The deadline holds during a snapshot, and the leader remembers a domain's unread output until its next whole report.
- Left: A request that comes during a snapshot's stop waits for that to end, and its deadline begins only then.
