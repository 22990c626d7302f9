# While an old interval is discarded, a home rank sees the journal's link in `st_nlink`

- Status: fixed
- Test: `tests/bugs/recovery/undo/journal-link-shows-in-a-home-ranks-link-count`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use
- Promise: R1; the old manual's `undo.md`: the journal's links "are left out of `st_nlink`". X43 excepts only other processes and kernels before 5.19.
- Shows: home ranks rename a file of their own now and then, and keep asking for its link count, under frequent snapshots and no fault. Expected: always 1. Got: another count, about once in 30 s of asking. It is small and rare, but `gzip` skips such a file and link-based locks misjudge it.
- Repeats: 3 of 3 runs; the control (one snapshot) is right in 1 of 1. A seeded run of random file calls read a count that was one too high, and its result changed.
- The tester's cause: crates/library/watch/src/kept.rs:63 (read). `count` lists the store and then looks into each interval by name. If `discard` (state/undo/src/store.rs) renames the interval to `trash` in between, it finds no kept link, `own_links` gives None without another try, and the plain `stat` counts the link in the trash.
- The tester's idea for a fix: repeat the count on None too while the file has several links, or remove an interval's kept links before it is renamed.
- Found by: the rollback tester (a model)

## The fix

The cause was as read, and had a twin: a merge can move the link to an interval that the count has passed already. An interval's links are now removed before it is renamed, and a count that finds none is repeated like any other. It costs a second listing of the store for a `stat` of a file with several links. The script catches a race in 30 s of asking, so one pass proves little.

That first fix still gave one wrong count in 12.7 million, at a load of 100. By reading: ext4 raises a file's count before its new name can be found, and a lookup of a name that is cached as absent does not
wait for the directory's lock. If the console loses its core there, any number of counts agree and are wrong. A count now reads each interval's directory first, which does wait, and two counts must agree
in which intervals hold the link and not only in their result. The failure was too rare to show that this was its cause.
