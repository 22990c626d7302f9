# Hosts that differ as machines do

## The problem

On 143 separate machines `grow` was refused for every rank but one: "it reads /dev/null, which is missing or different on the
target". Every test had passed. At the stop, a rank listed its open devices among the files that the target must have. The target
took a file for the same if its boot id, device and inode agreed, and for a copy if its size and time did. Each machine makes its own `/dev/null`
at boot, and the lab's hosts shared one. The fix is one condition. The larger fault was a lab in which such a comparison could not fail.

## What else compares between machines

Every use of a device number or a boot id was read. No other was wrong, but three lists of local file systems had drifted apart
(6, 7 and 8 entries), and four places paired a boot id with a device in their own way. `Disk::of` now does that for the mover,
for temporary directories and for the undo journal.

## `/dev`, and the temporary directories

Each is a tmpfs. It needs no cleaning, and its inode numbers start from 1 on every host, as those of cloned disks agree.
Without root no device can be made, so the machine's are bound into the host's own `/dev`, and that lab would still not show the bug above.

A lab or a job in `/tmp` must go on working.

| Option | Outcome |
|---|---|
| Share a folder with all hosts when `lab exec` is first run in it | Not built. It needs a request to every host, and a rule for a folder that was removed and made again |
| **The login host keeps the machine's `/tmp`; all hosts see the folders of the lab, the binary and `up`** | Chosen. A job elsewhere in `/tmp` is served to the nodes, as it would be on a real cluster |

## System files

| Option | Outcome |
|---|---|
| Copy `/usr` for each host | Gigabytes a host |
| An overlay with `xino`, whose inode numbers differ in their high bits | Not built. The code compares the low 32 bits in places, so it would prove little |
| **A read-only overlay, with copies of the libraries that every program loads** | Chosen. Every file has another device, and the C library and loader another inode, for 3 MB a host |

The mover excuses a mapped file on an overlay from its check for replacement. So the lab no longer tries that check on `/usr`, though it does on the job's libraries.

## The boot id

Binding a file over `/proc/sys/kernel/random/boot_id` had been tried before: moves were refused, and 8 of 14 scripts failed. There were three things to mend.

1. The kernel lets a user namespace mount a new `/proc` only while it finds one with no part covered. Each host now keeps a second, whole one.
2. A moved rank's new `/proc` showed the machine's boot id, and its agent's the host's. The restorer now carries such a mount over.
3. Home's shared directory is on ext4, and a local file system under two boot ids is, rightly, two cloned disks.

For the third:

| Option | Outcome |
|---|---|
| Serve the shared disk through FUSE or NFS | Not built. Every test would run through another file system, and NFS needs root |
| One boot id for all of home | Not built. Home would never need a marker to recognise the job's directory, as it does on NFS |
| Take the console's boot id once a marker has been found | Not built. It is true, but it undoes the lab's difference, and needs the answer passed to every rank |
| **The host lists the machine's disks, and `Disk::of` treats those as a file server's** | Chosen. It is one `access` call in the product for the lab's sake. In return, home takes the paths that it takes on NFS |

The list changes only whose disk it is. Caching and the undo journal's trust still follow the type, so NFS's stale answers are not modelled.

## What the stricter lab showed

Of 484 scripts of fixed bugs, on four overloaded cores, 479 passed at once.

| Failure | Cause |
|---|---|
| A rollback across a link to a second shared disk | The undo journal had its own pairing of type and boot id |
| A snapshot of a program that opens an MPI file at each step | `MPI_File_open` read the table of mounts twice, and a stop gives up after 20 tries that each find a file of `/proc` open. The table was now longer. It is read once an epoch |
| A power cut on loop devices | Hosts had none. They do now |
| Two more | One needs five cores. One passed its time limit under a load of 100, and was right when run again |

Among the Rust tests, four had passed files to a node through the machine's `/tmp`, or linked across two folders there. One asked for a snapshot before its far rank
had started, which takes longer now that every cloud node mounts a view of home. With the fix for `/dev/null` taken out, an ordinary burst test fails in 4 s.

## A second kernel

One kernel still hides the vDSO, the processor and every system call that is newer than a site's. So one test has a node in an emulator.

| Option | Outcome |
|---|---|
| A disk made by `debootstrap`, as `tests/site/boot` has | Minutes to build, and that script has never passed. It stays, since only it has systemd, cloud-init and NFS |
| An initial file system with copies of what a test needs | An earlier prototype did this, with a list of libraries to keep right. `pivot_root` does not work from there either |
| **The host's files over 9p, read-only, and BusyBox to mount them** | Chosen. Any program of the machine runs there, and only the kernel is fetched |

The whole cluster could run inside one guest, but then no rank would cross between two kernels. So the guest takes a lab host's
cable, name and address, and everything else stays outside, at full speed.

It boots in 9 s without `/dev/kvm`. The test took 59 s on two cores, and 80 s on four that other work was using. Beside ten more labs on those four, its first move missed
the 31 s deadline. It found no fault in the product: the one refusal, of an agent with another `--library`, was right.

The test still fails on a machine that runs four times slower than usual. The running job alone then fills the guest's two processors. The first snapshot missed its 15 s,
the first move its deadline, and twice the snapshot after the third move was refused, since "a node does not answer, or a rank has not called MPI_Init or has exited".
In another run that snapshot took 56 s and the rollback 58 s, and both succeeded. So this looks like slowness, though the cause of the two refusals was not proved.
Waiting for the first snapshot before the first move would not help: after a miss, the job had none until it was 114 s old. The test needs cores of its own.
