# The tests on a starved machine

CI failed on `6dd7cb05`, which had passed on the same machine an hour before. The Rust tests took 2,506 s in place of 637, and 8 of 1,286 failed.
The machine is virtual, and its host was giving its 32 processors about 10 cores: `/proc/stat` counted the rest as stolen.

## What the eight failures were

Only two failures' output survived. Fixers (models) reproduced the others under a quota of processor time.

| Test | Cause |
|---|---|
| Two of `kinds::` | [A regression](bugs/a-few-scratch-files-on-a-long-link-make-a-move-miss-its-deadline.md), which had made them take 110 s on a good day. Nobody had compared their times |
| Valgrind | [Two bugs](bugs/a-rank-under-valgrind-crashes.md) that show once a job is a few seconds old. The test's job had always ended sooner |
| A job that cannot be protected, Python's call sites, and the independent check's half-finished move | The tests raced, or timed a shell shim. They are [replaced](replaced-tests.md) |
| Restarted relays | The test needs 20 MB to move within 15 s. Its limit stays |
| The second kernel | The emulator misses the product's deadlines. It [is not fixed](hosts-that-differ.md). The test now runs alone |

So the slow machine was a good tester: it found three bugs that the fast one hid.

## What changed

- The demo runs after everything else. It had run beside the scripts, and had once missed a deadline there.
- The scripts run in a fixed, mixed order. By name, the eleven that boot three machines each had all begun together, at a load of over 200.
- `resume` [waits for a gathering `supply`](bugs/resume-is-refused-while-supply-gathers-the-job.md). That bug had failed another bug's script under load.
- The release builds beside the scripts have the lowest priority.

## What failed: keeping the tests to the real cores

Busy loops suggested it. Of 2, 8, 16 and 32 loops the host ran 2.0, 7.3, 10.0 and 10.5, so eight processors seemed nearly free of loss.
I wrote a turnstile for all tests that read the stolen time, bound each test to as many processors as the host gave, and admitted fewer at once.

| 38 scripts, which take 389 s in all in a good run of CI | Wall time | Sum of their times | Cores used, stolen |
|---|---|---|---|
| 32 processors, 16 at once | 103 s | 1,075 s | 8.1, 16.5 |
| 12 processors, 16 at once | 105 s | 1,090 s | 7.5, 5.2 |
| 32 processors, 12 at once, after the host had recovered | 56 s | 502 s | 12.4, 3.3 |

Each row is one run. The guess was wrong: a lab's processes sleep and wake (an idle lab of two domains wakes 4,200 times a second), and a processor that wakes waits for the host however few are in use.
The turnstile also took stolen time for work, and so ran 243 scripts in 41 minutes, beside other work. It was not merged.

## What is still so

On a host as starved as that, the scripts alone would take over an hour, and CI would not end in its 90 minutes. Only less work would help, such as scripts that share a lab: starting one costs about 3 s of processor time.

Four scripts failed once each in those runs, and none is traced.

| Script | How |
|---|---|
| `link-collapses-while-its-delay-jumps` | Messages were 2.6 s late. It measures time |
| `a-rank-gets-the-users-replacement-of-a-new-file-if-many-go-to-copies` | Its snapshot was refused, as a node did not answer |
| `inode-of-open-temporary-file-flickers-in-move` | It ran out of its 420 s. It usually takes 96 |
| `signal-during-stop-does-not-wake-its-thread` | Its thread did not wake for 5 s, with as many signals handled as wake-ups. A stop that long would explain it, and so would a lost timer |
