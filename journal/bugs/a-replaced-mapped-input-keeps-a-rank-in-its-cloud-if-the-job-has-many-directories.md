# A replaced input that is mapped keeps a rank in its cloud, if the job has many directories

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-replaced-mapped-input-keeps-a-rank-in-its-cloud-if-the-job-has-many-directories`
- Rank: 2 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Promise: A rank that maps a replaced input can be moved and saved.
- Shows: With 365 directories and a round trip of 60 ms, four shrinks in a row were refused, and the job got no snapshots.
- Cause: A regression of [the search for a mapped file's other name](a-shared-mapping-stops-showing-a-file-that-is-linked-into-another-directory.md). It refused every copy until it had listed each directory over the wide area.

## The fix

The search ends after 2 s, and the file then counts as nameless. The directory of the old name is always searched, as it was before.

That gave up [a rarer case](a-shared-mapping-is-frozen-if-its-files-new-name-lies-behind-many-directories.md), which the refusal had covered.
