# A lease that begins during a slow write hides that write

- Status: fixed
- Test: `tests/bugs/files/served/a-lease-that-begins-during-a-slow-write-hides-it`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use, on a disk at home that takes some tenths of a second over one write (the script delays it with `strace`)
- Shows: one cloud node overwrites a value while another reads the file. After a barrier the reader still gets the old value.
- Repeats: 3 of 3 runs; the control is right.
- Found by: a fixer (a model). `in_place` of `order.c` once read a wrong value on NFS 4.2 in an emulated machine, and reading the code gave this cause. That failure itself was not traced, so it is only likely to be this one.

## The cause

Home looks for leases in a call's way, and then runs the call. A lease that was first asked for in between was granted after 100 ms, on the guess that the call had run by then. A write can take far longer,
as when the undo journal first saves and syncs the old bytes. The new holder then learnt the old contents, and nothing recalled its lease. It kept them until its next look, up to a second after the write.

## The fix

Each call holds a `Pass` from before its look until it has run. A candidate is granted only when all passes from before it have gone. A call that waits for a recall holds none, so a cut does not stop other leases.

| Option | Verdict |
|---|---|
| A longer time | Still a guess |
| Wait only for calls on the same file | With no lease in the table, home does not work out which files a call touches. That would cost each call a look at the disk |
| Look again after the call, and recall | The reply would have to wait for the recall, and after a rename the names lead to other files |

## The cost

One more short lock for each call. While any older call is slow, such as an `fsync`, no new lease is granted, so its seeker pays round trips for that long. Nothing waits for a lease.
