# A link that is swapped while `run` checks it can have a private file shipped as the job's program

- Status: fixed
- Test: a unit test in `crates/state/files/src/home/links/foreign.rs`. The race was not shown on a lab
- Rank: 2 (model-labelled)
- Kind: security
- Takes: a hostile cloud of another job, which can write where the program's link lies
- Promise: a link that a cloud rank makes opens nothing that is not served
- Cause: the path was resolved, its links were checked, and it was opened, each by name and each anew.
- Found by: a model that read the code

## The fix

One walk resolves the path, and takes each link's times and text from one descriptor. The result is opened with no link allowed, and that same path is what counts as shipped.
The test swaps two links 20,000 times, and fails if the path is resolved apart from the check.

The first version asked for `openat2` in every walk. That took the advice from a host that lacks it, and would have stopped `grow` and `shrink` there.
