# A replaced mapped input with a link elsewhere keeps a rank in its cloud

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-replaced-mapped-input-with-another-link-keeps-a-rank-in-its-cloud`
- Rank: 2 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Promise: A job shrinks, and gets snapshots, after a user has replaced an input.
- Shows: A cloud rank maps an input. The user moves it to an archive outside the job's directories, or replaces it while it has a hard link there. With 400 directories and a round trip of 60 ms, move after move is refused, and so are snapshots. The replacement has also spoilt the last snapshot.
- Cause: `Search::finish` refuses the copy while home reports a link and the walk has not ended, and each try walks for only 2 s. It does so even if home has given the file's name, and that lies outside the job.
- Repeats: 3 of 3 at 2a7cea20; the control is right. It is a regression of 0582fcde, and brings back part of [an earlier bug](a-replaced-mapped-input-keeps-a-rank-in-its-cloud-if-the-job-has-many-directories.md).

## The fix

When its 2 s are up, the search ends if home gives a name outside the job's directories, or if the old name leads to a new file. That gives up [a rarer case](a-shared-mapping-is-frozen-if-its-replaced-file-is-linked-behind-many-directories.md).
A file that is linked outside and then removed, with no successor, still waits for the whole search.
[Home has since taken the search over](../the-name-of-a-mapped-file.md), and none gives up.
