"""Each job must stop, or end with the results that it had before the loss."""

import subprocess
import sys

from stories import IS_CONTROL, NODES, PATIENCE_SECONDS, STORIES, Job, Story, lab, wait_for

UNSEEN = {
    "attribute": Story(
        "touch f", 'put(os.listxattr("f"))', """python3 -c 'import os; os.setxattr("f", "user.a", b"1")'""", ""
    ),
    "write-only-size": Story(
        "echo a >f", "put(os.fstat(f).st_size)", "echo b >>f", "", 'f = os.open("f", os.O_WRONLY | os.O_APPEND)'
    ),
    "same-size-and-time": Story(
        "yes a | head -c 3M >f; ln f $OWN/link; yes b | head -c 3M >$OWN/f; touch -r f $OWN/f",
        'put(open("f").read(1))',
        "cp -p $OWN/f f",
        "",
    ),
    "renamed-directory": Story(
        "mkdir in; echo a >in/f", 'day == 1 and os.rename("in", "mine"); put(open("mine/f").read())', "echo b >mine/f", ""
    ),
    "time-of-open-file": Story(
        "touch -d @100 f", 'with open("f") as f: put(os.fstat(f.fileno()).st_mtime)', "touch -d @200 f", ""
    ),
}


def differs(job: Job, before: str) -> bool:
    wait_for("rollback", lambda: IS_CONTROL or job.has_said("runs again") or job.run.poll() is not None)
    job.run.communicate("hindrance.kill(); hindrance.wait()\n", timeout=PATIENCE_SECONDS)
    after = (job.directory / "results").read_text()
    print(f"{job.name}: status {job.run.returncode}, and {after.split()} for {before.split()}")
    return job.run.returncode == 0 and after != before


STORIES.update(UNSEEN)
jobs = [Job(title, NODES[0]) for title in UNSEEN]
for job in jobs:
    job.play()
results = [(job.directory / "results").read_text() for job in jobs]
if not IS_CONTROL:
    subprocess.run(lab("kill", NODES[0]), check=True, stdout=subprocess.DEVNULL)
sys.exit(3 if any(list(map(differs, jobs, results))) else 0)
