# Keeping a job

## The problem

A snapshot lived only on nodes and in the registrars' log. So a job could not outlast an allocation, and a rollback that [the rule on inputs](validating-inputs.md) refused threw away a snapshot that one option would have saved.

## The options

| Option | Why not |
|---|---|
| Leave the job in the log, stopped, with its images on the nodes | The nodes are what the user wants to give back, and under a batch system the registrars go with them |
| Have each node write its images to the directory | Clouds do not see it, and nothing would know when it is complete |
| **The console copies the snapshot, and a resumed job is a new one that begins in a rollback** | Chosen. Restoring ranks, undoing files and losing nodes meanwhile are the rollback's own code. All images pass through one host |

## How it works

`suspend` takes a snapshot after which the ranks stay stopped, so that nothing needs undoing. The log holds it until the console says `Keep` or `LetGo`. A console that takes another's place lets go. A refused rollback has stopped its ranks already.

The resumed job has the old one's epochs, since the ranks in the images know those. Its console is the only holder of the first snapshot.

The undo journal stays where it is, since it holds hard links to the job's files. A directory is therefore good only until ranks run on those files. The journal has a ticket that the directory must match, and which `resume` locks. That refuses a second `resume`, and a stale copy.

## A job that cannot go on

Restarting all agents for 20 s ended a job, though no rank had died. So did a reboot of all nodes, the loss of the login node, and emptied registrars. Each time the agents deleted every image.

| Option | Why not |
|---|---|
| Roll back at once, and wait in the rollback | It strikes the lost holders from the snapshot, and kills ranks that were only cut off from their agents |
| Keep the job in the log until someone resumes it | It holds its nodes for days, and goes with the registrars' disks |
| Copy every snapshot to the job's directory | All images would pass through one host every minute |
| Give every `run` standbys | Its streams are pipes of the lost machine, and home's agents need not run as the user |
| **Decide nothing while nodes may return, and then let the nodes keep the images** | Chosen |

The wait needs no protocol: the leader plans again at each tick, and `Strand` only tells the user. Once a plan exists without some of the nodes, it waits one node time-out more, since otherwise the first two to boot would get all the ranks.
Ranks that died of a shutdown's signal may have written a last checkpoint, which a rollback would undo. That job is shelved at once, and its user chooses.

The leader does not wait longer for a console, since the ranks of a `run` that was killed would then keep their nodes. A `run` that was only paused or cut off gathers its job and becomes `resume`.

A shelf is hard links, so it costs no copy. It is named for the job's first console, since emptied registrars count jobs from one again. A returning agent cannot tell a shelved job from one that ran on without it, and shelves both.

The console leaves two files in the undo journal, each sealed with hashes. With them and the shelves, `resume` writes the same directory as `suspend`, by the same code.

| File | Holds | Written |
|---|---|---|
| `handover` | The job's record, the command line and environment, and a small input. Its lock shows that the console lives | At each mark and signal, and when a snapshot is safe or at home |
| [`console-record`](the-consoles-record.md) | The state of the job's streams, and what no rollback takes back | At each mark, and with each entry |

The log keeps a shelved job's snapshots, since one may become safe after the console has died, and the one before it is then gone.

## The directory

| Name | Holds |
|---|---|
| `job.json` | `format`, `release` and `protocol`, which every release must read. Then the job's name, its ranks, the cause, and the BLAKE3 hash of each file. It is written last |
| `causeway` | The release that wrote the directory |
| `record` | The job, as the registrars' log has it |
| `console` | The first `run`'s arguments, environment, limits and directories, and the ticket |
| `input` | Standard input, from where a rank may ask for it again |
| `images/`, `causeway-shipped/` | Each rank's image and label, and the files that they map |

An image holds the library that its rank ran with, which speaks one protocol for life. So later daemons run it only while what they say to ranks is unchanged, as from protocol 7 to 8. A later release reads the heading, and either runs the job or points
at the program in the directory. `crates/daemons/console/src/kept/samples/job-1.json` pins the manifest, the samples beside it the other files, and `tests/site/upgrade-kept` resumes the last release's real jobs.

That protocol 6's ranks could still talk to later daemons was not enough. Every fix in the library misses them: one that ended in its handler for a stray `SIGTERM` counted as a success, and a reduction with
newly spawned children hung. A warning at `resume` would leave both, and an image's library cannot be replaced. So such a job is refused, and nothing of it is changed.

The first plan was only to take 6 out of the list. But `resume NAME` finds a job through its handover, so it would have said that there is no such job. The handover of protocol 6 is therefore still read,
to name the directory or to refuse. A shelved job has no directory, and so no binary. Gathering one for it would label the old images with the new protocol, so it stays on its nodes.
`a-job-of-protocol-6-runs-on-with-its-old-library` goes back to the named binary, with a job that was exported, one suspended, one shelved and one still running.
The manual's way back, with the copied log, lost the last: that log has it running, and the new agents had moved its images to their shelves. With an empty log all four finish, so the refusal says that.

A job that 953f10fe began, and that 6ecf0dcb resumed and kept again, says protocol 7 and has the older library. A tester (a model) showed that it still succeeded when cut short. Nothing in its record tells, but its directory
has a copy of the library. A hash would know only one build, so the test is an export: of the six that 6ecf0dcb added outside MPI, `fclose`. Such a job is sent back to 6ecf0dcb. A shelved one is checked before its
directory is complete, since that would hold this release's binary and free the nodes.

## The sweeps

`tests/recovery/sweep.rs` fails, kills and pauses at each kind of file call, in a snapshot, `suspend`, shelving, gathering and `resume`. One sweep does so to the console. The other does so to both of a job's agents at once, so that no second copy hides a loss.
CI gives each call one fault, and `SWEEP=all` every fault in every step. Of the agents' 123 such cases none did harm. Renames of drafts are raw system calls, which a preloaded library does not see, so the syncs before and after them stand in.

## What is left

- A detached console that returns after `--run-timeout` cannot create a job, and so leaves it for `resume`.
- The simulator has waiting, shelving and suspending, but not the shelves or `Resume`. The model check has none of them.
- No stored sample has images, so only `scripts/faults`, which builds the last release, tries those.
