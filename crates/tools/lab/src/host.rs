//! Process 1 of a host: the parent of its daemon and of each command that runs there.
//!
//! Its PID namespace holds exactly what runs on the host, so one signal reaches all of it. Commands
//! are started from in here, so that `lab exec` also works from one host to another.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, OpenOptions};
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};

use anyhow::{Context, anyhow, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::mount::{MountFlags, mount};
use rustix::process::{WaitOptions, wait};

use crate::protocol::{self, HostReport, Invocation, Target, ToHost};
use crate::{Directory, HostKind, disk, exec, files, namespace, network};

/// To `kill`, every process in this namespace but the caller.
const EVERYTHING: Pid = Pid::from_raw(-1);

struct Init {
    directory: Directory,
    name: String,
    domain: String,
    kind: HostKind,
    cores_offered: usize,
    program: PathBuf,
    daemon: Option<Pid>,
    daemon_failure: Option<String>,
    /// While the host is paused, the processes that were stopped already, and so must stay stopped.
    stopped_before_pause: Option<BTreeSet<Pid>>,
    /// Each command that `lab exec` started, and its caller while that is there.
    commands: Vec<(Pid, UnixStream)>,
}

/// The body of `causeway lab host`. Standard output is a socket that hears when the host serves.
pub fn run(directory: &Directory, name: &str) -> anyhow::Result<()> {
    let mut supervisor = UnixStream::from(io::stdout().as_fd().try_clone_to_owned()?);
    let (mut child_ended, alarm) = UnixStream::pair()?;
    signal_hook::low_level::pipe::register(libc::SIGCHLD, alarm)?;
    let built = Init::new(directory, name);
    protocol::answer(
        &mut supervisor,
        built.as_ref().map(drop).map_err(|error| anyhow!("{error:#}")),
    );
    let (mut init, listener) = built?;
    loop {
        let callers = init.commands.iter().map(|(_, caller)| caller.as_fd());
        let mut watched: Vec<_> = [child_ended.as_fd(), listener.as_fd()]
            .into_iter()
            .chain(callers)
            .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN))
            .collect();
        rustix::io::retry_on_intr(|| poll(&mut watched, None))?;
        match watched.iter().position(|watched| !watched.revents().is_empty()) {
            Some(0) => {
                let _ = child_ended.read(&mut [0; 256]);
                while init.reap(WaitOptions::NOHANG) {}
            }
            Some(1) => {
                if let Ok((stream, request)) = protocol::accept(&listener) {
                    init.serve(stream, request);
                }
            }
            Some(at) => init.hear_caller(at - 2),
            None => {}
        }
    }
}

impl Init {
    fn new(directory: &Directory, name: &str) -> anyhow::Result<(Self, UnixListener)> {
        let plan = directory.plan()?;
        let host = plan.host(name)?;
        let domain = plan.domain_name(host.domain).to_owned();
        namespace::mount_own_proc()?;
        namespace::pin(&host.cores)?;
        rustix::system::sethostname(name.as_bytes())?;
        // MPI libraries find their devices here. Where this is forbidden, only they will miss it.
        let _ = mount("sysfs", "/sys", "sysfs", MountFlags::NOSUID | MountFlags::NODEV, None);
        if plan.disk_mb_per_s(host).is_some() {
            disk::mount(&directory.disk_image(name), &directory.state(name))?;
        }
        files::make_own(directory, &plan, host)?;
        let init = Self {
            directory: directory.clone(),
            name: name.to_owned(),
            domain,
            kind: host.kind,
            cores_offered: plan.cores_offered,
            program: std::env::current_exe()?,
            daemon: None,
            daemon_failure: None,
            stopped_before_pause: None,
            commands: Vec::new(),
        };
        Ok((init, protocol::listen(&directory.host(name))?))
    }

    fn serve(&mut self, mut stream: UnixStream, request: ToHost) {
        let result = match request {
            ToHost::Exec(invocation) => match self.exec(&stream, invocation) {
                Ok(process) => return self.commands.push((process, stream)),
                Err(error) => Err(error),
            },
            ToHost::Kill(target) => self.kill(target),
            ToHost::Pause(target) => self.pause(target),
            ToHost::Resume => self.resume(),
            ToHost::Start { wipe, environment } => self.start(wipe, environment),
            ToHost::LimitSending(mbit) => network::limit_sending(mbit),
            ToHost::Report => return protocol::answer(&mut stream, self.report()),
        };
        protocol::answer(&mut stream, result);
    }

    fn exec(&self, caller: &UnixStream, invocation: Invocation) -> anyhow::Result<Pid> {
        let streams = protocol::receive_streams(caller)?;
        self.spawn(exec::command(invocation, streams)?)
    }

    fn spawn(&self, mut command: Command) -> anyhow::Result<Pid> {
        command.env("CAUSEWAY_CLUSTER", self.directory.cluster_file()).process_group(0);
        let child =
            command.spawn().with_context(|| format!("cannot run {:?}", command.get_program()))?;
        Ok(Pid::from_raw(child.id() as i32))
    }

