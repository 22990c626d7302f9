# The view proves its copies

[The view](a-view-of-home.md) took a node's file for home's on four guesses: home had none, it lay in `/etc`, samples agreed, or it had agreed a moment ago.
The options below were reasoned, and only the chosen ones were built.

## Where home has nothing

| Option | Verdict |
|---|---|
| Fail the job | A machine image has many things that home lacks, and programs probe for them |
| Absent, silently | Right, but data that was staged on the nodes vanishes with no word |
| **Absent, and `run` names the path** | The message gives `--scratch`. Code, the system's files and dot files are passed over |

## `/etc`

`strace` of Python (ssl, pwd, mimetypes, platform), netCDF, Perl and a shell's usual commands showed about 20 existing files there. Most differ between any two machines.

| Option | Verdict |
|---|---|
| Compare all of it | `/etc/passwd` or `/etc/mime.types` would fail nearly every real job |
| Serve whatever anybody can read | No job fails, but sites keep proxy and directory passwords in such files |
| **Two lists, and compare the rest** | What describes a machine is the node's. The distribution's data is home's, like `/usr/share`. An omission fails loudly |

## Large files

Hashing the whole file at its first `stat` is the simplest. But home hashes on the session that also carries the node's writes, and messages wait for those: a terabyte would stop
the job for a quarter of an hour. So parts of 64 MiB are compared as they are read. The last takes in the remainder, since a short part could be guessed.
The price is that a difference shows at the read, and not at the open.

An open copy keeps the kernel's page cache. Direct I/O would check every read, but forbids shared mappings before Linux 6.6. It is compared every second and at its close instead.

## Messages

Doubting every path at every message needs no knowledge of rights. But a command that runs beside a busy rank would then pay a round trip for each part of each path that its loader tries.
So only paths that the job's user could change are doubted, and by the rank's own horizon, not the node's. Another user's change to existing code can still take a second.

## What went wrong

The first build hung every job at its start: a lock's guard lived to the end of a tuple, in which the same lock was taken again. The crate's unit tests passed.
