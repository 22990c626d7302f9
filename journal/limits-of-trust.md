# The limits of trust

Seven weaknesses had been written down as limits, and never attempted. Three are closed, one is narrower, and three stay.

## Closed

| Weakness | Fix | Cost, and what is left |
|---|---|---|
| A node that had left a job could ask for ever which temporary names exist | [The console vouches](one-table-of-claims.md) for questions too | A round trip to the console every 10 s, once the first node has left the job. Such questions wait while a console is replaced |
| Two jobs could draw one certificate number | `run` avoids the numbers that the registrars know, and they refuse a second job with one | A stolen certificate of a job that they have forgotten still fits one later job in a million |
| Sixteen addresses could hold all 2,048 handshake places | The oldest stranger gives way, and an address that has shown credentials never does | A host at a new address loses its place if 2,048 connections come during its handshake |

The tests are in `vouching.rs`, the registrar's `cluster.rs` and `lobby.rs`. None of the three was shown on a whole cluster first.

## Keys in other encodings

Base64 is [now found](bugs/keys-in-base64-are-served.md). No search can find every encoding: a key under a cipher that the cloud knows looks like a model's compressed data.
So each one needs a mark of its own. DER's would work: of 1,263 programs and libraries only `causeway` held its nine bytes, and past the searched part. It was left out, since nothing of Causeway's reads or writes such a file.
Without the limits on size, a cloud could have home unpack for ever.

## A cloud's link that has been copied

| Tried | Result |
|---|---|
| An extended attribute on the link | `EPERM`: Linux allows no user's attribute on a link |
| `cp -r` of a marked link and of a user's, both `../input` | The copies have the same text, size, mode and owner, and new times |

So only the text can tell them apart. A list of the texts that clouds have written would refuse the user's own `../input`, and a mark in every text changes what a program at home reads.
The text is therefore [marked](links-and-keys.md) only where it leads to something private. No complete fix keeps both.

## A cloud's code at home

A rank that comes home is memory that the cloud hands over, with its stack. Only doing the cloud's work again could show that it is honest, and that is what a burst is to save.
A sandbox at home would have to leave the rank all that it had before it left, which is its account. So no fix is possible, and the manual says to give ranks an account of their own.

## Ranks can end their agent

They have its account. Landlock's scope for signals was tried, in a small program on a kernel with ABI 11. It does refuse a signal to the parent. It was not taken:

- It fails without `no_new_privs`, so no rank could run a set-user-id program.
- It bars every process outside the scope, where ranks may now signal each other and their user's scripts.
- Its rules for files can only allow, so closing the state directory would take a list of everything beside it.

A second account needs an agent that [stays root](clouds-code-at-home.md).
