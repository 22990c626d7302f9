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

## The directory

| Name | Holds |
|---|---|
| `job.json` | `format`, `release` and `protocol`, which every release must read. Then the job's name, its ranks, the cause, and the BLAKE3 hash of each file. It is written last |
| `causeway` | The release that wrote the directory |
| `record` | The job, as the registrars' log has it |
| `console` | The first `run`'s arguments, environment, limits and directories, and the ticket |
| `input` | Standard input, from where a rank may ask for it again |
| `images/`, `causeway-shipped/` | Each rank's image and label, and the files that they map |

An image holds the library that its rank ran with, which speaks one protocol for life. So no conversion could make a later protocol's daemons run it, and a stable encoding of the other files would buy nothing. A later release reads the heading, and either runs the job or points
at the program in the directory. `crates/daemons/console/src/kept/samples/job-1.json` pins the manifest.

## What is left

- Only a changed input keeps a job that fails. An effect outside, too few nodes, or a batch system's signal could too.
- Neither the simulator nor the model check knows of `Keep` and `Resume`.
- No stored sample has images, so a change of `record` or `console` without a new protocol version would not fail a test.
- `status` shows a kept job as one that has ended.
