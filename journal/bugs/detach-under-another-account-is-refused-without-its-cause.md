# `run --detach` is refused where home's agents have another account, and nothing says why

- Status: fixed
- Test: `tests/bugs/security/users/detach-under-another-account-is-refused-without-its-cause`
- Rank: 3 (model-labelled)
- Kind: a misleading refusal
- Takes: plain use, on a site as the old manual's `deployment.md` sets it up
- Promise: `doctor` says what to fix
- Shows: "cannot use the credentials in ...: Permission denied", with the advice that home's nodes must see them. `doctor` does not mention `--detach`.
- Cause: the console runs as the agent's user, and reads the operator's key and the job's stored input, which are both private to the operator.
- Fix: the refusal, `doctor` and the old manual's `detached.md` say that home's agents must run as the operator.
- Weighed: making it work. That would hand the operator's key to the account that the old manual's `security.md` keeps it from, and the job's files would be that account's. The manual never promised it.
- Cost: none
- Found by: the operator tester (a model), as a lead

## A second opinion

A reviewer (a model) who had not written the change agrees that the refusal is no bug, from reading alone. The brief asks for no detached jobs. The released manual already required that the agent's user can read the operator's credentials,
and that release's stored input had mode 600 too, so nothing that worked is refused. The refusal comes before any rank starts, and plain `run` works there. Only the missing cause was a bug.
