//! Waiting until a new lab can take a job.

use causeway_lab::Lab;

pub fn wait(lab: &Lab) -> anyhow::Result<()> {
    std::thread::sleep(std::time::Duration::from_millis(500));
    wait_inside(lab)
}

pub fn wait_inside(lab: &Lab) -> anyhow::Result<()> {
    lab.check_daemons()
}
