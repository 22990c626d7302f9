# A link that a cloud rank made has another text once that rank is at home

- Status: open
- Test: `tests/bugs/files/a-links-text-changes-when-its-rank-comes-home`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A moved job ends with the bits of an undisturbed run. What a rank relied on stays true after a move, or the move is refused, or the job stops with the cause.
- The tester's cause: Since 1545cddf home puts `.//././/./` into the text of a cloud's link if its target is not served, now also if nothing is there (`text_for_link` in crates/state/files/src/home/links/foreign.rs). Only mounts take it out again. A rank that uses the directory directly reads it.
- The tester's idea for a fix: Leave the text alone where the target does not exist, as before, or have the keeper take the mark out of `readlink` and `lstat` for ranks at home.
A cloud rank runs `ln -s ../run-2/restart next`, for a run that has not begun. `readlink next` gives that text. After a move home it gives `.//././/./../run-2/restart`,
and the job exits with 0. Home's other ranks, and the user's scripts, get that text from the start. An absolute one becomes `/.//././/./no/such`.
So a test such as `[ "$(readlink next)" = "$wanted" ]` changes its answer with the rank's place. docs/paths.md names the mark, but not that a move shows it.
It showed in 3 of 3 runs, and the control is right. **It is a regression:** the build before (f683c38) and the last release are right.

## Still open

Both of the tester's ideas give up the guard that the mark is there for, so neither was kept.

- Leaving the text alone where the target does not exist reopens the case of `a_cloud_can_link_to_anything_and_no_copy_of_the_link_opens_it`: a cloud links to a private file that is yet to be made, `cp -r` drops the times, and the next job serves it.
- If the keeper hid the mark from ranks at home, their own `cp -r` would drop it in the same way.

That hole is worse than a text that leads to the same place, so the mark stays. What is left to try is the reverse: serve a private target only through a link that the user has named.
