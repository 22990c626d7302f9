# Ranks that miss and find one name at once rule out a rollback

- Status: fixed
- Test: `one_writer_may_miss_a_name_while_another_finds_it`, in crates/state/undo/src/inputs/notes.rs
- Rank: 2 (model-labelled)
- Found by: a full run of the tests, in which `writers_that_contend_for_names_are_not_taken_for_strangers` failed once
- Shows: "its look at latest could not be noted: No such file or directory".
- Cause: one writer found the record of a missed name there already, and read it back. Another had removed it meanwhile. The new test shows that race; that it was the one in the full run is by reading.
- Fix: that record has no contents, and is no longer read back.
