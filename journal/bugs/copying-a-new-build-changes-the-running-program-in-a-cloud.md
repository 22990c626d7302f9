# `cp` of a new build over the program changes the code and constants of ranks that run in a cloud, and the job ends with 0

- Status: fixed
- Test: `tests/bugs/migration/processes/copying-a-new-build-changes-the-running-program-in-a-cloud`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use
- Promise: V1, V2, V5
- Shows: a job runs `./model` from its run directory, and its ranks move to a cloud. The user does `cp ../build/model .` for the next run. Without the move the kernel refuses ("Text file busy") and the job prints "early 1000 late 1000". After it `cp` succeeds, and the running ranks go on with pages of the new build: "early 1000 late 2000", no message, status 0. `shrink` is then refused ("has just been replaced") and a lost node ends the job. A program outside the job's directories is safe in all three cases.
- Repeats: 3 of 3 runs; the control (no move) is right in 3 of 3.
- The tester's cause: crates/state/mover/src/source.rs:186 and target.rs:95 (read). A program in a served directory is not shipped by hash like other code. It is mapped from the mount (`Found::Served`), which shows home's later changes, and once no rank at home runs it nothing at home denies writes to it. (A copy made from another NFS client is unsafe under stock MPI too; here the move takes away a protection that the job had.)
- The tester's idea for a fix: ship the program by content hash wherever it lies, as for libraries and for programs outside the job's directories. That also mends rebuilt-program-makes-a-cloud-ranks-rollback-fail. At least fail the job when home sees a change to a file that a cloud rank is executing.
- Found by: the user tester (a model)

As read: the program was mapped from the mount. The target now fetches it by content through its domain's cache, as it does served libraries, and maps the copy. `/proc/self/exe` still names the job's file. The user's `cp` succeeds, where at home it fails, and the ranks keep the old build.

Not covered: a rank that is started in a cloud runs the mount's file until its first move or rollback.
