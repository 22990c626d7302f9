//! A lab that lasts as long as a test.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{self, Child, Command, Stdio};
use std::{env, fs, thread};

use causeway_lab::{Directory, HostKind, Plan, Target};

use crate::{Finished, Process, causeway, words};

/// Outlives the test, however that ends, and then removes its files unless it was told to keep them.
const JANITOR: &str = r#"read -r keep && exit; "$1" lab down "$2/lab"; rm -rf "$2""#;

const LOG_LINES: usize = 12;

/// Commands run in a folder of the test's own, on the login host unless another is named.
pub struct Lab {
    handle: causeway_lab::Lab,
    root: PathBuf,
    janitor: Child,
    has_defaults: bool,
}

/// What some processes hold.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub resident_kib: u64,
    pub descriptors: u64,
    /// The host's TCP connections to other domains, all of which are its daemon's.
    pub wide_area_connections: u64,
}

impl Lab {
    /// Takes the options of `causeway lab up`. `--private-files .` hides the test's folder.
    #[track_caller]
    pub fn up(options: &str) -> Self {
        let root = tempfile::Builder::new().prefix("causeway-").tempdir().unwrap().keep();
        let mut janitor = Command::new("sh");
        janitor.args(["-c", JANITOR, "janitor"]).arg(causeway()).arg(&root).process_group(0);
        janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let janitor = janitor.spawn().unwrap();
        fs::create_dir(root.join("work")).unwrap();
        let mut up = Command::new(causeway());
        up.args(["lab", "up"]).arg(root.join("lab")).args(words(options));
        up.args(["--owner", &process::id().to_string()]).current_dir(root.join("work"));
        let outcome = Process::start(up).wait();
        let handle = causeway_lab::Lab::open(&root.join("lab"));
        let handle = handle.unwrap_or_else(|_| panic!("{outcome}"));
        let lab = Self { handle, root, janitor, has_defaults: false };
        outcome.succeeded();
        lab
    }

    /// `FAULTS_LAB` adds options, such as `--block-udp`, to repeat a test on another kind of cluster.
    #[track_caller]
    pub fn up_for_faults(options: &str) -> Self {
        let added = env::var("FAULTS_LAB").unwrap_or_default();
        Self::up(&format!("{options} {}", if options.contains(&added) { "" } else { &added }))
    }

    /// Gives jobs the settings that a user has: piped lines are held, and no file is a feed.
    pub fn with_defaults(mut self) -> Self {
        self.has_defaults = true;
        self
    }

    pub fn has_defaults(&self) -> bool {
        self.has_defaults
    }

    pub fn plan(&self) -> &Plan {
        self.handle.plan()
    }

    /// The lab's own files: logs, disks and the cluster file.
    pub fn directory(&self) -> &Directory {
        self.handle.directory()
    }

