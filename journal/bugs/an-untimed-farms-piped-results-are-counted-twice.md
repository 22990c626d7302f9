# An untimed farm's piped results are counted twice

- Status: fixed
- Test: a row of `tests/bugs/recovery/snapshots/pipes-lose-or-repeat-lines-after-a-rollback`
- Rank: 1 (model-labelled)
- Kind: wrong answer, with status 0 and no note
- Takes: a lost node, output in a pipe, and a farm whose workers print results with recurring values (`hits 785`). No line has a time. One worker takes more tasks in the replay, as when another's node is crowded
- Promise: R1, R15. The old manual's `undo.md` says that a farm's results may come twice, but under "a new line in the place of an old one", and here the replay writes only the old lines. Its remedy, `2>&1`, fails too (`MERGE=1`)
- Shows: `run | awk` sums 232 results with about 182,400 hits. An undisturbed run has 200 with 157,246
- Repeats: 4 of 4 on c8f6a766, and 1 of 1 on 32cc6048. The control passes
- The tester's cause: `may_be_new` in `Replay::judge` prints an equal old line once its *member* is past its own old count. In a farm that member is only replaying another's tasks. The spare line is taken all the same, so the note at the end has nothing to count
- The tester's idea for a fix: count for each series, over all members. No line is new by chance until the series has had as many lines on this timeline as were undone. Or limit the rule to series with a withheld or superseded line: this farm has none
- Regression: yes, from eab3c33c, whose page names the cost as "`status 0`" coming twice. e5adb7ec (3 of 3), 77174377 and 3256a696 pass
- Found by: a review tester (a model)

## Fix

The tester's cause was right. The rule now holds only for a timer's line, whose one measurement is a duration. Any other line is skipped for an equal old one, as on e5adb7ec.
`an_untimed_farm_has_each_result_once_though_their_values_recur` tries 1,000 seeded farms.

- Keeping the rule for any measurement would still double `pi 3.14` and `size 64 kB`.
- The tester's ideas were not tried. A farm has withheld lines too, and with a count over all members, a rank that is ahead of the others would lose timer lines.
- Cost: a later step's `iterations 31` or `wall 0.3` [may again be skipped](timed-results-under-a-counter-are-missing-from-a-pipe.md#the-same-doubt-without-a-time) for an abandoned step's.
  `the_steps_after_a_replay_keep_their_coarse_readings` no longer demands those two forms.
- Left: a farm's result that is a duration (`lifetime 12 s`) has the bytes of a timer, and may come twice.
- Left: 30 of the seeded farms have one or two results twice. The same 30 are wrong on e5adb7ec, and 570 were before this fix. A line that another member is still expected to repeat is printed
  once a new line follows it, since no new line waits, or when a second rollback comes. The test demands of those seeds only that every value comes.
- The tester's script could meet that case if a worker stalled. It now deals the tasks out by number, and gives out new ones only after both workers have replayed theirs.

## How it ended

The code that matched lines by their words is gone. [A pipe now gets a line once a snapshot covers it](pipes-lose-or-repeat-lines-after-a-rollback.md).
