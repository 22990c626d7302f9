# The console's record

## The problem

A rollback started from the console's memory, and `resume` from a part of it: the `effects` file. So a resumed job tore unfinished lines, lost held ones, repeated those of a log file, forgot commands and spoilt output, and was not watched as a replay.
A failed save removed the old file and was not tried again. A console that woke after it had been replaced deleted its successor's ticket and directory by name.

## The options

| Option | Why not |
|---|---|
| Add the missing fields to the kept directory | A lost console writes no directory |
| Store the whole transcript at each mark, and nothing between | It cannot say what was printed since, which the log file and the watch over the replay need |
| Spool all output of every job, as a detached job does | It grows without bound on the job's disk, and a replay of entries cannot tell what another writer did to the log file |
| **The whole transcript at each mark, and the entries since** | Chosen |

## How it works

`console-record` is written anew at each mark, after 8 MiB of entries, and whenever the printer does what its entries do not explain, such as finding its file shared. A mark fails unless the record, the log file and `handover` are on the disk.

| Matter | Rule |
|---|---|
| Effects | They are synced before their rank goes on, into 64 KiB that were set aside. If that fails the record is emptied, so that `resume` refuses. If that fails too, the rank waits |
| Text | It is added before it is printed, and not synced. The record names the kernel that has all of it. On a full disk it falls behind, says so, and is written anew each second |
| A pipe | It is written in pieces that it takes whole, and a word in the record counts them. `resume` gives the rest |
| A log file | `resume` compares it with what the record says was written. It completes a file that a crash has left short, and then cuts it back as a rollback does. If it cannot tell whose the last lines are, it prints a marker |
| Another destination | Output begins at the snapshot, with a note |
| A replaced console | It changes the journal only by renames through its own `drafts-*`, which its successor takes away. A check before each change was the first idea, but a process can be paused between the two |
| A directory in the making | It has a marker with its job and ticket. Writing it under another name would fail where `--to` names a mount point |
| Input | A regular file is read again by offset, and checked by hash. A pipe is read only when it is ready, and not once its bytes have been saved |

## What it costs

While a job has a snapshot, its output is written twice, and held lines are on the disk as well as in memory. Each mark has five more syncs while the ranks stand still.

## What is left

- A `run` that is killed between a write to a pipe and its count repeats up to 4 KiB, and more if its machine dies while it releases lines. `resume` says so.
- A pipe that a lost `run` was reading is gone with its writer, so the user must [give it again](bugs/a-job-that-read-from-an-open-pipe-is-lost-with-its-run.md).
- What a pipe's spilled input takes is at most a quarter of the disk's free room, and is not given back when the job needs it.
