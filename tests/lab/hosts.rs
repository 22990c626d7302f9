//! Commands, faults and files on hosts, and the life of a lab.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use causeway_harness::{Lab, Process, Signal, causeway, eventually};
use rustix::process::geteuid;

const NOBODY: u32 = 65534;

fn bare(options: &str) -> Lab {
    Lab::up(&format!("--domain home:2 --domain east:2 --relays 1 --no-daemons {options}"))
}

fn lab_command(folder: &std::path::Path, line: &str) -> Process {
    let mut command = Command::new(causeway());
    command.arg("lab").args(line.split(' ')).current_dir(folder);
    Process::start(command)
}

#[test]
fn a_command_has_its_hosts_name_and_its_callers_surroundings() {
    let lab = bare("");
    let script = r#"sh -c 'read line; echo "$line $(uname -n) $WORD $(pwd)"; test -f "$CAUSEWAY_CLUSTER" && exit 7'"#;
    let mut command = lab.command("east-1", script);
    command.env("WORD", "a $b");
    let process = Process::start(command);
    process.write_input("input\n");
    let folder = lab.path("").canonicalize().unwrap();
    process.wait().exited(7).said(&format!("input east-1 a $b {}", folder.display()));
    lab.exec("east-1", "no-such-program").exited(1).said("east-1: cannot run");
    lab.exec("east-9", "true").exited(1).said("no host");
}

#[test]
fn a_command_gets_its_callers_signals_and_dies_with_it() {
    let lab = bare("");
    for signal in [Signal::TERM, Signal::KILL] {
        let sleeper = lab.spawn("home-0", "sh -c 'echo asleep; sleep 1000 & wait'");
        sleeper.wait_for("asleep");
        eventually("both run", || lab.processes("home-0") == 2);
        sleeper.signal(signal);
        sleeper.wait().exited(128 + signal.as_raw());
        eventually("the host is empty", || lab.processes("home-0") == 0);
    }
}

#[test]
fn a_command_under_nohup_outlives_its_callers_hang_up() {
    let lab = bare("");
    let exec = lab.command("home-0", "sh -c 'echo asleep; sleep 1000'");
    let mut nohup = Command::new("nohup");
    nohup.arg(exec.get_program()).args(exec.get_args());
    let sleeper = Process::start(nohup);
    sleeper.wait_for("asleep");
    // Signals are passed on in the order of their numbers, and the first to arrive decides.
    sleeper.signal(Signal::HUP);
    sleeper.signal(Signal::TERM);
    sleeper.wait().exited(128 + Signal::TERM.as_raw());
}

#[test]
fn a_fault_strikes_all_of_one_host_and_nothing_else() {
    let lab = bare("");
    let [struck, spared] = ["east-0", "east-1"].map(|host| lab.spawn(host, "cat"));
    lab.exec("east-0", "sh -c 'setsid sleep 1000 >/dev/null 2>&1 &'").succeeded();
    let echo = |process: &Process, word: &str| {
        process.write_input(&format!("{word}\n"));
        process.wait_for(word);
    };
    echo(&struck, "before");
    lab.control("pause east-0");
    struck.write_input("during\n");
    echo(&spared, "during");
    assert!(struck.lines_with("during").is_empty());
    lab.control("resume east-0");
    struck.wait_for("during");

    lab.control("kill east-0");
    assert_eq!(lab.processes("east-0"), 0);
    struck.wait().exited(137);
    echo(&spared, "after");
}

#[test]
fn private_files_are_empty_everywhere_but_at_home() {
    let lab = bare("--private-files .");
    lab.write("input", "");
    assert_eq!(lab.exec("home-1", "ls").stdout, "input\n");
    assert_eq!(lab.exec("east-0", "sh -c 'touch scratch; ls'").stdout, "scratch\n");
    assert_eq!(lab.exec("east-1", "ls").succeeded().stdout, "");
    assert!(!lab.path("scratch").exists());
}

/// Each prints something that tells one real machine from another.
const MARKS: [&str; 8] = [
    "cat /proc/sys/kernel/random/boot_id",
    "cat /etc/machine-id",
    "stat -c %d /dev",
    "stat -c %d /dev/shm",
    "stat -c %d /tmp",
    "stat -c %d /var/tmp",
    "stat -c %d /usr/bin/env",
    "stat -Lc %i /lib64/ld-linux-x86-64.so.2",
];

#[track_caller]
fn assert_hosts_differ(marks: &[&str], ask: impl Fn(&str, &str) -> String) {
    for mark in marks {
        let hosts = ["home-login", "home-0", "home-1", "east-0", "east-relay-0"];
        let answers = hosts.map(|host| ask(host, mark));
        assert_eq!(BTreeSet::from_iter(&answers).len(), hosts.len(), "{mark}: {answers:?}");
    }
}

