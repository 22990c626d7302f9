# `ln -s $TMPDIR scratch` in a cloud fails the job

- Status: fixed
- Test: `tests/bugs/files/temporary/linking-to-tmpdir-in-a-cloud-fails-the-job`
- Rank: 2 (model-labelled)
- Kind: the job ends
- Takes: plain use (a run script links a name in its directory to the node's scratch directory, or to /tmp)
- Promise: B1
- Shows: expected status 0, as at home and in the release. Got EACCES and status 1: "a remote rank tried to aim a link at a path that is not served; run with --files ...". A link to a directory inside $TMPDIR works. `python3 -m venv` fails a job in the same way if the interpreter lies in a home directory of mode 700, and so does `ln -s .. up`.
- Repeats: 3 of 3 runs on a build with 8fee776. The control, a build without it and the release are right.
- The tester's cause: `admit_link` in crates/state/files/src/home/links/foreign.rs (8fee776) allows what `is_temporary` knows, and that is not the job's $TMPDIR or /tmp itself (read).
- The tester's idea for a fix: allow a link to a temporary directory itself, which is the node's own and is never served.
- Regression: yes
- Found by: the third tester of the fixes (a model)

## The fix

- Cause: home knew only of folders in `/tmp` and `/var/tmp`, and nothing of the job's scratch directories.
- Fix: a rank may link to those two, to the job's `$TMPDIR` and to a `--scratch` directory. No link that leads there, directly or through another, opens anything at home, so a copy that loses the mark gains nothing.
- Not taken: allowing the link and no more. A copy of it would serve home's whole `/tmp`.
- Limit: a copy that drops times, run with another `$TMPDIR`, takes the link for the user's, and serves the old directory read-only if it still exists.
- `ln -s .. up` and a link to a private interpreter were refused too, until [their text was marked](../links-and-keys.md). Test: `outside::a_cloud_can_link_to_anything_and_no_copy_of_the_link_opens_it`.
