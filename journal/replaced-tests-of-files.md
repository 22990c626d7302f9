# Are the replaced tests of files as strict as before?

A tester (a model) that wrote none of them compared each with its earlier form. The verdicts come from reading, and none was checked with a planted bug.
Scripts that now source `fed.sh` have the feeds that `lab.sh` gave them before.

| Test | Verdict | Why |
|---|---|---|
| `paused-console-undoes-files-after-the-job-has-succeeded` | As strict | Only its trigger changed, and it still reaches a restore in place. A restore into a copy is not paused by it |
| `keeping.rs`, `a_file_that_a_writer_may_still_have_mapped...` | As strict | The assertions are the same. A copy is made while the old file exists, so it cannot get that file's number |
| `archives.rs`, `others_files_in_a_new_directory...` | As strict for a rival that comes by a rename | A replay that writes to the returned file's name now overwrites it, as an undisturbed run would. This test no longer has that case |
| `tests/files/waits.rs` and `waits.c` | Weaker, as decided | Shared and family leases are gone, and so are the round trips that they saved. `model.c` checks the answers of `O_EXCL`, renames, removals and mappings. This test puts no new bound on their cost, or on that of rereading an input |
| The unit tests in `home/leases.rs` | As strict for what is left | Exclusion, recall, the quiet time and the survey are all still asserted. The cases of shared leases went with their code |
| `outside.rs`, `code_that_is_opened_or_spawned_after_a_move_is_homes` | As strict | Each private library must be named and must not answer. Status 75 in place of 1 also requires that the job be kept |
| `a-resumed-job-leaves-a-stale-temporary-file-on-its-first-node` | Stricter | It requires the exact result, status 1 for the file that cannot get home, and that file's place |
| `a-rollback-destroys-an-edit-of-a-temporary-file` | Stricter | The last edit must stay under its own name. The other five must still be kept and announced |
| `status-answers-done-for-a-pending-shrink-that-was-lost` | Stricter | The old condition stays, and the advised inquiry's status must agree with where the rank is. While the rank is in the cloud, any failure of the inquiry passes, even a usage error |

What has been [made strict again](replaced-tests-made-strict.md) has a page of its own.
