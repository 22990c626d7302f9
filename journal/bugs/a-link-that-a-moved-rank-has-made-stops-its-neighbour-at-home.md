# A link that a moved rank has made stops its neighbour at home

- Status: open
- Test: `tests/bugs/files/temporary/a-link-that-a-moved-rank-has-made-stops-its-neighbour-at-home`
- Rank: 2 (model-labelled)
- Group: staged-links
- Found by: a tester (a model)
- Promise: An ordinary day needs no option.
- Shows: Rank 0 links the job's inputs into `$TMPDIR` and moves to a cloud. Rank 1 stays at home and first reads through the link, which nobody changes. The job stops with status 75.
- Cause: `Guard::check_link` claims a look at the link, which the table refuses because a rank on another node has written that name (read).
- Repeats: 3 of 3 at 1766b86d; the control is right. It is a regression: the code before [the check of links](a-moved-rank-goes-on-following-a-staged-link-to-its-old-target.md) is right 2 of 2.

That fix chose this, and the manual has the rule. A file in the link's place stopped the job before too, and so did the link if rank 1 was the one that moved.
In one run a rank at home that made a staged link again with the same text stopped its moved neighbour too, and that job was not kept. The older code was right there.
