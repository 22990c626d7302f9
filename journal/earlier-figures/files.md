# Files from afar

    bench/files --mbit 5000

A rank in a cloud uses home's directory over a link of 60 ms, 0.1% loss and 5 Gbit/s. Three runs of commit
`84ab7e9`, on a machine of 32 AMD EPYC virtual cores that ran nothing else. All that is read is checked, and each
transfer starts on a link that has not yet carried bulk data in that direction.

| Case | Aim | Runs | |
|---|---|---|---|
| A log line with `fflush`, p99 | No wide-area wait | 245, 293, 259 µs | met |
| Write 2,000 MiB | 70% of the link | 80, 78, 79% | met |
| Read 2,000 MiB | 70% of the link | 76, 77, 77% | met |
| 10 ranks of one node read 200 MiB each | | 74, 76, 72% | |
| 500 ranks on 20 nodes read 64 MiB | Once a domain | 1.13 times its size crossed in each run | met |

Parity and headers add 10 to 13% to what crosses, so about 90% of the link is the most that a file can get. The rest is lost
in the first 1.5 s of these 4.3, while the link finds its rate.

## Small files and records

One rank in a cloud, on a lab with a round trip of 60 ms and `--snapshots off`. These are development builds on a machine that was overloaded by other work, so
only the counts of round trips carry over. A snapshot that falls inside a case adds its own stall.

| Case | Runs |
|---|---|
| 50 files of 90 kB, each looked for, made, written and closed | 0.23, 0.24, 0.26 s |
| 200 records of 800 bytes, written, read and rewritten | 0.08, 0.09, 0.05 s |
| A rank's 10 files with Fortran's `status='new'`, among 24 ranks on 12 nodes | 0.7 to 0.8 s the first time, then 0.04 s |

## Watched calls

| A home rank's call | Unwatched | Watched |
|---|---|---|
| `stat` | 1.1 to 1.3 µs | 1.5 to 1.6 µs |
| `stat` of an absent name | 0.6 to 0.7 µs | 0.8 to 0.9 µs |
| `fstat` | 0.6 µs | 6.3 to 6.6 µs |
| `access` | 0.9 µs | 12 to 15 µs |
| Open and close | 2.5 to 2.9 µs | 23 to 26 µs |
| Write 4 KiB | 5 to 6 µs | 34 to 38 µs |
| Write to a pipe, and read it | 1 µs | 11 to 14 µs |
| Create and close | 30 to 33 µs | 140 to 160 µs |
| A call that names no file | 0.23 µs | 0.27 µs |
| Write 1 MiB | 0.31 ms | 0.33 ms |
| Overwrite 1 MiB, the first time since a snapshot | 0.3 ms | 1.2 ms |

Waking the keeper takes 12 µs of each. The library spares `stat` and `fstat` that, unless the answer is new since the snapshot, the file has a lease or several links, any file has a shared lease, or the rank has left
[temporary files](../../docs/moving.md#temporary-files) on another node. On MITgcm's coupled case the keeper's watch used 0.14% of an atmosphere rank's processor time, and 0.4 to 0.7% of an ocean rank's.

For 2,000 writers with 12,000 changed files, a mark took under 3 ms and undoing the files 2.1 to 5.2 s, of which renaming 10,000 files by itself takes 1.1 to 1.5 s.
Noting what each call has done adds about half to the figures for a 4 KiB write and a create, as measured in a debug build.
The others come from the examples of `crates/state/undo`, three runs or more each, on ext4 on a 32-core virtual machine at a load of 100 to 200. NFS and Lustre were not measured.

