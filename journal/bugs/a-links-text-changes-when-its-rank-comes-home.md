# A link that a cloud rank made has another text once that rank is at home

- Status: fixed
- Test: `tests/bugs/files/temporary/a-links-text-changes-when-its-rank-comes-home`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A moved job ends with the bits of an undisturbed run. What a rank relied on stays true after a move, or the move is refused, or the job stops with the cause.
- The tester's cause: Since 1545cddf home puts `.//././/./` into the text of a cloud's link if its target is not served, now also if nothing is there (`text_for_link` in crates/state/files/src/home/links/foreign.rs). Only mounts take it out again. A rank that uses the directory directly reads it.
- The tester's idea for a fix: Leave the text alone where the target does not exist, as before, or have the keeper take the mark out of `readlink` and `lstat` for ranks at home.
A cloud rank runs `ln -s ../run-2/restart next`, for a run that has not begun. `readlink next` gives that text. After a move home it gives `.//././/./../run-2/restart`,
and the job exits with 0. Home's other ranks, and the user's scripts, get that text from the start. An absolute one becomes `/.//././/./no/such`.
So a test such as `[ "$(readlink next)" = "$wanted" ]` changes its answer with the rank's place. The old manual's `paths.md` names the mark, but not that a move shows it.
It showed in 3 of 3 runs, and the control is right. **It is a regression:** the build before (f683c38) and the last release are right.

## The fix

- Fix: The mark stays on disk. The keeper of a rank at home takes it out of `readlink` and of the size in `lstat`. It remembers each such text, and puts the mark back into any link that the rank or its commands make with it, so their `cp -r` drops nothing.
- Cost: A watched rank's `lstat` of a link goes through its keeper.
- Not kept: Leaving the text alone where the target does not exist. A cloud could link to a private file that is yet to be made, `cp -r` would drop the times, and the next job would serve it.
- Left: Processes outside the job, and the ranks of a later job that is not watched, see the mark. That is the guard's price. An archive that a rank at home makes has the text without it, as one that a cloud makes always had.
- Other tests: `a_rank_at_home_sees_no_mark_in_a_clouds_link_and_its_copy_opens_nothing`.