    /// A path in the folder where commands run.
    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.root.join("work").join(name)
    }

    #[track_caller]
    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    #[track_caller]
    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_else(|error| panic!("{name}: {error}"))
    }

    /// A command for a host, to which a test may add before [`Process::start`]. The `causeway` under
    /// test is on its `PATH`.
    #[track_caller]
    pub fn command(&self, host: &str, line: &str) -> Command {
        let mut command = self.lab_command("exec");
        command.args([host, "--"]).args(words(line));
        command
    }

    /// `causeway lab ACTION DIR`, to which a test adds the rest.
    pub fn lab_command(&self, action: &str) -> Command {
        let inherited = env::var_os("PATH").unwrap_or_default();
        let folders = [crate::build_directory()]
            .into_iter()
            .chain(env::split_paths(&inherited))
            .chain(["/usr/sbin".into()]);
        let mut command = Command::new(causeway());
        command.args(["lab", action]).arg(self.directory().path());
        command.current_dir(self.path("")).env("PATH", env::join_paths(folders).unwrap());
        // This is cargo's, for the test itself. A cloud's loader would ask home about each of its folders.
        command.env_remove("LD_LIBRARY_PATH");
        if !self.has_defaults {
            // Tests follow a job by its piped lines. `--output safe` overrides this.
            command.env("CAUSEWAY_OUTPUT", "live");
            // Tests end their jobs by these flags, also while a replay is catching up.
            command.env("CAUSEWAY_FEED", "stop:out/stop");
        }
        command
    }

    #[track_caller]
    pub fn spawn(&self, host: &str, line: &str) -> Process {
        Process::start(self.command(host, line))
    }

    #[track_caller]
    pub fn exec(&self, host: &str, line: &str) -> Finished {
        self.spawn(host, line).wait()
    }

    /// Starts `causeway LINE`.
    #[track_caller]
    pub fn spawn_causeway(&self, line: &str) -> Process {
        self.spawn(&self.plan().login_host(), &format!("causeway {line}"))
    }

    /// Runs `causeway LINE` to its end.
    #[track_caller]
    pub fn causeway(&self, line: &str) -> Finished {
        self.spawn_causeway(line).wait()
    }

    /// Starts `causeway run LINE`.
    #[track_caller]
    pub fn run(&self, line: &str) -> Process {
        self.spawn_causeway(&format!("run {line}"))
    }

    /// Runs a `causeway lab` command without its directory: `cut east west --one-way`, or
    /// `set --from east --loss-percent 5`.
    #[track_caller]
    pub fn control(&self, line: &str) -> Finished {
        let words = words(line);
        let mut command = self.lab_command(&words[0]);
        command.args(&words[1..]);
        Process::start(command).wait().succeeded()
    }

    /// Cuts a domain off from all others, both ways.
    #[track_caller]
    pub fn cut(&self, domain: &str) {
        self.handle.cut(domain, None, false).unwrap();
    }

    #[track_caller]
    pub fn heal(&self) {
        self.handle.heal().unwrap();
    }

    /// Kills all that runs on a host.
    #[track_caller]
    pub fn kill(&self, host: &str) {
        self.handle.kill(host, Target::Everything).unwrap();
    }

    #[track_caller]
    pub fn kill_daemon(&self, host: &str) {
        self.handle.kill(host, Target::Daemon).unwrap();
    }

    #[track_caller]
    pub fn pause(&self, host: &str) {
        self.handle.pause(host, Target::Everything).unwrap();
    }

    #[track_caller]
    pub fn pause_daemon(&self, host: &str) {
        self.handle.pause(host, Target::Daemon).unwrap();
    }

    #[track_caller]
    pub fn resume(&self, host: &str) {
        self.handle.resume(host).unwrap();
    }

    /// Signals the processes of this name on one host, and says whether there were any. The host's
    /// `/proc` shows no others.
    #[track_caller]
    pub fn signal_named(&self, host: &str, name: &str, signal: &str) -> bool {
        let listed = self.exec(host, &format!("sh -c 'grep -lsx {name} /proc/[0-9]*/comm'")).stdout;
        let numbers: Vec<_> = listed.lines().filter_map(|path| path.split('/').nth(2)).collect();
        !numbers.is_empty()
            && self.exec(host, &format!("sh -c 'kill -{signal} {}'", numbers.join(" "))).code == 0
    }

    /// Starts a host's daemon again, and does not wait until it is ready.
    #[track_caller]
    pub fn start(&self, host: &str) {
        self.handle.start(host, false).unwrap();
    }

    /// Waits until the cluster has every node of the lab.
    #[track_caller]
    pub fn wait_until_ready(&self) {
        let mut command = self.command(&self.plan().login_host(), "causeway lab await");
        command.arg(self.directory().path());
        Process::start(command).wait().succeeded();
    }

    /// Waits until no node runs anything but its agent.
    #[track_caller]
    pub fn wait_until_nodes_are_empty(&self) {
        for node in self.plan().hosts.iter().filter(|host| host.kind == HostKind::Node) {
            crate::eventually(&format!("{} is empty", node.name), || {
                self.processes(&node.name) == 0
            });
        }
    }

    /// The processes on a host besides its daemon: ranks, their keepers, and commands.
    #[track_caller]
    pub fn processes(&self, host: &str) -> usize {
        let report = self.handle.host(host).unwrap();
        report.processes - usize::from(report.daemon.is_some())
    }

    /// What a host's daemon holds.
    #[track_caller]
    pub fn usage(&self, host: &str) -> Usage {
        let daemon = self.handle.host(host).unwrap().daemon.expect("a daemon runs there");
        self.usage_of(host, &format!("/proc/{daemon}"))
    }

    /// What the processes of this name on a host hold together.
    #[track_caller]
    pub fn usage_of_named(&self, host: &str, name: &str) -> Usage {
        self.usage_of(host, &format!("$(grep -lsx {name} /proc/[0-9]*/comm | cut -d/ -f1-3)"))
    }

    #[track_caller]
    fn usage_of(&self, host: &str, folders: &str) -> Usage {
        let script = format!(
            "sh -c 'ss -Htn state established dst 198.18.0.0/16 | wc -l; for p in {folders}; do grep RssAnon $p/status; ls $p/fd | wc -l; done'"
        );
        let output = self.exec(host, &script).succeeded().stdout;
        let numbers: Vec<u64> =
            output.split_whitespace().filter_map(|word| word.parse().ok()).collect();
        Usage {
            resident_kib: numbers.iter().skip(1).step_by(2).sum(),
            descriptors: numbers.iter().skip(2).step_by(2).sum(),
            wide_area_connections: numbers[0],
        }
    }

    /// The bytes that have left any domain for another, headers included.
    #[track_caller]
    pub fn wide_area_bytes(&self) -> u64 {
        self.handle.links().unwrap().iter().map(|link| link.counters.sent_bytes).sum()
    }

    /// The same, less what the links have dropped.
    #[track_caller]
    pub fn delivered_bytes(&self) -> u64 {
        self.handle.links().unwrap().iter().map(|link| link.counters.delivered_bytes).sum()
    }

    pub fn log(&self, host: &str) -> String {
        self.directory().log_tail(host, usize::MAX)
    }

    /// Requires that no daemon has crashed.
    #[track_caller]
    pub fn assert_daemons_survived(&self) {
        self.handle.check_daemons().unwrap();
    }

    /// Requires that the history in this folder keeps every promise, given the lab's cuts.
    #[track_caller]
    pub fn check(&self, history: &str) -> Finished {
        let mut command = Command::new(causeway());
        command.arg("check").arg(self.path(history)).arg("--lab").arg(self.directory().path());
        Process::start(command).wait().succeeded()
    }
}

