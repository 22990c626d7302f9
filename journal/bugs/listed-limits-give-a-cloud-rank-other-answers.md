# Calls that the manual listed as limits give a cloud's rank other answers

- Status: fixed
- Test: `tests/bugs/files/served/listed-limits-give-a-cloud-rank-other-answers`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: unusual calls
- Promise: what a rank could see at home stays true after a move
- Shows: `getcwd` gave old paths, special mode bits were dropped, a `read` after an append gave old bytes, and a command saw a file's times shift. Status 0.
- Found by: a fixer (a model), who went through [the limits](../limits-of-served-files.md). That page has each fix.
