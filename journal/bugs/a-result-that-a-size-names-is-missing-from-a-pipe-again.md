# A result that a size names is missing from a pipe again

- Status: fixed
- Test: a row of `tests/bugs/recovery/snapshots/pipes-lose-or-repeat-lines-after-a-rollback`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault, a pipe, and results that change places and end with a unit and a number, as in `block size (kB): 128`
- Promise: R1, R15
- Shows: status 0, and the line for 128 is only on standard error. That line has no time in it. The page of a-piped-logs-timer-lines-come-twice-after-a-rollback admits this cost, but it trades a doubled line for a lost one.
- Repeats: 2 of 2. The control passes.
- The tester's cause: `is_timer` makes it a second version of `: 64`. When `: 64` comes after all, the oldest withheld line is printed, and that is the timed heading.
- The tester's idea for a fix: when an old line comes after all, print the line that took its place, and not the oldest.
- Regression: yes against e5adb7ec, from 227c2070. 3256a696 loses it too.
- Found by: a review tester (a model)

## Fix

The tester's cause and idea were right. When an old line comes at another position, the line that took its place is printed. Only a unit of time makes a timer now, so a size out of place
shows again that its rank is out of step. `results_that_a_quantity_names_all_come_under_their_timed_counter` tries sizes, durations and fractions.

- Undoing the rule for timers would not have sufficed: `size 128 kB` was lost in the same way.
- Cost: a ticket in a table for each withheld line.

## How it ended

The code that matched lines by their words is gone. [A pipe now gets a line once a snapshot covers it](pipes-lose-or-repeat-lines-after-a-rollback.md).
