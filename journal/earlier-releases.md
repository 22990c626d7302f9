# Releases before 0.6.0

To upgrade from one of these, read the steps of each later one, and then [the changelog](../CHANGELOG.md).

## 6ecf0dcb

### To upgrade

Follow [the manual's steps](../docs/how-to/upgrade.md). The protocol is version 7. A registrar reads its old log and from then on writes format 8, which 953f10fe cannot
read. Jobs that 953f10fe has kept can be resumed. Cluster files, credentials and histories stay as they are.

| What changed | To go on |
|---|---|
| A job with a snapshot is kept, with status 75, after a closed pipe, a failed write or a guard's stop. A failed write ends it at once. One whose rank a stray signal killed is kept too | `resume` it, or delete its `.causeway-job-*` |
| `drain` waits for a new copy of images that only its nodes have, and no command stops a node with a shelved job | Give `--deadline`; `resume` or `cancel` that job |
| A node never drops a shelved job for room, so that job may keep another from getting snapshots | `resume` or `cancel` it |
| A job that 953f10fe shelved under an attached `run` prints its lines since the snapshot again when it is resumed | Resume it before the upgrade, or drop the repeated lines |
| `resume JOB` may not find a job that 953f10fe shelved with `--files` | Run it in the directory of `--files` that has `.causeway-job-*/handover` |
| Under `slurm.sbatch` a job has snapshots from its start, and one that was cut short and cannot be resumed is not started again | Replace your copies of the script. Use `--snapshots off` to do without, and submit anew to begin anew |
| A Slurm job that 953f10fe has suspended and queued again is cancelled under the new script. So is one whose script repeats a finished call while another is unfinished, unless that call only prepares for it | Submit the `slurm.sbatch resume` that it names; let a script skip what it has finished |
| A script's call of `slurm.sbatch` without `exec` is watched from its start, so it can run no set-user-id program | Run such a program from the script itself |
| `slurm.sbatch` appends to its output file, and a killed job whose output was then emptied is not resumed by itself | Give your own scripts `--open-mode append`, and use `>>` |
| After a death, an elastic program's next collective call on the world can be the one that fails, also if it makes a communicator | Check the result of `MPI_Comm_dup`, `MPI_Cart_create` and their like, and repeat the step |
| `slurm.sbatch` refuses `--detach`, with which Slurm killed the job | Leave the option out |
| A moved rank that follows a temporary link which a script or a parted neighbour has changed stops the job, which is kept | Put the link in the job's directory |
| `leave` gives 1, with the outcome `incomplete`, if a leaver fails or is killed | Check its files. Do not repeat the leave |
| `run` exits with 1 if a moved rank's temporary file cannot be put on its first node | Fetch it from where `run` says |
| A rollback is refused while another process has one of the job's new files open for writing, holds a changed file's `flock`, or has used the lapse of a rank's shared lock. So is `resume` if a file that a rank writes at an offset has changed | Close or restore the file, or give it to `--feed` |
| A rollback gives a log's name to a copy if the log is being read, so `tail -f` falls silent | Use `tail -F` |
| Only DNS queries, log datagrams and the C library's own lookups may be repeated on ports 53, 111, 389, 514, 636, 5353 and 5355. Anything else there, such as a log over TCP, rules a rollback out until the next snapshot | Give `--may-repeat` |
| A replay is stopped if its node has other data in `/usr/share` than the lost one had read | Give the nodes one version, or name the directory with `--feed` |
| A message queue, a device such as a serial line, or a change under a path that only a container has rules a rollback out until the next snapshot | Give `--may-repeat`, or bind the directory under its own path |
| Other processes' files wait for a replay in `.causeway-job-*/parked`. Those in an older job's `deferred-*` no longer return by themselves | Move them back; `run` names the directories at the job's end |
| `--detach` is refused if the console's node has another directory at a path of `--files` | Use shared storage, or leave that path out |
| `MPI_Init` or a first `MPI_Session_init` returns only when all of the job's first ranks have called either, as in MPICH | Let no script wait, before it starts its rank, for what another rank does after `MPI_Init` |
| A rank with other ids or fewer capabilities than its agent, as under `sg`, cannot move or be in a snapshot. Its copy had the agent's | Start the agents with those ids, or give the job's directory the group, with `chmod g+s` |
| A job with a snapshot is kept when a signal to `run` kills it, even Ctrl-C | Use `cancel` to end one for good |
| An elastic job fails if a leaver or a finalised child is killed before it has exited. A Python rank that has handled a stray `SIGTERM` counts as 143 | Let `leave` end before a node goes; send signals to `run` |
| A second `SIGINT` or `SIGTERM` within a second does not cancel the job | Wait a second, or use `cancel` |
| An elastic job's ranks are watched from their start, so that a paused node cannot write late. They have no `io_uring`, and no set-user-id programs | Run such a program before or after the job |
| An elastic job that has standard input fails if it loses its first rank | Let the program open its input as a file |
| Under `MPI_ERRORS_RETURN`, classes 111 and 113 come only from blocking sends and `MPI_Finalize`, and 111 from `MPI_Barrier` too | Check those codes, poll with `MPI_Send` to `MPI_PROC_NULL`, or set a handler |
| A dead rank stays in an elastic world until a step begins, and `causeway_pending` fails unless all survivors know of it | Give the step up when a call fails |
| Under `--send-timeout`, a send-receive blocks, and `MPI_Waitall` may leave requests open | Use `MPI_Isend`, and complete or cancel those with `MPI_ERR_PENDING` |
| A command whose request may have reached the registrars exits with 4, not 1 | Ask `status` before you repeat it |

### Fixed

- **Endings.** No ending but success, `cancel` and the program's own failure drops a snapshot, and no node's failure spends one. A rebooted node never restores a rank twice.
- **Standbys and kept jobs** outlive the directory of their start and the hosts of `--may-repeat`. A job that is resumed at once has standbys, one that has lost its `run` closes promptly, and `cancel` clears a job's shelves.
- An agent's restart fails no spawn or join. A resize's deadline holds while a snapshot is stuck, and its refusal names unread output.
- **Machines.** None is stopped with a job's last copy, such as a temporary file that could not go home, or left running after an interrupted `grow` or `shrink`, or two failed stops. A notice ends a resize in any phase. A counted `grow` takes free nodes first.
- **Registrars and relays.** A registrar starts after a torn write that left zeros, and on a full disk. A `generation` for home above 1 is a mistake in the cluster file, and revokes nothing.
- **Operators' commands.** `drain` knows a `run` on a cloud's machine or among several agents, and goes on past a job that it cannot resize or whose history it cannot write. `--abandon` serves elastic jobs.
  `supply` holds none of its caller's descriptors. A `run` that comes back takes no node that its job had left.
- **Trust.** A node that has left a job learns nothing more of its temporary files. No two known jobs share a console's certificate. Strangers with many addresses lock no host out. Keys in Base64 are not served.
- **Images.** A rank that has a neighbour's temporary file or directory open or mapped keeps it through a move or rollback. Mappings of deleted and scratch files go on showing them, and holes stay.
  Ranks that share memory keep one monotonic clock. A stop no longer cuts short `sendmsg`, or `recv` with `MSG_WAITALL`.
- **Small stacks.** `open`, `mkdir`, `rename` and their like work in a thread with 16 KiB of stack.
- **A process's state.** A job with a packet pipe, or with more shared memory than its `ulimit -f`, resumes. Guard pages, seals, `mlockall`, parent-death signals, socket options and an ended child's group move.
  Locks through mappings, Landlock, `telldir` and a thread's own directory refuse by name, and short-lived socket pairs no longer do. libaio works after a snapshot and in a cloud.
- **Ids and keys.** A moved rank keeps its parent and session, under one more waiting process. `kill` tells when a neighbour or a wrapper's model has ended, and a new thread no longer enters a neighbour's shared mutex.
  A host's only rank may use System V keys after a move, and a rollback undoes those. A job script's key stops a moved rank, where it looked unused. A message queue holds its rank until it is removed, open or not.
- **Pauses.** A signal that comes during a move follows the rank. A stop leaves a timer's pending signal and overruns as they were, stops no timerfd, and lets a socket's time-out come.
- **Mapped and deleted files.** A snapshot holds a cloud rank's small mapped inputs, and a new one follows the loss of a larger. A deleted file that ranks share stays one file, and ties them. A rebuilt program keeps its name in `/proc`.
  Staged links follow the rank that has used them, a semaphore keeps its address, and an MPI library under `$HOME` keeps no rank from a cloud.
- A leave as the job ends no longer fails the delivery of temporary files.
- A move that a full scratch disk breaks off spoils no later rollback.
- **Replacing a relay** loses no node. A relay that has never heard a node does not give it up: if that node is dead and the relay's `--state` is new, the domain counts as cut off until you `drain` that node at home, or abandon its cloud.
- **Restored registrars** cost no job its newer snapshot, and `run` neither hangs nor follows another job with its id. An upgrade keeps old jobs' statuses and their epochs' hashes.
- **A cut** counts against neither a rank's last commands, a shared window nor a `grow`, and leaves no lock of a moved rank's old copy behind.
- A rollback no longer misses a changed input that the job had linked, had open under an old name, had mapped in a cloud, could not reach, or read under a service account. Nor does it pass over the removal of the job's
  flag, a write to its mailbox, a `copytruncate` or a `chmod` that made output private.
- A replay is watched to its true end, whatever was archived and though snapshots are turned off. A `STOP` file just after that, a random file name, or children that swap numbers no longer fail the job.
- Under Slurm a job that has begun never starts anew. It is kept when it is preempted, cancelled or out of time, outlasts `scontrol suspend`, and is queued again in an array, with `--wdir`, `--files` or no `--name`.
  A job that was kept under another account's agents resumes. `mpiexec` gives `--env=` and `--wdir=` to the right program.
- **Kept jobs.** `resume` goes on as a rollback would: it tears, loses and repeats no line, and remembers signals, commands and input files. It takes an older snapshot only with `--snapshot`, and may add to `--files`. `--same-input` resumes a job whose lost `run` was reading a pipe.
  A replaced console deletes nothing, a full disk does not make a job unresumable, and `attach` shows all parts of a resumed job.
- **Other accounts.** `resume`, `attach` and the Slurm script use only the user's own directories. A job's journal has one place on each disk, which is fixed at its start.
- **A job's end.** A failed rank's last writes and output come home through cuts and restarts, or `run` names the node and gives 1. `--wait` waits until the last segment has closed. A rank without an agent stands still.
  `MPI_Finalize` waits for the world after a session too. C's printed lines outlive a crash, and `run`'s own notes no longer keep a rollback from cutting its log.
- **Leavers** lose no file to a Python global's name, `gc.freeze` or a cut, and a full disk fails the job. An error handler's `MPI_Abort` ends only a part of their clean-up.
- **Statuses.** No job succeeds without its first world, or with input that came after rank 0 had left. Commands are awaited after `MPI_Finalize` whatever the status, and an aborting rank's exit handlers get their 5 s.
  A replay of a program's set-up neither loses a request to save nor dies of it.
- **Signals** outlast a change of leader, and reach a rank once it is ready, also behind `timeout` and after a rollback. `timeout causeway run` no longer cancels a job that is saving.
- A moved rank's temporary files reach its first node whatever their size, with all their metadata, and are deleted only once that has confirmed them. A script's edit or removal there stands.
  Scratch directories may be missing in a cloud, nested, behind links or below `/tmp`. A rollback or a resumption sets aside the temporary files that it replaces, and leaves none a link too many.
- **Served files.** No lease hides another process's change or gives a race two winners. `syncfs` waits for home, a flag in a window orders files as a message does, and an equal link in a dot directory is no longer refused.
  A job is stopped, where it wrote to the old one, if a `--files` directory itself is replaced: name the directory above it.
- **NFS.** Ranks that a move has parted see each other's changes, and lose no appends. A snapshot rests on nothing in a client's cache. Unlinked files stop no snapshot or rollback.
- **Replays** survive `cp -a DIR/.`, the longest names, a colleague's file and a nameless one. They catch up past a restart with another number, and list a restored inbox in its old order. The journal gives way for inodes.
  An elastic job's node changes no file while it is cut off from its relays.
- **Rollbacks.** One that cannot finish changes nothing, and a second console checks as the first did. A file that another process reads or has archived goes to a copy. Directories go back as themselves, and others' files
  return with the replay's `mkdir`. A compressed file is read back on NFS too. Threads that share a descriptor, and the journal's own links, are no longer taken for another process.
- **Identity.** A reused inode number, a replaced working directory and a rotated log are noticed. A kept job outlasts a reboot and a restore from backup. A safe snapshot's files outlast a power cut.
- **Late errors.** An earlier message's error costs no call its result, goes to the handler that is set when it is raised, and is printed at once if no handler takes it.
- **Leavers.** A leaver finishes its threads' work and its archives, and flushes last. Survivors go on using its windows and files.
- **Steps.** No death or leave changes the world in mid-step or in the set-up, and `causeway_pending` tells of a death.
- **Waits.** Spawned children may take any time to start. A leave hangs no wait on an older communicator. A death or a time-out no longer hangs a halo exchange, a wait for a survivor or `MPI_Comm_accept`. A cut does not fail `MPI_Comm_connect`.
- **Answers.** `set` makes all of its changes or none. A dry run of `shrink --abandon` is refused if the command would be. `status --request` looks a pending resize up, and `doctor` fails while the registrars refuse every job.

### Slower

- With snapshots, a job's first rename or link of a large input reads all of it, and each new file takes a few more calls.
- The first overwrite of a block after a snapshot waits for a sync on a local disk too: 4 to 6 ms a MiB, from 1.2. A snapshot is safe only once the job's files are synced.
- On a network's disk, a rollback copies each older file that the job has changed, and needs the room for that.
- While a job has a snapshot, its console also writes its output into the journal, and each snapshot syncs that and the log file.
- In a cloud, the first read of an input after a message costs a round trip, and so does each `O_EXCL`, rename and removal.
- On NFS, a watched rank's `read` takes 12 µs more. While its job is spread, each read, write and use of a path also waits for the server.
- A job's end waits for all that its moved ranks have left in temporary directories, and no longer for just 256 MiB a node.

## 953f10fe

### To upgrade

Follow [the manual's steps](../docs/how-to/upgrade.md). The protocol is version 6. A registrar reads its old log and from then on writes format 7, which 0.5.0 cannot
read. Cluster files, credentials and histories stay as they are.

Where Causeway cannot know whether something matters to the result, it now stops and names an option, and no longer guesses.

| What changed | To go on |
|---|---|
| A job with a snapshot that loses too many nodes waits 15 minutes for them. If it then ends, or loses its `run` or its registrars, or cannot roll back, it is kept: the status is 75, not 1 | `resume` it, or delete its `.causeway-job-*`. For no wait, use `registrar --return-timeout 0` |
| The offer of `grow` stands until `shrink`: the job takes idle nodes of that domain by itself, holds spares, which `unused_nodes` leaves out, and has machines started and stopped | Add `--once`, or `drain` a node before you switch it off |
| A loss just after another process has changed a name that the job looked for, listed or reads keeps the job for `resume`, and `run` exits with 75 | Give `--feed PATH` for forcing, inboxes and steering files. `run` names each when it first changes |
| So does an input that changes, or a flag such as `STOP` that appears, if a replay sees that before it has caught up | The same |
| A datagram socket, an accepted connection or a named pipe, even the job's own, rules a rollback out until the next snapshot | Give `--may-repeat`; `run` prints its value |
| So does a signal to a process outside the job. A moved rank that signals one on its first node is stopped | Use a file or a socket, or keep that rank where it starts |
| On a network disk, another process's change to a file that the job has changed stops a rollback, where it brought a warning | Run `snapshot JOB` after such an edit |
| A home rank's store to a shared mapping of a file rules a rollback out until the next snapshot | Give `--feed PATH` if no other process writes there |
| Before Linux 6.6, a cloud rank that maps a served file as shared is stopped, where it got `ENODEV` | Use 6.6 there, or keep that rank at home |
| A Cray program that uses `mpi_f08` with another compiler than gfortran does not get Cray's Fortran library | Put Cray's `libmpifort` and `libmpi` in `LD_PRELOAD`. This has not been tried |
| While a job has snapshots, a pipe of its own gets lines up to a period late | Add `--output live`, or write to a file and `tail -F` it |
| On a terminal, with `2>&1 \|` or with `--output live`, a replay that differs is printed below a marker in that stream | Drop the lines that the marker names, or use the default |
| `run` and `attach` exit with 1 if a rollback to home's copy passed piped lines whose replay differs | Write to a file, or use `--output live` |
| A job that succeeds after a rollback may leave `.causeway-job-*/undone-N` | Delete it when you no longer need it; `run` prints the path |
| A rank that leaves a command running makes the job wait 10 minutes and exit with 1 | Add `--kill-leftovers`, or stop the command in your wrapper |
| A job whose ranks save and exit with 0 after a `SIGTERM` that `run` did not get exits with 143 | Signal `run`, or accept 143. The files stay |
| `CAUSEWAY_REAL_NODES` is gone, and `MPI_Get_processor_name` no longer changes in a move | Call `causeway_node` for the present node |
| `MPI_Comm_split_type` gives a node's ranks, so windows made from it tie them to each other | Pass `--ranks-per-host 1` to have each rank alone |
| `gethostid` is the job's own number for the host, and `$HOSTNAME` and `$SLURMD_NODENAME` name the rank's host | Read a machine's id outside the job |
| Ranks of different hosts cannot share a window, even after a move to one node | Start them on one node |
| Ranks that have shared a System V object or a signal move only together, and with a message queue not at all | Pass `--ranks-per-host 1` |
| A `$TMPDIR` that home's nodes share is served to the job's clouds, and a cloud rank's files there cross the wide area | Add `--scratch $TMPDIR` |
| Parted ranks of one host that use one temporary lock, cache or file, or list a directory in which the other has files, are stopped | Use a shared `$TMPDIR`, `--files`, a subdirectory for each rank, or `--ranks-per-host 1` |
| Away from its first node, a rank does not see other processes' temporary files | Stage them before the move, or in the job's directory |
| A rank that starts in a cloud has no `io_uring` or `io_setup` | Nothing, if its library falls back to plain calls |
| Timers count the time of a move and of a rollback | Give a watchdog more time than the period of snapshots |
| In a cloud `chmod u+s` fails with `EPERM`, where it dropped the bit | Set the bit at home |
| A node that cannot watch file calls starts no rank that has served files | Allow its agent seccomp and ptrace; `doctor` tells |
| Before Linux 5.19, a rank under a debugger is stopped at the first call that its keeper must make | Debug at home, with `--snapshots off` |
| The agent's unit starts as root, to read a key that ranks cannot. A detached job needs no operator's key on home's nodes | `chown root` each `agent.pem`, and delete `operator.pem` from the nodes |
| A lab's hosts have their own `/dev`, `/tmp` and `/var/tmp`, and cannot write `/usr` or `/etc` | Use `lab up --shared-files PATH` or `--shared-tmp` |

### Added

- A long move outlives lost nodes and notices, and keeps what has crossed. All ranks stand still for it. `report` counts the stalls of refused moves, and forecasts follow a link that has slowed.
- A snapshot outlives a third of a cloud. `registrar --snapshots-at-home` sends each one home instead.
- Standing offers: spares, late and replacement nodes, `supply`, and `grow a,b,c`. A node or relay that stays slow is named and left.
- `watch-spot` heeds an Azure freeze and an Amazon rebalance recommendation. `bench/attrition` measures a burst under each kind of loss.
- `suspend` keeps a job in a directory, and `resume` runs it on, also detached, on other nodes and under empty registrars. `slurm.sbatch` can do both around a time limit.
- One table of hosts gives every answer about who shares a machine. `--ranks-per-host` makes smaller hosts, and `causeway_node` gives the present node.
- Ranks that share memory move and roll back as one: MPI windows, anonymous memory, and POSIX and System V segments and semaphores. So do ranks that signal each other, as under ESMF's threading.
- Wrappers and children move and roll back with their rank: a shell that waits, `time`, `tee`, a helper on a pipe.
- Epoll, timer and signal descriptors and socket pairs move, so a Python rank with an event loop can. A move waits 2 s for a rank's command.
- Fortran programs that were built with Intel MPI run as they are. Cray's library names lead to Fortran bindings of our own, which no Cray has run. `doctor PROGRAM` names MPI symbols that nothing provides.
- `--elastic=N`, for a program with N barriers in each step.
- `run` warns within seconds if its ranks could not burst or be in a snapshot. `grow` says what tied ranks cost it.
- `agent --interface`, `run --interface` and `mpiexec -iface` choose a network. `mpiexec` takes more of MPICH's and Open MPI's flags, and refuses the rest by name.
- An RPM, and packages for glibc 2.28.
- `agent --user`. A detached job's consoles have a certificate for that job alone.

### Fixed

- The snapshots' period follows the losses, and a slow snapshot gets more time. Nodes that go together cost one rollback.
- A replay that reads a changed file on its node's own disk stops, and names `--feed`.
Each bug has a page in [`journal/bugs`](bugs).

- **Real machines.** No rank could move to, or restart on, a machine with its own `/dev/null`. Served files are right on kernels before 5.19. Closed files keep their numbers on disks with 64-bit inodes.
  Ranks with hundreds of libraries leave a cloud in seconds. The first move behind a wrapper that ends in `exec` is not refused. A console outlives its machine's limit on threads.
- **Hosts.** ESMF 8.6 no longer computes on part of its grid. Ranks with signals between them, mounts of their own or protection keys are refused before any harm. A moved rank resolves its own name.
- **Temporary files** no longer come apart, and no lock on one has two holders. What ranks leave in them reaches their first node.
  A job stops if a moved rank would miss a script's change to a file that it uses, or write past a link that stayed. A rollback checks listings of temporary directories, and does not bring back an input that a script has removed. A node that has left a job can no longer put files there.
- **Rollbacks** check every answer that the job has had from the file system, and destroy no bytes. Piped output is exact. Clocks and timers have gone on afterwards, as after a pause.
  A lost node's late writes and a paused console's late renames no longer reach the job's files. Checksums find another process's edit of the job's new bytes.
  A rollback passes over archived output.
- **Endings.** A rank whose work may have been cut short has not succeeded. A slow shutdown of a home node does not end the job. A new leader knows which nodes have finished. Another thread's call waits while its rank aborts.
- **Files in a cloud.** `getcwd` follows a renamed directory, a `read` after an append starts at the true end, and commands see a fresh file's lasting times.
- **Sites.** A rebooted Slurm node no longer ends the job, and `--export=NONE` works. Jobs run where temporary directories are `noexec`, and relays whose own name maps to loopback can be reached.
- A leaver's unknown sends are named once. `report` leaves the start-up out of a job's first speed.

### Slower

- Once a job has a snapshot, each write is also summed and logged. That has not been timed.
- In the reference cycle `grow` stalls [about half a second longer](timing-the-port.md#the-cycle-against-050).

## 0.5.0

### To upgrade

Follow [the manual's steps](../docs/how-to/upgrade.md). The protocol is version 5. A registrar reads its old log and from then on writes format 6, which 0.4.0 cannot
read. Its state directory has a link `owner`; delete that from a directory that you copy to another registrar. Cluster files, credentials and histories stay as they are.

| What changed | To go on |
|---|---|
| A loop of `MPI_Bsend` across a link takes a round trip each, and blocks in a cut | Use `MPI_Ibsend`, or `--sends buffered` |
| A program that asks for the world's size between a set-up barrier and its loop cannot shrink | Set `CAUSEWAY_ONE_BARRIER=1` if its loop has one world barrier, or use `causeway_pending` |
| Rank 0 cannot leave a job that has had standard input | Move it, or let the program open its input as a file |
| A send to a paused node does not time out | It waits until the node returns or is given up |
| A message that a leaver's open receive had matched comes back, which by default ends the job | Complete the receive before the barrier, or handle returned messages |
| `MPI_Start` of a partitioned request fails once the world has lost a rank | Make the request again |
| A partitioned transfer that spans a shrink fails if several live requests share its pair and tag | Give each request its own tag, or end each transfer within its step |
| Sums of ranks that all round in one direction other than to nearest have other last bits | For the old bits, call `fesetround(FE_TONEAREST)` before the reduction |
| After a short `MPI_File_read` the pointer is at the file's end, as with MPICH | Seek, to get the old position |
| `MPI_Cart_sub` with no dimension kept gives each rank a grid, as the standard says, and none `MPI_COMM_NULL` | Test the rank instead |
| A job that began only in clouds cannot spawn at home | Start it with a rank at home, or join or move one there |
| A resized member no longer sets the bounds of a whole struct | Resize the outer type, as MPICH needs |
| A wrapper script is killed 2 s after its rank ends without `MPI_Finalize` | Do longer clean-up after `run` |
| A rank's end waits for the commands that it has left in the background: 20 s, or 10 minutes if they hold its output | Kill a monitor before the rank exits |
| A bare name in a host file means a node at home | Write a cloud's node as `east/east-0`. `--hosts` is unchanged |
| A name that fits nodes of two domains is refused, even if one fits exactly | Write `DOMAIN/NODE` |
| `drain` exits with 3 for the node of a job's `run`, and with 4 for a detached console whose files a node mounts | Wait for the job's end, or `shrink` it home first |
| A stop in a domain whose relays do not answer is `NOT STOPPED`, with status 5 | Stop relays after nodes. Otherwise check the machines, and `undrain` them |
| Start and stop commands run in their own process group, and write to a pipe | They must not prompt, and what they leave in the background needs its own output |
| An agent exits under a hard limit on file size of less than 1,051 GiB | `ulimit -f unlimited` |
| A start or stop command is refused if it lies in a job's directories, or in one that an earlier job served to a cloud | Move it elsewhere, or after the job check that directory and remove the marks that the refusal names |
| Such a command's `*PATH` and `LD_*` variables lose their entries in a job's directories | Install what it calls elsewhere |
| `revoke` sets a domain's `generation` to the Unix time, and `credentials/.domain-ids.toml` records the ids that domains have had | Do not count on the number. Keep that file with `authority.key` |
| Hosts of one domain do not connect over a path that drops full-sized packets | Correct the MTU |
| `slurm.sbatch` has `--no-kill`, names its nodes' domain, starts the job after 5 s, and gives its state directories a random ending and removes them | Update your copy, and match `causeway-JOB-NODE.*` |
| A node whose agent is another user than `run` mounts the job's directories, at home too | Give it FUSE and user namespaces, or start the job as the agents' user |
| A move is refused if the target cannot install the library at the first node's `--library` | Give all agents one path |
| `access(W_OK)` outside the job's directories succeeds in a cloud if it would at home, and the write then fails the job by name | Add `--files DIR` for what `run` names |
| `mpiexec` with hosts and no `-n` starts a rank for each slot | Add `-n 1` |
| A `TMPDIR` or `--scratch` inside one of the job's directories is served from home and rolled back like the rest | For files on each node's own disk, name a directory outside them |
| A registrar that was started by hand made its `--state` with mode 755 | `chmod 700` it |
| A file that only a cloud's nodes have is not found; `run` names it | Name its directory with `--scratch` (the agent must be able to write there), or put an equal file at home |
| A file in `/etc` that does not describe the machine must equal home's | Make it equal, or link to it from the job's directory |
| A remote rank's link to a path that is neither served nor public has `.//././/./` at the start of its text at home | To make it yours, make it anew with `ln -sfn`; `touch -h` is not enough |
| A job is stopped if two nodes store to the same byte of a mapped file with nothing to order them, even the same value | Let one rank store it, or put a message or a file lock in between |
| A cloud rank finds home's `/run`, but for its node's daemons' directories. A socket directly in `/run` is out of reach | Name what `run` asks for with `--files`, or give `--scratch /run` |
| An exclusive `flock` from a cloud on a directory outside the job's fails, as one on a file there does | Name the directory with `--files` |
| A compressed file or zip archive with a private key is not served | Keep backups of credentials out of the job's directories |
| With start or stop commands in the cluster file, a burst notes the job's directories in `~/.causeway/served` and `credentials/.served`, and the commands' search paths leave those out | Keep what the commands use elsewhere |
| `run` refuses a directory or program behind a cloud's link that leads elsewhere | `touch -h LINK`, or give the real path |
| A link whose text has `..` after another link of the job's directories opens nothing | Link to the real path |
| A read-only `--files` directory on each home node's own disk is mounted from the console | Leave `--files` out, and home's nodes use their own |
| After a snapshot or move, a rank that runs a set-user-id or set-group-id program (`sudo`, some `sendmail`s) is stopped. | Run it before or after the job |
| A rank's file in `/run` or `/dev` (but `/dev/shm`) rules out a rollback past it | Put it in `$TMPDIR`, or name the directory with `--scratch` |
| A rank traces its own threads to stop them | Allow ptrace on every node (`kernel.yama.ptrace_scope` at most 1, as snapshots needed already), and detach `gdb` or `strace` before a move or snapshot |
| A rank that has read a file in `$TMPDIR` which is hard-linked from elsewhere cannot move or be in a snapshot | Copy the file there, or use a symbolic link |
| A node whose agent may not use seccomp takes no moved or restored rank | Allow `seccomp` and `ptrace` in its container's profile |
| A move is refused if the target's scratch disk cannot keep a temporary file's access list | Use a file system with access lists there |
| Once a move has parted two ranks of a node, one that overwrites or replaces a temporary file which the other has written stops the job | Give each rank names of its own, or put the file in the job's directory |
| With `--genv TMPDIR=A`, files in `run`'s own `$TMPDIR` do not follow a rank | Name that directory with `--scratch` |
| A rollback stops if a file that the job has read since the snapshot was then changed, as a polled steering file is | A new snapshot follows within seconds. To close that gap, run `snapshot JOB` after the edit |
| A job fails if its replay takes a newer file from a directory and passes over one that it had read | Name each input by its step |
| A job fails if its replay goes back to the numbers of output that you have archived | Run `snapshot JOB` after archiving |
| `.causeway-job-*` outlasts a success if a replay may have found an input sooner, and gave other results | Compare those with the kept ones, and delete it |
| A signal to a rank that a move has parted from the sender stops the job. It failed with `ESRCH` | Send a message instead |
| A rollback waits for an exclusive lock that a lost home node still holds, and a job ends if that node's shared lock would fail a rank's call | Resume the node that `run` names, or switch it off |
| A rollback cuts standard output back if it is a regular file of the job's own. Replayed lines then stand in their second version, and `tail -f` starts over | For the old behaviour, use `run ... \| cat >FILE` |
| `run --detach` waits for the end of any standard input but a terminal | Under `ssh` or in a script with an idle pipe, add `</dev/null` |
| `attach` exits with 1 if it cannot show the output | For the status alone, use `status JOB` |
| A job whose output cannot be written has status 1 and that cause in `status`, not 143 | Test for any status but 0 |

### Fixed

Each bug has a page in [`journal/bugs`](bugs).

- **Messages.** Every message for a leaver comes back, in order, or is named on standard error. `MPI_Bsend` never succeeds across a cut. `--send-timeout` counts only a known cut, and a buffer that was given back is not read again.
  Ranks leave only where a step begins, and their clean-up runs. A death hangs no collective call, window or spawn, and `MPI_Abort` always ends the job. `MPI_File_sync` waits for collective writes. Extents follow MPICH.
  A leaver's or finished worker's sends to a rank that dies are named, even if its whole node is lost. Partitioned messages keep their order through resizes. A buffered send can be cancelled in a cut. A job that spawns in each step can be joined and left.
  So can one whose spawned ranks spawn, or that waits for their exit. A spawn outlasts a spot notice, an agent's restart and a short cut. A joiner's spawn before its admission fails with that cause. A job lets go of a cloud whose spawned ranks have finished.
- **The library.** Reductions round in the direction that their ranks have set. A program's own operation does not deadlock with a thread that calls MPI under the same lock. Datatypes nest to any depth, and `MPIX_BFLOAT16` works.
  Ranks start under a limit of 250 descriptors. An MPI tool runs if Python starts it with a copy of `os.environ`.
- **Files in a cloud.** A call acts on what its path or descriptor names at home, through renames of directories too. What came before a message, a lock or a new name is seen after it, also through mappings and `sendfile`.
  Racing renames have one winner, and renames between the job's directories, appends and access lists work as at home. A lost node's locks and leases end with it. A deadlock of record locks with a rank at home gives `EDEADLK`. A node's own file never stands in for another of home's.
  Files show their groups, and `chgrp`, `chmod g+s`, `RENAME_EXCHANGE` and `flock` on a directory work. A link that a remote rank makes has its true time. A mount that is killed in a write-back ends.
  A write that is slow at home is not hidden from a node that reads the file meanwhile.
  A mapping grows with its file, and loses no atomic update in silence. Files show their owners, the system's files follow home's, and a file in `/run` does not look absent. A link keeps its text when its rank comes home.
- **Rollbacks.** A safe snapshot is synced, and holds the job's code and small open inputs. A paused node or console cannot act after a rollback. Only what the job did is undone, and `run` says at once what would rule a rollback out,
  and takes a new snapshot. Results that a replay prints in another order come once, or as a rule at least once if they hold a time. A connection, such as `sbatch`'s, or a write to an outsider's named pipe is not repeated.
  Standard output that is a file has the surviving course and nothing else, and abandoning a cloud splices no lines. `shrink --abandon` is refused if its rollback is sure to fail. A job outlives a node's shutdown if it handles `SIGTERM`,
  and a node's loss if it writes one temporary name on every node. Timers for a time of day stay on time. A replay does not read an input that has changed, or repeat records that were archived.
  It is not refused a lock by its own abandoned copy. On a local disk, another process's edit between two ranks' writes stops a rollback instead of being undone.
  On NFS a replay finds no names, sizes, modes or bytes that its node had cached before the rollback.
  A rank that cannot restart on its own node is tried on another. After `MPI_Finalize`, losing a node whose ranks have exited neither fails a job nor rolls it back.
- **Moves.** A stop cuts no write short, and changes no wait, signal or timer. State that cannot follow refuses the move by name. A moved rank's commands outlive it, get its signals and see the same inode numbers.
  A rank can move with a Python lock that it shares with nobody, and while it keeps renaming temporary files.
  Temporary files replace only the rank's own, and a use of one that stayed behind stops the job by name.
  Ranks that a move parts or brings together make, list and remove temporary directories as they would have. Pid locks hold, and jobs that start together get different pids. A rank that has closed its standard streams can move, and its own named pipes work afterwards.
- **Operations.** Starts, stops and drains that overlap do not undo each other, and a node that is not known to be stopped is `NOT STOPPED`. `drain` calls no node free that a job needs. Doubtful names are refused.
  Registrars believe no damaged, emptied or foreign log. Failing output ends no daemon. An agent that is killed during a snapshot can be started again. `status`, `report` and `attach` agree with `run`. Under `slurm.sbatch` a job outlives a lost node. `mpiexec` follows MPICH's `-env NAME=VALUE` and slots.
  A start or stop command ends with `causeway`. A drain covers a machine that boots with a DNS suffix, and a detached job's first console. A short outage of home's relays replaces no console. `attach` gives no false success.
  A new domain takes nothing over from a deleted one. A script with CRLF line ends is refused with that cause.
- **The network.** A link keeps its rate while the path's delay jumps. One dead TCP connection stalls messages for 12 s. A relay that loses some or all of its domain, or whose link loses over 15% of its packets,
  is routed around. So is a path inside a domain that drops large packets. A link on TCP needs no ICMP for an MTU down to 1280.
  Two clouds that reach different relays of home can talk through home.
  A lossy link stalls no message for long, on TCP too. An agent that restarts with no relay goes on from a copy of its jobs, which it keeps in its state directory.
- **Accounts and trust.** A job whose agents are another user than `run` outlives a lost node. A cloud's link opens nothing, and keys stay home also in archives and temporary directories. A revocation is never lost or undone.
  `run` and consoles load no code that a cloud wrote. Another user of a node cannot take a socket's or a store's name first. `doctor` names accounts and groups that differ at home.
- Causeway runs on glibc 2.41.

### Slower

- Heavy output takes a slightly larger share of a burst; see [the figures](timing-the-port.md#what-correctness-cost-since-040).
- Across a link, a loop of `MPI_Bsend` takes a round trip each. So does, in a cloud, opening an existing file to overwrite or append, and using a temporary name that a moved rank did not write.
- A cloud's first use of a compressed tar archive waits for home to unpack it, up to 1 GiB.
- To move or copy a rank that has a semaphore, its agent reads the mappings of the node's processes. A program that maps files reads its own when `mremap` makes a mapping longer.
- While a cloud node has a file mapped past its end, as a move may leave one that is open for writing, and no lease on it, a message from another node waits a round trip.
- In an elastic job, a message after a write to a served file waits a round trip. So does a `flock` that parted ranks take on a temporary file.
- A cloud rank's `mmap` of a file, and a watched rank's `lstat` of a link, wake its keeper. So do a cloud rank's `stat` calls, once it has given a temporary file a group. The console looks every 0.4 s at the system's files that clouds have used.
- A watched rank's lock waits for its keeper, and the first on a file for a record in the journal. On a local disk each write costs two more small ones.
- After a rollback each home node asks the file server about every older file and directory that was put back.
- At each snapshot the console reads the files that ranks have open for reading, within limits. A change to an input, or archiving numbered output, brings a new snapshot.
- `run` keeps 32 bytes for each line of output since the snapshot, up to 256 MB a stream.
- A snapshot is safe only once its holders' disks have it. A watched rank's writes at home take about half as long again.
- A rank that fails after a `SIGTERM` from outside the job is reported 20 s later, if the job is elastic or has a snapshot. A spawned rank of an elastic job stays up to 2 s longer in `MPI_Finalize`.
- While a rank that began on the same node is elsewhere, a new temporary name costs a round trip, `mkdir` two and `rmdir` up to three. They wait through a cut, unless a rank that has never moved makes a file exclusively under a name that no other has had.
- A rank that has left a `$TMPDIR` which home's nodes share asks home about each new name there, and waits through a cut. So does a `flock` on a temporary name that parted ranks share. The maker of a named pipe moves only with the neighbours that use it.
- A spawn into a cloud that has just been switched off fails up to 120 s later, or 6 minutes after a spot notice.
- A join that meets a spawn stops the job while the joiners set up. Home's copy of a snapshot may take 10% of the link while other processes keep changing the job's files.
- A fifth job that starts at the same moment waits for one of four, for at most 10 s. `revoke` and `add-domain` take up to a second longer.

## 0.4.0

### To upgrade

Let running jobs end, then replace the binary on every host and restart its daemon. The protocol is now version 4, and
hosts of different versions refuse each other. Cluster files, credentials and histories stay as they are. A registrar reads its
old log and from then on writes format 5, which 0.3.0 cannot read.

| What changed | To go on |
|---|---|
| A fixed-size job takes snapshots once it has a rank outside home. They need room under each agent's `--state`, and a hidden `.causeway-job-*` in the job's directories | Nothing, or `--snapshots off` |
| Such a job's ranks, and any rank that has moved, run under a seccomp filter. Set-user-id programs gain nothing, and home's ranks get `ENOSYS` from `io_uring_setup` and `io_setup` | Call such helpers from the job's script |
| Outside home a rank sees home's paths. One that is not served fails the job by name, where the node's own file was used or missed | Add `--files DIR` for what `run` names. `--scratch /` gives each node's own files, unchecked |
| Every cloud node mounts that view, even if it shares the job's directory | Give it FUSE and user namespaces; `causeway doctor` checks |
| Code that exists only on a cloud node is not seen | Install it at home, or name its directory with `--scratch` |
| A cloud rank's `close` does not wait for home. Its later messages, output and exit do | Call `fsync` to know that data is at home |
| `open` and `stat` in a cloud may be 1 s behind a change that no message, lock or new name announced | Order the two with a message, not a sleep |
| The MPI-IO hint `causeway_visibility` is ignored, since every access is ordered | Nothing |
| A moved rank keeps its host name | Call `MPI_Get_processor_name` for the present node, or set `CAUSEWAY_REAL_NODES=1` |
| A job that was started with `--hosts` or `--hostfile` keeps to those nodes at home | Name other nodes to `grow` or `move` |
| An offer that `grow` does not use is dropped, and a spawn with no `domain` key uses only the job's own nodes | Give the spawn a `domain` |
| `released_nodes` and `unused_nodes` name only nodes that no job holds | Nothing |
| The text of `causeway epochs` has a third column, `TIME` | Skip it, or use `--json` |
| `MPI_Abort` with 0 exits with 1 | End a good run with `MPI_Finalize`, or accept that status |
| Messages to a rank that died come back, even if their sends had completed | An elastic program that outlives deaths must accept `CAUSEWAY_ERR_UNKNOWN_EARLIER`; see Elastic programs |
| A rank that only gives data in a collective call across domains waits a round trip | Nothing, or `--sends buffered` |
| `/var/tmp` is a temporary directory, like `/tmp`. A moved rank that wants a temporary file that stayed behind stops the job | Name a folder of output or large inputs there with `--files` |
| A rank that holds a System V semaphore, queue or segment cannot move, since that did not follow it | Remove the object once it is no longer needed |
| A `grow` that makes the job slower goes back by itself | `grow --stay` keeps the placement |
| Threaded ranks of one size are bound to cores, also on a crowded node | `--bind-to none` |
| `examples/traffic.c` sends to all ranks, for 60 s | Drop `--peers` |
| Slurm's signals reach each rank once | Copy the new `packaging/slurm.sbatch` |

### Added

- A job survives the loss of nodes and of a whole cloud. Its ranks, files and streams go back to a snapshot:
  `run --snapshots`, `snapshot`, `shrink --abandon`. Images are kept in parity groups, or with `registrar --snapshot-replicas` as whole copies.
- `run --detach` and `attach`: a job outlives the login machine.
- `set` changes a running job's `--snapshots` and `--sends`.
- Cloud nodes: `drain`, `undrain`, `watch-spot`, `stop`, `report`, `grow --wait`, and start and stop commands and prices in the cluster file.
- Cloud ranks read the targets of the job's links, and home's preloaded, opened and spawned code.
- Threads and cores: ranks get cores of their own, and new ones after a move. `--cores-per-rank`, `--bind-to` and `OMP_PROC_BIND` work.
- `grow` counts threads, blocking sends, waits for files, other jobs, unequal nodes and compression. It plans for the most steps over `--for`, says what
  `--sends buffered` would gain, and afterwards tells the real speed beside its forecast.
- `O_TMPFILE`, named pipes, sockets and extended attributes work in a served directory.
- A node's name may stand wherever a domain's may. Host files may have `max_slots=`, `ifhn=`, `user=` and `port=`.
- `status` has a job's `cause`, `snapshots` and `console`, and says which jobs hold a node.
- The package installs an AppArmor profile on Ubuntu 24.04, and `doctor` checks more of the kernel.
- `examples/coupled` has a real model's habits, each with a switch, and `bench/burst --reference` uses them all. `bench/traffic` and `bench/attrition` are new.

### Faster

- A cloud node answers lookups, creates, closes and reads of its own writes itself, under leases.
- An input that is opened for each record keeps its lease, and its next record is fetched ahead.
- Moves of real models' memory send about a quarter fewer bytes.
- A run of `MPI_Isend` calls inside a domain shares datagrams, and busy hosts write in step.
- Libraries cross together before a move's stall. Collective MPI-IO and parallel netCDF-4 gather within a domain.
- Scattered small messages cross a domain by a grid of the job's nodes, and no longer collapse under overload. Long streams use every pair of relays, with no parity at low loss.
- A receiver that is behind reads ahead, matching takes constant time, and idle senders give their credit back.
- A small message's header is 5 to 12 bytes on `MPI_COMM_WORLD`, where it was 25.
- Long reductions in place take no copy. Many outstanding collectives, unexpected messages or ranks on a node cost about linear time.

### Slower

- Small collectives on a node take 15 to 28% longer, and 64 KB between two nodes 11 to 23%; see the figures.
- With snapshots, a `shrink` returns only when the job is protected again. That can take three times as long as the move. A `grow` stalls the reference cycle about 40% longer.

### Fixed

- A send could succeed across a cut during a move. So could a broadcast, scatter, reduction, gather or scan at any time.
- With `--send-timeout`, `MPI_Bsend` and freed sends were dropped, and a long move could time a healthy send out.
- Completed sends vanished when their receiver died, and a dead sender's message had `MPI_UNDEFINED` as its source.
- `causeway check` took any third domain for a path between two others. Only home is one.
- A link whose loss stepped up could stay at a few Mbit/s for good.
- A rank could be planned apart from a peer that had been quiet while `grow` watched.
- A receiver that once fell behind never caught up.
- The direct path's keys no longer pass through relays or stay in a rank's image, and its datagrams cannot be replayed.
- A rank that got a message could miss a write that came before it, and a checkpoint that was cut short could replace the last good one.
- Near a full disk, a cloud rank's `write` now fails as it would at home, so that the program can cope.
- Shared mappings on different nodes lost each other's bytes. Files changed their inode numbers in a move.
- Inputs behind links, and directories that were named through links, were missing in a cloud.
- A file that holds a cluster's private key is never served, whatever its name.
- A move sent the program `SIGURG`, which ended every PETSc job.
- A rebuilt program stranded its cloud ranks, and a replaced mapped file could change a rank's memory.
- Closed files in temporary and `--scratch` directories did not follow their rank.
- A moved rank could share its host name and pid with another rank, and lost its niceness and similar settings.
- With home on NFS, a tmpfs or an overlay, a cloud rank could read old bytes of a file that had been changed there.
- `run` held a descriptor for each rank that read a served file, and a large job ran out of them.
- A relay that was alive but slow held frames up for over a second.
- A move killed a command that the rank had left in the background, and could part ranks that share memory.
- An agent spun and grew without end when a job ended while its ranks started or moved.
- An agent that restarted without its state directory lost its ranks. A rank behind a wrapper outlived its killed keeper.
- Programs with large thread-local data, unused missing symbols or sanitizers did not start. A wrapper that reset the loader's variables got stock MPICH.
- One node that was short of memory blocked `shrink`, and limits of cgroup v1 were ignored.
- A job could stand still for as long as the registrars' disks were full.

## 0.3.0

### To upgrade

Let running jobs end, then replace the binary on every host and restart its daemon. The protocol is now version 3, and
hosts of different versions refuse each other. Cluster files and credentials stay as they are. A registrar reads its
old log and from then on writes format 3, which 0.2.0 cannot read.

A join or leave is now refused where one barrier may stand for several: in a macro, in an interpreter of any name, or where the
program asks for its size only at times. Elastic programs says when `CAUSEWAY_ONE_BARRIER=1` is safe.

Outside home, a rank can no longer write to its node's own disk, where output was lost at release. Name an output directory
with `--files DIR`, and a scratch directory other than `/tmp`, `/dev/shm` or `$TMPDIR` with `--scratch DIR`. Nodes that mount
a job's directories need Linux 5.12.

### Added

- Agents export how long each rank has waited, and what a stuck one waits for, as Prometheus metrics.

### Faster

- Bulk data fills more of a link between relays, and a repair of it no longer stalls the small messages beside it.
- A link keeps more of its rate through a host's stalls and under overload. A paused relay is noticed sooner.
- With UDP blocked, a stream's data no longer waits for another connection's repair.
- Small messages to many nodes share writes by way of a relay, and a node connects to a neighbour only once that pays.
- `--history` no longer holds a rank in another domain up for three round trips at each batch of records.
- Resizes of large jobs stall them less, and relays and agents peak at less memory while ranks move.
- Moves of large ranks no longer slow down half-way, and a rank's served files are opened while its pages arrive.
- Reading a served file uses all relays evenly.
- On one node: small halos, allreduces, barriers, all-to-alls and allgathers, and messages of 1 to 6 KiB.
- Inside a domain: messages above 16 KiB take fewer datagrams and a faster cipher, and allreduces of 32 to 128 KiB fewer messages.

### Fixed

- With home's directory on NFS, a cloud rank's write could undo a home rank's write to the same page, and its reads could be stale.
- On NFS, `MPI_File_open` could find a deleted file of the same name. On a cloud node, one rank's `open` could give another a stale size.
- A persistent collective on an elastic world went on without the ranks that had joined. Starting it is now an error.
- `add-domain` could give a new domain a deleted one's id and generation, which made that one's revoked credentials valid again.
  If you have added a domain after deleting the last one, revoke the new one until its generation passes the old one's.
- On relays that waited for a processor, a link took the waits for a queue and could fall to 3 Mbit/s, and agents' credit shrank with it.
- CPU-time clocks (`clock`, `cpu_time`, `getrusage`, `times`) started again at zero after a move.
- A thread that was computing with under 12 KiB of stack left crashed its rank at a move.
- A joiner could be admitted at the wrong barrier of a macro or of an unlisted interpreter, and a rank could leave in mid-step.
- A long job's spawns, deaths and refused requests filled the registrars, which then refused every start and resize.
- A served file's `flock` outlived `close` if the rank had a child or had moved with it, and could go early if an orphan held the file.
- A sender that found a ring in shared memory full twice within nanoseconds could miss its wake-up, and wait for its next timer.
- A resize into a cloud that had only just been added could be refused, since another cloud had not yet dialled it.
- A cold link's overshoot could pass for its rate, so `--deadline` was not refused at once on a slow link.
- `MPI_Waitall` and its kin returned a code of the class `MPI_ERR_IN_STATUS`, and not that code itself, so a program that compared with it missed the error.

## 0.2.0

### To upgrade

Let running jobs end, then replace the binary on every host and restart its daemon. The protocol is now version 2, and
hosts of different versions refuse each other. Cluster files and credentials stay as they are. A registrar reads its
old log and from then on writes format 2, which 0.1.0 cannot read.

These could give a wrong answer, and are now refused:

| What | To go on |
|---|---|
| A move to a node that forbids user namespaces | Allow them. Moving ranks says when `CAUSEWAY_NEW_IDS=allow` is safe |
| A move between Intel and AMD processors | Start the job with a baseline that names both, as in `--cpu-baseline x86-64-v3,intel,amd` |
| A join to a loop whose first pass the compiler peeled off | Build the program with `-g` |
| A join to a program in an interpreted language other than Python | Set `CAUSEWAY_ONE_BARRIER=1` if it has only one; see Elastic programs |

Programs that nodes have fetched now live in one store, which keeps the newest 16 GiB. `programs` in an agent's state
directory may be deleted.

### Added

- `MPI_Cancel` takes back a send that waits for its receive.
- Served files have `fcntl` locks, `fallocate` and `O_SYNC`. `run` says when ranks wait for them.
- Ranks move with HDF5 and netCDF-4 files open, and with shared `flock` locks.

### Faster

- Messages and collectives on one node, and large messages inside a domain. See Performance.
- Non-blocking and persistent collectives follow a move within 32 calls.
- Moves of hundreds of ranks, and moves over TCP.
- Moves: pages that have not changed since a rank's last move cross before the stall.

### Fixed

- A joiner could be admitted at the wrong barrier in Python, behind a wrapper library, or at a set-up barrier.
- An agent could freeze for good while it received a rank whose program lay in a served directory.
- Load, such as many first connections at once, could make live nodes look dead, and end the job.
- A TCP link between relays stalled after a jump in delay.
- `run --history` brought ranks in another domain almost to a stop, and `check` could blame a killed sender's last message.
- MPI-IO on NFS went through the client's cache, which can lose a neighbour's writes.
- Threads that accept at one port, `MPI_Comm_detach_buffer`, and connecting to a closed port could hang.
- Errors on `MPI_COMM_WORLD` followed the handler of `MPI_COMM_SELF`, and `MPI_Abort` in a signal handler did not end the job.
- With hundreds of nodes in a domain, light traffic or fetching a program could fill a relay's port, and its links seemed cut.
- A large message could stall for good after its sender moved into the receiver's domain.
- A leaver's send that had timed out was not reported.
- A lone registrar dropped all that followed a damaged record. It now refuses to start.
- A rank could read stale data after its own collective write, and a file whose write had failed could be renamed into place.
- `grow` packed ranks from fast nodes too tightly.
- A long job could fill the registrars' log and block resizes. `causeway epochs` now keeps the newest 4 MiB of epochs.
- A second MPI process in a rank, such as a helper that imports mpi4py, could take the rank over.
- A host file with bare CR line ends lost the nodes after a comment.
- Commands that a rank started in the background stayed as zombies until the rank ended.

## 0.1.0

The first release.