    /// Passes a signal on to a command, or kills it if its caller has gone.
    fn hear_caller(&mut self, at: usize) {
        let (process, caller) = &mut self.commands[at];
        let group = Pid::from_raw(-process.as_raw());
        let mut number = [0];
        if caller.read_exact(&mut number).is_ok() {
            let _ = kill(group, Signal::try_from(i32::from(number[0])).ok());
        } else {
            let _ = kill(group, Signal::SIGKILL);
            self.commands.swap_remove(at);
        }
    }

    /// Collects one process that has ended, and says whether there was one.
    fn reap(&mut self, options: WaitOptions) -> bool {
        let Ok(Some((process, status))) = rustix::io::retry_on_intr(|| wait(options)) else {
            return false;
        };
        let process = Pid::from_raw(process.as_raw_nonzero().get());
        if self.daemon.take_if(|daemon| *daemon == process).is_some() {
            self.daemon_failure = Some(ExitStatus::from_raw(status.as_raw()).to_string());
        }
        if let Some(at) = self.commands.iter().position(|(command, _)| *command == process) {
            protocol::answer(&mut self.commands.swap_remove(at).1, Ok(status.as_raw()));
        }
        true
    }

    /// Returns when the target is gone, so that its ports and locks are free.
    fn kill(&mut self, target: Target) -> anyhow::Result<()> {
        while self.reap(WaitOptions::NOHANG) {}
        let earlier_failure = self.daemon_failure.take();
        let _ = kill(self.aim(target)?, Signal::SIGKILL);
        while (target == Target::Everything || self.daemon.is_some())
            && self.reap(WaitOptions::empty())
        {}
        self.daemon_failure = earlier_failure;
        if target == Target::Everything {
            self.stopped_before_pause = None;
        }
        Ok(())
    }

    fn pause(&mut self, target: Target) -> anyhow::Result<()> {
        let aim = self.aim(target)?;
        if self.stopped_before_pause.is_none() {
            let stopped = processes()?.into_iter().filter(|&(_, state)| state == 'T');
            self.stopped_before_pause = Some(stopped.map(|(process, _)| process).collect());
        }
        let _ = kill(aim, Signal::SIGSTOP);
        Ok(())
    }

    fn resume(&mut self) -> anyhow::Result<()> {
        let Some(stay_stopped) = self.stopped_before_pause.take() else { return Ok(()) };
        for (process, _) in processes()? {
            if !stay_stopped.contains(&process) {
                let _ = kill(process, Signal::SIGCONT);
            }
        }
        Ok(())
    }

    fn aim(&self, target: Target) -> anyhow::Result<Pid> {
        match target {
            Target::Everything => Ok(EVERYTHING),
            Target::Daemon => self.daemon.context("no daemon runs there"),
        }
    }

    fn start(&mut self, wipe: bool, environment: Vec<(OsString, OsString)>) -> anyhow::Result<()> {
        let role = match self.kind {
            HostKind::Node => "agent",
            HostKind::Relay => "relay",
            HostKind::Registrar => "registrar",
            HostKind::Login => bail!("this host has no daemon"),
        };
        ensure!(self.daemon.is_none(), "its daemon runs already; `causeway lab kill` ends it");
        let state = self.directory.state(&self.name);
        if wipe {
            // The folder itself stays, since it may be a mount.
            for entry in fs::read_dir(&state)? {
                let path = entry?.path();
                fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path))?;
            }
        }
        let log =
            OpenOptions::new().append(true).create(true).open(self.directory.log(&self.name))?;
        let mut command = Command::new(&self.program);
        command.args([role, "--domain", &self.domain, "--name", &self.name]);
        command.arg("--cluster").arg(self.directory.cluster_file()).arg("--state").arg(state);
        if self.kind == HostKind::Node {
            command.arg("--library").arg(self.directory.library());
            command.args(["--cores", &self.cores_offered.to_string()]);
        }
        command.env_clear().envs(environment);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.daemon = Some(self.spawn(command)?);
        self.daemon_failure = None;
        Ok(())
    }

    fn report(&self) -> anyhow::Result<HostReport> {
        Ok(HostReport {
            daemon: self.daemon.map(Pid::as_raw),
            daemon_failure: self.daemon_failure.clone(),
            paused: self.stopped_before_pause.is_some(),
            processes: processes()?.len(),
        })
    }
}

/// Every other process on the host, with the letter of its state.
fn processes() -> io::Result<Vec<(Pid, char)>> {
    let describe = |entry: io::Result<fs::DirEntry>| {
        let entry = entry.ok()?;
        let number = entry.file_name().to_str()?.parse().ok().filter(|&number| number != 1)?;
        let stat = fs::read(entry.path().join("stat")).ok()?;
        let after_name = stat.iter().rposition(|&byte| byte == b')')?;
        Some((Pid::from_raw(number), char::from(*stat.get(after_name + 2)?)))
    };
    Ok(fs::read_dir("/proc")?.filter_map(describe).collect())
}
