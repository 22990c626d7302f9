//! Hosts' own disks, and their rates.

use std::fs;
use std::time::{Duration, Instant};

use causeway_harness::{Lab, Process, causeway, eventually};

/// Without root, this checks the refusal and gives no lab.
fn up(options: &str) -> Option<Lab> {
    let options = format!("--domain home:2 --relays 1 --registrars 1 {options}");
    if rustix::process::geteuid().is_root() {
        return Some(Lab::up(&options));
    }
    let folder = tempfile::tempdir().unwrap();
    let mut command = std::process::Command::new(causeway());
    command.args(["lab", "up"]).arg(folder.path()).args(options.split(' '));
    Process::start(command).wait().failed().said("needs root");
    None
}

/// Starts a shell command in a host's state directory.
fn on_disk(lab: &Lab, host: &str, script: &str) -> Process {
    let state = lab.directory().state(host);
    lab.spawn(host, &format!("sh -ec 'cd {}; {script}'", state.display()))
}

#[test]
fn a_disk_takes_the_time_that_its_rate_says_and_keeps_the_bytes() {
    let Some(lab) = up("--no-daemons --disk-mb-per-s 20 --disk-gb 1") else { return };
    on_disk(&lab, "home-0", "head -c 8000000 /dev/urandom >/tmp/data").wait().succeeded();
    let time = |script| {
        let start = Instant::now();
        on_disk(&lab, "home-0", script).wait().succeeded();
        start.elapsed()
    };
    assert!(time("cp /tmp/data file; sync file") >= Duration::from_millis(400));
    lab.kill("home-0");
    lab.control("set --host home-0 --disk-mb-per-s 10");
    let read = "dd if=file iflag=direct bs=1M status=none | cmp - /tmp/data";
    assert!(time(read) >= Duration::from_millis(800));
    on_disk(&lab, "home-0", "fallocate -l 1G more").wait().failed().said("No space");
}

#[test]
fn a_busy_disk_holds_up_neither_other_hosts_nor_the_labs_end() {
    let Some(lab) = up("--disk-mb-per-s 125") else { return };
    lab.control("set --host home-1 --disk-mb-per-s 0.1");
    let script = "head -c 100M /dev/zero >file; echo written; sync file";
    let writer = on_disk(&lab, "home-1", script);
    writer.wait_for("written");
    on_disk(&lab, "home-0", script).wait().succeeded();
    lab.causeway("run -n 1 true").succeeded();
    assert!(writer.is_running());

    let script = "cat /sys/dev/block/$(stat -c %Hd:%Ld .)/diskseq; stat -c %Hd:%Ld .";
    let answer = on_disk(&lab, "home-1", script).wait().succeeded().stdout;
    let (attachment, device) = answer.trim().split_once('\n').unwrap();
    lab.control("down");
    eventually("the loop device is given back", || {
        let now = fs::read_to_string(format!("/sys/dev/block/{device}/diskseq"));
        now.unwrap_or_default().trim() != attachment
    });
}
