# A rank's wrappers and children

## The problem

`time ./model`, `| tee` and a script without `exec` kept a job at home and took its snapshots away. So did any lasting child. A process copies itself by its library's thread, which a shell lacks,
and the restorer made one process.

## The design

The library is preloaded into all of these *relatives*, so the code to copy one is there already. It needs a thread, and somebody to deal with what they share.

| To get control of a relative | Verdict |
|---|---|
| A thread from the start | A subshell loses it, and `unshare` fails in a process with two |
| A signal's handler | A sleep or a long write would end early, and the signal kills a process that has just called `exec` |
| Read it from outside, as CRIU does | A second way to save every kind of state |
| **The rank's tracer has it call `clone`** | The new thread runs the rank's own code, and the tracer mends the interrupted call as it does for the rank |

| For shared descriptors | Verdict |
|---|---|
| Each process lists its pipes, and the agent picks carriers, as for [segments](group-images.md) | That was the plan. It needs `kcmp` for shared offsets, and a rule for each kind of descriptor |
| **The rank borrows them all** | It then has both ends of each pipe, and duplicates of each shared file, which it could save already. After the move it hands them back |

The relatives' images follow the rank's in its stream, and the restorer forks the tree first. So agents, holders, parity and kept jobs see one image as before.
A child that has ended and not been waited for is made again, and ends with its status. Without that, a stop would be repeated whenever a wrapper's command ended during it.

A relative runs on only at the rank's word. If its channel closes, it exits: the old shell would otherwise run its next line as the old rank is killed.

**Watching.** A `tee` writes files that a rollback must undo, and began before the rank's filter. The same thread installs one, and the keeper now listens to several.

**Processor time.** `time` reads what `wait` gives, which starts at zero on a new kernel. Each parent keeps what each child's subtree had spent, and the library's `wait` adds it.

**Short commands** are still waited for, since their programs are not on the target yet. New ones are held meanwhile. Before, the stop polled for a moment with no child.

## What the seeded test found

Its ranks start behind five kinds of wrapper, and have helpers in six shapes. Each helper's answer is longer than a pipe, so stops find them in the middle of a write.

- Helpers inherit every descriptor that is not closed on `exec`. The first rule, no sockets in a relative, was too strict. And a grandchild with the rank's memfd counted as an outsider.
- A forked helper kept the library's sockets and rings. A handler of `fork` now drops them, under the library's lock.
- A forked helper also kept `/proc/self/task`, which the library's thread had open at that moment. The survey was blamed first and then the binding to cores, and the failure stayed. It was the periodic look at the team. All three now wait for forks.
- Without root, an ended child's status was 0 after its second copy. It was read from `/proc`, which shows zero to a reader that may not trace the process, and the remade child still had the restorer's capabilities. Its parent now asks `waitid`.
- Several other tests had used a child or a wrapper to keep moves or snapshots away, and needed another obstacle.

## What is left

| | Why |
|---|---|
| A static relative, or one without `LD_PRELOAD` | It lacks the code. Refused |
| Shared memory, an epoll or namespaces of a relative's own; job control's process groups | Not built. Refused |
| A command whose parent has ended | It is outside the tree. A move waits for it or is refused |
| Yama's `ptrace_scope` of 1 | Each process names its keeper as the ancestor of its tracers. The test kernel has no Yama, so that is untried |
