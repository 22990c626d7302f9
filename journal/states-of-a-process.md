# The states of a process

A copy had what some list named, and silently lacked the rest. Testers, which were models, found thirteen such states. Three of them let `suspend` end a job that could then never resume.

The rule now: whatever the kernel shows of a process is carried, is as its launcher gave it, belongs to its node, or refuses by name before any harm.
A refusal costs the whole job its snapshots, so what a library may do unasked is carried.

## Where the rule is checked

| Option | Outcome |
|---|---|
| Refuse at run time on an unknown field of `/proc` | Not built. Each new kernel adds counters, and would refuse every model |
| Compare both copies, or try a restore in `suspend` | Not built. Neither protects a periodic snapshot |
| Classify in a test | Chosen. `crates/state/mover/tests/processes/states.rs` lists each field of `status`, each entry of `/proc/PID` and each of the `VmFlags`. An unknown one fails the test, so a developer meets a new kernel's first |

The same test enters 17 states that must hold after two moves, with and without root, and 9 that must refuse.

## What the kernel does not show

| State | How it is found | Instead of |
|---|---|---|
| `mseal` | `mremap` to the same size fails | A second reading of `smaps`, which walks every page table |
| Guard pages | `PAGEMAP_SCAN`, or else the pagemap. Linux 6.13 has guards and shows them in neither | Noting `madvise`, which glibc calls internally |
| `mlockall(MCL_FUTURE)` | A new page refuses `MADV_DONTNEED` | `VmLck`, which does not tell of `MCL_ONFAULT` |
| A pipe's packets | One byte is copied by `tee`, and a read stops after it | The flag, which may have gone with the writer |
| Landlock | The library's `syscall` notes it. For a wrapper's, a child finds that it cannot enter 16 more | Reading the keeper's `/proc`, which other security modules forbid too |
| Places from `telldir` | The stand-in sets the descriptor's signal to one that no program can use | A table, which would have to follow `closedir`, `dup` and `fork` |

## Costs and gaps

- A rank under `sg` or `setpriv` has no snapshots unless its agents have the same ids. Before, it had snapshots that changed its group.
- Another process's open-file-description lock on a file that a rank maps refuses too, while it lasts.
- A refusal for a descriptor comes 0.16 s later.
- `MCL_FUTURE` is left out on a target that allows less locked memory, where it would fail the program's allocations.
- A thread that enters Landlock by its own assembly, after the library's thread has started, is not seen. The first test assumed that the count would find it, but a sandbox is each thread's.
- A new copy maps an opening of its own. So a shared `flock` that moved with its descriptor ends when that is closed, though a mapping would have kept it.
