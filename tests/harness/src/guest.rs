//! Hosts on a second kernel, in an emulator. `tests/guest/run` says what such a machine sees.

use std::process::Command;

use crate::{Lab, Process, repository};

/// The machine keeps its own copy of the library, under the path that all agents must have in common.
const AGENT: &str = r#"mount -t tmpfs -o mode=755 library "$0" && eval "$GUEST_SETUP" && echo booted &&
    exec causeway agent --state /var/tmp/state --library "$0" "$@""#;

impl Lab {
    /// A command that boots a machine in place of `host`, which must have been killed. `line` holds the arguments
    /// of `tests/guest/run`. A test may add that script's variables before [`Process::start`].
    #[track_caller]
    pub fn guest_command(&self, host: &str, line: &str) -> Command {
        let mut command = self.command(host, "");
        command.arg(repository().join("tests/guest/run")).args(crate::words(line));
        command
    }

    /// Replaces a node by a machine that has its own kernel and runs the agent, with these variables of
    /// `tests/guest/run` and after any commands in `GUEST_SETUP`. Returns when it takes jobs. [`Lab::kill`] then cuts its power.
    #[track_caller]
    pub fn boot_guest(&self, node: &str, variables: &[(&str, &str)]) -> Process {
        self.kill(node);
        let domain = self.plan().domain_name(self.plan().host(node).unwrap().domain);
        let mut command = self.guest_command(node, "sh -c");
        command
            .arg(AGENT)
            .arg(self.directory().library())
            .args(["--domain", domain, "--name", node]);
        command.envs(variables.iter().copied());
        let guest = Process::start(command);
        guest.wait_for("booted");
        guest.wait_until("its agent serves", || {
            self.run(&format!("--snapshots off --hosts {node} -n 1 true")).wait().code == 0
        });
        guest
    }
}