impl Lab {
    /// Prints the end of each log, and what each job waits for. This must not panic.
    fn show_state(&self) {
        for host in self.plan().hosts.iter().map(|host| &*host.name).chain(["lab"]) {
            let tail = self.directory().log_tail(host, LOG_LINES);
            tail.lines().for_each(|line| eprintln!("  {host}| {line}"));
        }
        if self.plan().options.no_daemons {
            return;
        }
        let status = |arguments: &[&str]| {
            let mut command = self.command(&self.plan().login_host(), "timeout 10 causeway status");
            command.args(arguments).output().map(|output| output.stdout).unwrap_or_default()
        };
        let json: serde_json::Value =
            serde_json::from_slice(&status(&["--json"])).unwrap_or_default();
        for job in
            json["jobs"].as_array().into_iter().flatten().filter_map(|job| job["name"].as_str())
        {
            let text = String::from_utf8_lossy(&status(&["--", job])).into_owned();
            text.lines().for_each(|line| eprintln!("  status| {line}"));
        }
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        let mut orders = self.janitor.stdin.take();
        if thread::panicking() {
            self.show_state();
            if let (Some(orders), Some(_)) = (&mut orders, env::var_os("CAUSEWAY_KEEP")) {
                let _ = orders.write_all(b"keep\n");
                eprintln!("the test's files are in {}", self.root.display());
            }
        }
        let _ = self.handle.stop();
        drop(orders);
        let _ = self.janitor.wait();
    }
}
