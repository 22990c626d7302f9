# A mapped input never gets a lease after its ranks have left home

- Status: open
- Test: `tests/bugs/files/served/a-mapped-input-never-gets-a-lease-after-its-ranks-have-left-home`
- Rank: 2 (model-labelled)
- Group: mapped-inputs
- Kind: a lasting slowdown of 50 times, in plain use
- Takes: ranks that read a mapped input in each step, and a move of the whole job to one cloud
- Promise: The old manual's `files.md`, Leases: a shared one is granted if no other node is changing the file and no rank at home uses it
- Shows: 11 exchanges a second at 80 ms, still 80 s after the move. The same job makes 540 if it starts in the cloud. It also stands still during a cut from home
- Repeats: 4 of 4; the control passes (2 of 2). With an input written just before the start it shows only now and then
- The tester's cause: a target node seeks the lease during the move, while the old copies at home still have the file. `Table::clash` in home/leases.rs then puts it in `used_directly`, which nothing clears (read, not proved)
- The tester's idea for a fix: clear `used_directly` when a rank leaves home
- Regression: no: 3256a696 is wrong too. But since 70fe10a3 a mapping that is never touched pays as well (4 of 5 runs, and 0 of 5 on e5adb7ec)
- Found by: a review tester (a model)

## The fix

The tester's cause was right. `used_directly` is cleared whenever the job's record changes, as it does at each step of a move. The job then makes 761 exchanges a second (one run).
A rank that stays at home with the file costs one more candidate after each change, and at most one in 10 s. A mapping that is never touched [no longer pays](a-moved-ranks-idle-mapped-input-makes-each-message-wait-for-home.md).

## Open again

Shared leases hid other processes' changes, and [were deleted](../file-leases.md), since a right answer comes before speed. The unchanged script now shows that cost: 12 exchanges a second, where it asks for 25.
