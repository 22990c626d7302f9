# A requeue takes a model's output file for its rotated log, and loses the log

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-requeue-takes-a-models-output-file-for-its-rotated-log`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: A job that is resumed prints again what a `>` has emptied.
- Shows: A script runs a model with `>out`, and the model writes `output.dat`. After a suspension and a requeue, `out` has only the last allocation's lines. Slurm says COMPLETED.
- Cause: `SeenFile::is_rotated` takes any newer and larger file whose name begins with the log's for its copy, so `continue_output` does not print what was stored (read).
- Repeats: 2 of 2 at 58217172; the control is right. It shows before 03b65635 too.
- Fix: the record has the log's last 256 bytes, and a copy must have them at the same offset. A compressed copy must have the log's name, with no word added.
- Not chosen: always printing the stored copy. A script that rotates its log would get each line twice.
