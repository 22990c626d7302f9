# The silent exceptions

A model read the manual of 953f10fe and found 18 exceptions that allow a wrong result or a loss with no error. Another model checked each against the code and
[the bugs' pages](bugs) at 0a259b8b. Nothing was run for this page. *By the manual* marks what was not traced in the code. [An earlier list](caveats.md) covers 0.4.

| # | The exception | Fixed | Open, with a script | Still real, with no open script |
|---|---|---|---|---|
| 1 | A departed sender's list of unknown sends | [One lost node](bugs/a-lost-node-takes-a-leavers-messages-and-their-witness.md) | | It is lost if its three keepers die together (`WITNESSES`) |
| 2 | Plain `--elastic` and `CAUSEWAY_ONE_BARRIER=1` trust the user | [A death](bugs/a-death-renumbers-the-world-in-mid-step-with-no-error.md) or [a leave](bugs/a-leave-in-the-first-step-changes-the-world-in-mid-step.md) in mid-step | | A join in mid-step, if one call stands for all barriers. It was closed [by contract](bugs/joiner-of-a-table-driven-program-is-admitted-in-mid-step.md) |
| 3 | A restored rank overwrites an edit of its temporary file | [All of it](bugs/a-restored-rank-overwrites-an-edit-of-its-temporary-file.md): the edit is set aside and named, or `resume` is refused | | |
| 4 | Directories' times and inode numbers | | [The inode number](bugs/rollback-leaves-directory-times-inode-numbers-and-link-owners.md), [a large one's time](bugs/a-replay-sees-a-later-time-of-a-large-directory.md) | A directory's time is no input (`Answer::Directory`), and a foreign or changed one keeps its later time |
| 5 | A node's own files are no inputs | [Data in `/usr`](bugs/a-replay-reads-a-changed-system-file-of-its-node.md) | [Libraries' directories](bugs/a-replay-reads-a-changed-table-among-its-nodes-libraries.md), [`/etc`](bugs/a-replay-reads-changed-settings-in-its-nodes-etc.md) | Locales and time zones (`RUNTIME`) |
| 6 | `--feed` shows changes sooner, and lets another writer's bytes be undone | | | Asked for by name. The bytes are set aside. By the manual |
| 7 | A replay repeats what was sent | [Other traffic on the ports of name services and the log](bugs/a-replay-repeats-whatever-goes-to-a-name-services-port.md) | | `--may-repeat` asks for it. A connection to LDAP or the port mapper passes whatever it carries, if the process has a module of the C library's that makes such connections |
| 8 | A replaced console's late call; root's cached bytes on NFS | | | [Both are left](undone-bytes.md#the-manuals-limits). So are the later lines of an open writer on another NFS client, which go to a replaced file. By the manual |
| 9 | The journal shows, and watched ranks lose `io_uring` | [libaio](bugs/a-snapshot-takes-asynchronous-io-from-a-home-rank.md) | [`nftw`](bugs/nftw-finds-a-detached-jobs-hidden-directory.md), [`inotify`](bugs/a-home-rank-lists-the-marker-of-a-node-that-shares-its-file-server.md), [`io_uring`](bugs/a-snapshot-takes-io-uring-from-a-home-rank.md) | |
| 10 | A lost `run` takes its held lines; shelves go early | [The lines](bugs/a-lost-run-drops-lines-from-before-the-snapshot.md), and [the shelves](bugs/a-second-shelved-job-takes-the-first-ones-shelf.md) | | |
| 11 | No snapshot replaces images that are lost after `MPI_Finalize` | [`status JOB` says so](bugs/status-shows-a-snapshot-whose-images-have-gone.md) | | |
| 12 | What a move changes | [The session id](bugs/a-moved-ranks-session-id-is-0.md) | [Times in `/proc`](bugs/processor-time-in-proc-goes-back-in-a-move.md) | The wall clock, `rdtsc`, addresses, the boot id, raw calls' clocks, and timers that fall due. By the manual |
| 13 | A baseline of two makers, and `CAUSEWAY_NEW_IDS=allow` | | | Asked for by name. By the manual |
| 14 | Raw System V calls and `process_vm_readv` tie nobody | | | The filter shows none of them to the keeper |
| 15 | Unannounced changes may be a second stale, and home's file system decides among its nodes | [Parted ranks on NFS](ranks-on-nfs.md), and [a mapped page](bugs/a-home-ranks-mapped-page-undoes-a-parted-ranks-unordered-write.md) | | The second, which is the promise |
| 16 | Inode numbers, times, owners and groups differ in a cloud | | [Static commands](bugs/a-static-command-sees-other-inode-numbers-after-a-move.md) | Closed files on Btrfs subvolumes or other disks, the view's numbers and owners, and a temporary file's group. By the manual |
| 17 | Nodes use their own files unchecked | | | `--scratch /` asks for it. Home's nodes and a machine's own files differ under any MPI. A write in `/run` gives `EROFS` and fails no job. By the manual |
| 18 | Other keys are served; deleting a domain does not shut it out | [Base64](bugs/keys-in-base64-are-served.md) | | Keys that are not Ed25519 in PKCS #8, or are encoded otherwise (`KEY_START`). Only `revoke` shuts a domain out, by the manual |
