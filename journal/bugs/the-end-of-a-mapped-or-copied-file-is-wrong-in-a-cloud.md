# The end of a mapped or copied file is wrong in a cloud

- Status: fixed
- Test: `tests/bugs/files/served/the-end-of-a-mapped-or-copied-file-is-wrong-in-a-cloud`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (an open file that is mapped past its end, or that was longer when it was last copied)
- Promise: a job's files are those of a run at home
- Shows: `sendfile` and `copy_file_range` copied 303,104 bytes of 300,000. `SEEK_END` and `FIONREAD` gave 4,194,304. The job exited with 0.
- Regression: of 815be1b8, [which let mappings grow](mapped-file-that-another-node-has-grown-kills-the-rank.md). The build before is right.
- Found by: a review tester (a model). Its script was lost, and a fixer (a model) wrote this one.

## The fix

- Cause: Each refresh gave the kernel a false size that covered every mapping, and counted on a short read or a `stat` to correct it. The kernel drops such a correction if a refresh ends meanwhile. A copy was taken for a mapping, since both read pages.
- Fix: The false size has gone. The keeper reports every `mmap`, and a refresh gives the kernel the true size if its own may hide a part of a mapping. Home is asked only while a mapping has whole pages past the end.
- Cost: While a node has such a mapping, and until the file is closed there, a message from another node waits a round trip, and in a cut the node's messages wait. A lease spares the round trip, and the node asks for one. Each `mmap` of a served file makes a call on the mount.
- Not kept: The false size, with the keeper making seeks and copies. It would have to make every call that reads the kernel's size, blocking ones too. Undoing the commit, which would kill ranks again.
- Other test: `a_mapping_follows_a_file_that_others_cut_and_fill_again`.
