# A shared mapping in a cloud never shows changes if posix_fadvise came before mmap

- Status: fixed
- Test: `tests/bugs/files/served/shared-mapping-never-refreshed-after-fadvise`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (POSIX_FADV_WILLNEED on a read-only descriptor, then mmap with MAP_SHARED)
- Promise: F1, F3
- Shows: expected each new version after a barrier. The mapping shows version 1 for good, through barriers and seconds. Status 0.
- Repeats: 3 of 3 runs; the control (no advice) 0 of 3
- The tester's cause: crates/state/files/src/remote/mappings.rs:92 (read). The advice makes the kernel read pages while no mapping exists. The handle is then marked has_private_mapping for life, and the later shared mapping is never counted. readahead(), sendfile or an earlier private mapping through the same descriptor should do the same.
- The tester's idea for a fix: do not keep the verdict for the handle; keep it only for a private mapping that was really seen, and look again when pages are read anew.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: The look into `/proc` is deleted. All pages are refreshed but those of a file that was opened by `exec`, or is ELF and only read.
- Cost: Private mappings of data, and `sendfile`, now pay as shared mappings do.
