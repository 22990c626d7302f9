# A stop script finds a cloud's command through the operator's `PATH`

- Status: fixed
- Test: `tests/bugs/security/clouds/stop-command-searches-a-served-directory`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile cloud rank, and an operator with the project's bin/ in `PATH`)
- Shows: the script lies out of reach and calls `uname`. A cloud rank has put one into the served bin/, and it runs on the login host.
- Cause: the command got the operator's whole environment.
- Found by: a fixer (a model), while reading for [the same mistake](stop-command-runs-from-a-served-directory.md)

## Fix

Entries that lead into a running job's directories, or below a mark, are left out of each variable that ends in `PATH` or begins with `LD_`, and the command says so.
The home directory's dot files stay, since no cloud gets them: `~/.local/bin` often holds a cloud's own tool.
