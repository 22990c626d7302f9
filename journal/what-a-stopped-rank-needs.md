# What a stopped rank needs

## The problem

An image names its directory, its open files and its mapped files, and a *manifest* lets a node check or fetch them. The manifest came from a survey of the
running rank. A file that was opened after it went unchecked, and one that was renamed after it was demanded at every rollback. And a snapshot only pointed
at inputs and at code in the job's directories, which the user may change in the hour that home's copy lives.

## The list

| Option | Verdict |
|---|---|
| Skip the check of open files in a rollback | The restorer cannot tell an equal copy from another file of that name |
| Refuse the stop if the rank has opened anything since its survey | A model that opens a file at each step would seldom move |
| Have the agent read /proc/PID/fd of the stopped rank | It would repeat the rank's own classification, and cannot ask a mount for locks |
| **The stopped rank sends its list ahead of its image** (chosen) | One routine without a heap serves the survey and the stop |

A move sends a second manifest only if the list has grown, so its usual stall is as before.

One gap is left. Ranks stop one by one, and a rank that still runs may rename a file that a stopped one has open. If that comes before the agent's look, the snapshot
fails. If it comes after, and before that other rank stops, it is not noticed. Closing that needs a look at every name once all ranks stand still.

## Owning inputs

| Option | Verdict |
|---|---|
| Link each open input into the undo journal | Right for any size, at no cost in bytes. Not built: a cloud rank may not reach the journal, the link is refused for another user's file, and the rank would then have a descriptor under the journal's name |
| Store inputs by hash, as code is | A cloud rank that reads a hundredth of a forcing file would fetch all of it, and send it home again |
| **Hold small inputs in the image** (chosen) | Covers namelists and tables, which are what users edit. No new protocol |

So a large input that is removed or replaced while a needed snapshot has it open still fails that rollback. The console therefore watches over such files, and takes a new snapshot when one goes:
see [its page](bugs/a-removed-open-input-rules-out-a-rollback-with-no-word.md). The first option would close the seconds between the two, but not for a site's shared data, which the job may not link.

Code is stored by hash wherever it lies. A link would not do for it, since `cp` writes through one.
