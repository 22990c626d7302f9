# Links that no move can spoil must stop no job

- Status: fixed
- Test: `tests/bugs/files/temporary/links-that-no-move-can-spoil-stop-no-job`
- Rank: 2 (model-labelled)
- Group: staged-links
- Found by: a fixer (a model), as a guard for [a fix](a-moved-rank-goes-on-following-a-staged-link-to-its-old-target.md)
- Promise: An ordinary day needs no option.
- Shows: Nothing, before or after that fix. It tries unchanged links, links that the rank no longer follows, a link that is made again with the same text, and the ranks' own links.
