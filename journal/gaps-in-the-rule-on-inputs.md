# Gaps in the rule on inputs

Testers (models) found 25 ways around [the rule on inputs](validating-inputs.md), of four kinds. The options below were weighed by reasoning, and the costs are counted calls. None was timed.

## Catching up

Goals were measured on the disk, and scratch names were none. Ledgers now tell files apart by their time of birth, and name the file that the job had under each name.

| For a name that came and went | Verdict |
|---|---|
| Require the sum over all names | A fast rank meets it for a slow one |
| Require that very name | `mkstemp` never draws it again |
| **Require it, or a like one that only the replay has made and removed** | Chosen. `BUSY` is too short to be like any other |

The console looks at a replay five times a second, so it could not tell whether a `STOP` file was seen before or after the last goal was met.

| Option | Verdict |
|---|---|
| Look more often | Only narrows the window |
| Compare times | A ledger does not know when a goal was met, and lines have another clock |
| Let the writer judge | It does not know the lines |
| **Hold the call until the console has looked** | Chosen. A held rank has seen nothing, so no order needs proving |

The first version also held a restored rank's `open`, while the console waited for the restore. An older script showed that as a hang of a minute. Holding now begins with the console's first look.

## Doubt

| What could not be compared | Now |
|---|---|
| An open file that has left its name | Followed by the console's descriptor, or by its number. If neither finds it, a rollback is refused, unless the job has changed no file since |
| A file that the job has linked or changed | Hashed as the rollback would leave it |
| A large input whose time of change the job is about to move | Hashed first |
| An unreadable journal | Stops the replay after 15 looks. One that has given way on a full disk keeps its notes |

During a replay an input that cannot be found is no departure, or compressing the forcing that the job has read would stop it.

## The job's own names

A writer cannot tell another rank's change from a stranger's, so it only notes what it meets: that a recorded name is free, a file's size as it goes, and the mode that a call has left.
The console holds those against all ledgers. The note of a free name goes when the job fills the name again, so writing an archived name anew stays a warning.

Three caches kept every answer that had been shown: the library's, the keeper's and a mount's. A flag that was absent, made and absent again was therefore no news. Each now forgets an absence when its own side fills the name or finds it filled.

## What was not seen

A container's paths could be translated through both mount tables. But a descriptor's name would need that too, at each first write, so such a change counts as one that cannot be undone.

## What it costs

- A new file takes two more ledger lines and two `unlink` calls. A rename takes one line and the same two calls, and a removal or `chmod` one line.
- The job's first rename, link or `chmod` of an input over 1 MiB reads all of it.
- A replay that sees a change too soon is stopped about 2 s later. The watch may take a fifth of a core, where it took a fiftieth.
- After a rollback, a cloud rank pays one more round trip when it finds that a name has come or gone.
- Under a service account, the keeper walks each path.
- The console holds the inputs that were open at the latest snapshot, so removing one frees its room only at the next.