#[test]
fn hosts_differ_as_machines_do() {
    let lab = bare("");
    let ask = |host: &str, line: &str| lab.exec(host, line).succeeded().stdout;
    assert_hosts_differ(&MARKS, ask);
    if geteuid().is_root() {
        assert_hosts_differ(&["stat -c %d /dev/null"], ask);
    }
}

#[test]
fn hosts_differ_without_root_too() {
    let folder = tempfile::tempdir().unwrap();
    fs::copy(causeway(), folder.path().join("causeway")).unwrap();
    fs::set_permissions(folder.path(), Permissions::from_mode(0o777)).unwrap();
    let lab = |line: &str| {
        let mut command = Command::new(folder.path().join("causeway"));
        command.arg("lab").args(line.split(' ')).current_dir(folder.path());
        if geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        Process::start(command).wait().succeeded().stdout
    };
    // One domain needs no tunnel device, which some machines keep for root.
    lab(&format!("up lab --domain home:2 --owner {}", std::process::id()));
    for mark in MARKS {
        let ask = |host| lab(&format!("exec lab {host} -- {mark}"));
        assert_ne!(ask("home-0"), ask("home-1"), "{mark}");
    }
    lab("exec lab home-0 -- unshare --map-root-user --pid --fork --mount-proc true");
    lab("exec lab home-login -- ./causeway run -n 2 touch made");
    assert!(folder.path().join("made").exists());
    lab("down lab");
}

#[test]
fn a_host_sees_in_the_machines_tmp_only_what_is_shared() {
    let [named, other] = [(); 2].map(|()| tempfile::tempdir_in("/tmp").unwrap());
    let (named, other) = (named.path().display(), other.path().display());
    let seen_by = |lab: &Lab, path: &dyn std::fmt::Display| {
        let sees = |host| lab.exec(host, &format!("test -d {path}")).code == 0;
        ["home-login", "home-1", "east-0"].map(sees)
    };
    let lab = bare(&format!("--shared-files {named}"));
    assert_eq!(seen_by(&lab, &lab.path("").display()), [true; 3]);
    assert_eq!(seen_by(&lab, &named), [true; 3]);
    assert_eq!(seen_by(&lab, &other), [true, false, false]);
    assert_eq!(seen_by(&bare("--shared-tmp"), &other), [true, true, false]);
}

#[test]
fn nodes_can_have_their_own_cores_and_domains_their_own_uptime() {
    let lab = Lab::up(
        "--domain home:1 --domain east:1 --no-daemons --cores-per-node 1 --uptime-skew 3600",
    );
    let ask = |host, line| lab.exec(host, line).succeeded().stdout;
    let cores = "grep Cpus_allowed_list /proc/self/status";
    assert_eq!(ask("home-0", "env -u OMP_NUM_THREADS nproc"), "1\n");
    assert_ne!(ask("home-0", cores), ask("east-0", cores));
    let uptime = |host| ask(host, "cut -d. -f1 /proc/uptime").trim().parse::<u64>().unwrap();
    assert!(uptime("home-0") + 3600 <= uptime("east-0"));
}

#[test]
fn a_process_on_a_host_can_make_the_namespaces_that_a_move_needs() {
    let line = "unshare --map-root-user --pid --time --fork --mount-proc readlink /proc/self";
    assert_eq!(bare("").exec("east-0", line).succeeded().stdout, "1\n");
}

#[test]
fn a_lab_leaves_nothing_behind_and_spares_the_users_files() {
    let folder = tempfile::tempdir().unwrap();
    let lab = |line: &str| lab_command(folder.path(), line);
    let owner = Process::start(Command::new("cat"));
    let up = format!("up . --domain home:1 --domain east:1 --no-daemons --owner {}", owner.id());
    fs::write(folder.path().join("mine"), "").unwrap();
    lab(&up).wait().succeeded();
    lab(&up).wait().exited(1).said("already");

    let resident = lab("exec . east-0 -- cat");
    resident.write_input("here\n");
    resident.wait_for("here");
    owner.signal(Signal::KILL);
    eventually("the lab has followed its owner", || !resident.is_running());
    lab("status .").wait().exited(1);

    lab("down .").wait().succeeded();
    let left: Vec<_> =
        folder.path().read_dir().unwrap().map(|entry| entry.unwrap().file_name()).collect();
    assert_eq!(left, ["mine"]);
}

#[test]
fn a_lab_does_not_replace_a_folder_that_it_did_not_make() {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir(folder.path().join("logs")).unwrap();
    lab_command(folder.path(), "up . --domain home:1").wait().exited(1).said("in the way");
    lab_command(folder.path(), "down .").wait().exited(1).said("no lab");
    assert!(folder.path().join("logs").exists());
}
