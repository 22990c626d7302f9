# Work that was set aside

Commit 2b934b00, the whole of the range `953f10fe..2b934b00`, holds work that CI refused twice, each time for one test that fails now and then.
94d73697 restores the tree of 953f10fe. The work's own commits were lost, so it stands as one. It has verbs, Open MPI's ABI, containers, listening sockets,
PBS, and faster relays and snapshots. It is being [ported](#what-was-ported) part by part.

## Its known defects

The finders are models. `git show 2b934b00:journal/the-last-wide-runs.md` has the runs.

| Defect | What is known |
|---|---|
| A message is delivered twice | `causeway-sim --protected --seed 9001195` there. By reading, a rebooted node believes a lagging relay and restores a rank again. 953f10fe could too, and that is [fixed](bugs/a-rebooted-node-restores-its-ranks-again.md) |
| A rollback leaves a temporary file a link too many | 953f10fe has it too. It failed the independent check in CI |
| After a snapshot, ranks fall back from verbs to UDP | 4 of 7 runs. Two cures failed |
| A flood of 500 senders takes 263 to 283 MB, where 250 are allowed | 3 of 3 runs |
| An upgrade changes the hashes of old jobs' epochs | 953f10fe has it too |
| A calm move was once refused with "Address already in use" | Not traced |
| Under Open MPI, mpi4py's float16 fails and three modules time out | Not traced |
| With no spare, one loss gave no new step for 30 s | Not traced |
| One test's bound was loosened after it failed, and four changed rules of the independent check had no second reader | |

## What was taken back

Of its eleven new scripts, four need its features, and two show bugs that were already listed. The other five are wrong on 953f10fe, and were taken in as open bugs:
`env-i-with-a-preload-runs-each-rank-alone`, `a-hosts-only-rank-is-stopped-at-its-first-shmget`, `a-library-under-home-keeps-ranks-from-a-cloud`,
`sem-open-gives-another-address-after-a-move` and `a-link-to-a-data-library-ends-the-job`.

## What was ported

| Part | What changed in the port |
|---|---|
| [One event loop](one-event-loop.md), [fat links](fat-links.md), [bulk data beside messages](bulk-beside-messages.md) | The limit on strangers' handshakes stays |
| [Overload](overload.md) | The flood is back under 250 MB. A kept job's old library is tried beside the new one |
| [Linear growth](linear-growth.md), [an agent's priority](an-agent-among-many-ranks.md), [output in batches](output-in-batches.md) | The console still syncs its journal before a snapshot is safe |
| [Cheap snapshots](cheap-snapshots.md), [overlapped moves](overlapped-moves.md) | Images keep their hash, and shards their own files. A resumed fetch blames no supplier for another's bytes |
| [Giving a node up](giving-a-node-up.md) | The simulator's shorter bound holds only for the nodes that a cheap rollback drops |
| [A keeper's threads](a-keepers-threads.md) | The reviewer of locks ends too |
| [Verbs](verbs.md) | Off by default. The fall back to UDP is traced and mended, and the old handshake stays |
| [Containers](containers.md) | Apptainer works. Only the rank's own mounts are translated, and older labels are read |
| [Sockets and SSSD](sockets.md) | Other connections stay refused, and so do inotify and files in `/proc`. The freeze stream is unchanged |
| [Open MPI's ABI and the standard one](foreign-abis.md) | Nothing but the place of the library's fingerprint |
| [Teams in turn](teams-in-turn.md), [binding from the start](binding-from-the-start.md), [what a rank is told](teams-and-cores.md#what-a-rank-is-told) | Threads still start with ids that no other rank has. The NUMA domains come last in an allotment, where a kept job's library passes over them |
| [PBS](pbs.md) | Rewritten on `causeway batch` |
| [The independent check's bursting job](checking-a-burst.md) | Three of its four changed rules were taken |
| `bench/burst` against stock MPICH, and with losses | Nothing |
