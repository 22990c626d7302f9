# A package update at home keeps a rank in the cloud

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-package-update-at-home-keeps-a-rank-in-the-cloud`
- Rank: 2 (model-labelled)
- Kind: blocked shrink, and no snapshots
- Takes: an unusual case (a package replaces a file that a cloud rank has open)
- Promise: a deleted file travels with its rank
- Shows: every later move and snapshot was refused, first since the file "has been renamed or replaced" and then since it "still has another name". A library that is only mapped was no obstacle.
- Regression: of 70c2cde9, [which tells nodes of such changes](a-changed-system-file-stays-old-in-a-cloud.md). The build before was worse: the rank came home, and its descriptor then read the new file.
- Found by: a review tester (a model). Its script was lost, and a fixer (a model) wrote this one.

## The fix

- Cause: Three things kept the file from counting as deleted. The kernel marks it so only once its name is looked up. The view still gives it a link. And a neighbour that has it open counts as a user who could write to it.
- Fix: A survey first looks up the names of the open files in the view. One that has lost its name travels as its content, whatever its links and users, since nobody can change it.
- Cost: Those look-ups, made together, and the file's bytes in each later move and snapshot.
- Not kept: A link count of zero from the view, which the kernel would have kept from the survey for 0.3 s.
- Left: An update between the survey and the stop refuses that one move.
