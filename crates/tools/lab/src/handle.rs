//! A lab as its user holds it.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, ExitStatus, Stdio};

use anyhow::{Context, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use rustix::thread::UnshareFlags;
use serde::de::DeserializeOwned;

use crate::line::tunnel;
use crate::protocol::{self, ToHost, ToSupervisor};
use crate::{
    Adjustment, Directory, HostReport, LinkReport, Plan, Rates, Target, disk, exec, files,
    namespace, network,
};

/// Where the `mpiexec` of MPICH, Open MPI 4 and Open MPI 5 look for a remote shell.
const LAUNCHER_VARIABLES: [&str; 3] =
    ["HYDRA_LAUNCHER_EXEC", "OMPI_MCA_plm_rsh_agent", "PRTE_MCA_plm_ssh_agent"];

pub struct Lab {
    directory: Directory,
    plan: Plan,
}

/// A lab whose hosts exist. It ends with this value, or with this process, unless it is kept.
pub struct Starting {
    pub lab: Lab,
    supervisor: UnixStream,
    /// Keeps a second `up` out of the directory.
    _lock: File,
}

impl Starting {
    pub fn keep(mut self) -> anyhow::Result<Lab> {
        self.supervisor.write_all(&[1]).context("the lab went down")?;
        Ok(self.lab)
    }
}

impl Lab {
    /// Builds the hosts and the network, with no daemons yet. The running program must be
    /// `causeway`. If there is an `owner`, the lab ends when that process does.
    pub fn up(path: &Path, mut plan: Plan, owner: Option<Pid>) -> anyhow::Result<Starting> {
        network::find_tools()?;
        if plan.options.domains.len() > 1 {
            tunnel::open_clone_device()?;
        }
        if plan.options.rates.disk_mb_per_s.is_some() {
            disk::check_needs()?;
        }
        let owner = owner.map(|owner| pidfd_open(owner, PidfdFlags::empty())).transpose();
        let owner = owner.context("cannot watch the process that is to own the lab")?;
        let program = std::env::current_exe()?;
        fs::create_dir_all(path).with_context(|| format!("cannot make {}", path.display()))?;
        let directory = Directory::new(path)?;
        for hidden in &plan.options.private_files {
            for needed in [directory.path(), &program] {
                let (inner, outer) = (needed.display(), hidden.display());
                ensure!(
                    !needed.starts_with(hidden),
                    "--private-files {outer} would hide {inner}, which every host needs"
                );
            }
        }
        files::share_needed(&mut plan.options, directory.path(), &program)?;
        let lock = File::open(directory.path())?;
        ensure!(
            lock.try_lock().is_ok() && protocol::connect(&directory.hosts()).is_err(),
            "a lab runs in {} already; `causeway lab down` ends it",
            path.display()
        );
        directory.create(&plan)?;

        let (mut supervisor, theirs) = UnixStream::pair()?;
        let mut command = Command::new(program);
        command.args(["lab", "supervise"]).arg(directory.path()).current_dir("/");
        command.args(owner.is_some().then_some("--owned"));
        command.stdin(owner.map_or(Stdio::null(), Stdio::from));
        command.stdout(OwnedFd::from(theirs)).stderr(File::create(directory.log("lab"))?);
        let built = namespace::spawn_init(command, UnshareFlags::NEWNET, 0)
            .and_then(|()| protocol::read_answer::<()>(&mut supervisor));
        if let Err(error) = built {
            let _ = directory.remove();
            return Err(error);
        }
        Ok(Starting { lab: Self { directory, plan }, supervisor, _lock: lock })
    }

    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let directory = Directory::new(path)?;
        Ok(Self { plan: directory.plan()?, directory })
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Ends every process of the lab, and returns when they are gone. Its files stay.
    pub fn stop(&self) -> anyhow::Result<()> {
        let stream = match protocol::connect(&self.directory.hosts()) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                return Err(error).context("this lab belongs to another user");
            }
            Err(_) => return Ok(()),
            Ok(stream) => stream,
        };
        let process =
            protocol::peer_process(&stream)?.context("a lab cannot be ended from inside")?;
        let Ok(supervisor) = pidfd_open(process, PidfdFlags::empty()) else { return Ok(()) };
        let _ = pidfd_send_signal(&supervisor, Signal::KILL);
        rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&supervisor, PollFlags::IN)], None))?;
        Ok(())
    }

    /// Stops the lab and removes its files.
    pub fn down(&self) -> anyhow::Result<()> {
        self.stop()?;
        self.directory.remove()
    }

    /// Runs a command on a host with this process's streams, directory, environment, limits and
    /// signals. The command is killed if this process is.
    pub fn exec(&self, host: &str, command: Vec<OsString>) -> anyhow::Result<ExitStatus> {
        let mut invocation = exec::invocation(command)?;
        if self.plan.options.open {
            // These come first, so that the caller's own settings replace them.
            let shell =
                LAUNCHER_VARIABLES.map(|name| (name.into(), self.directory.remote_shell().into()));
            let kind = ("HYDRA_LAUNCHER".into(), "rsh".into());
            invocation.environment.splice(..0, shell.into_iter().chain([kind]));
        }
        let mut stream = self.call_host(host, &ToHost::Exec(invocation))?;
        let (input, output, errors) = (io::stdin(), io::stdout(), io::stderr());
        protocol::send_streams(&stream, [input.as_fd(), output.as_fd(), errors.as_fd()])?;
        exec::forward_signals(stream.try_clone()?)?;
        protocol::read_answer(&mut stream).map(ExitStatus::from_raw).context(host.to_owned())
    }

    pub fn kill(&self, host: &str, target: Target) -> anyhow::Result<()> {
        self.ask_host(host, &ToHost::Kill(target))
    }

    pub fn pause(&self, host: &str, target: Target) -> anyhow::Result<()> {
        self.ask_host(host, &ToHost::Pause(target))
    }

    pub fn resume(&self, host: &str) -> anyhow::Result<()> {
        self.ask_host(host, &ToHost::Resume)
    }

    /// Starts a host's daemon in this process's environment, on an empty disk if `wipe` is set.
    pub fn start(&self, host: &str, wipe: bool) -> anyhow::Result<()> {
        self.ask_host(host, &ToHost::Start { wipe, environment: std::env::vars_os().collect() })
    }

    pub fn host(&self, host: &str) -> anyhow::Result<HostReport> {
        self.ask_host(host, &ToHost::Report)
    }

    /// Drops what `domain` sends to `other`, or to all others, and unless `one_way` the reverse too.
    pub fn cut(&self, domain: &str, other: Option<&str>, one_way: bool) -> anyhow::Result<()> {
        let mut links = self.select(Some(domain), other)?;
        if !one_way {
            links.extend(self.select(other, Some(domain))?);
        }
        self.ask(&ToSupervisor::Cut(links))
    }

    pub fn heal(&self) -> anyhow::Result<()> {
        self.ask(&ToSupervisor::Heal)
    }

    /// Changes the links from one domain to another. None stands for every domain.
    pub fn adjust(
        &self,
        from: Option<&str>,
        to: Option<&str>,
        change: Adjustment,
    ) -> anyhow::Result<()> {
        self.ask(&ToSupervisor::Adjust(self.select(from, to)?, change))
    }

    /// Changes the ports and disks of the named hosts, or of all if none is named.
    pub fn limit(&self, names: &[String], rates: Rates) -> anyhow::Result<()> {
        rates.check()?;
        let has_disks = self.plan.options.rates.disk_mb_per_s.is_some();
        ensure!(
            has_disks || rates.disk_mb_per_s.is_none(),
            "these hosts share the machine's disk; give --disk-mb-per-s to `lab up`"
        );
        for name in names {
            let has_disk = self.plan.disk_mb_per_s(self.plan.host(name)?).is_some();
            ensure!(has_disk || rates.disk_mb_per_s.is_none(), "{name} has no disk of its own");
        }
        let all = self.plan.hosts.iter().map(|host| host.name.clone());
        let names = if names.is_empty() { all.collect() } else { names.to_vec() };
        if let Some(mbit) = rates.port_mbit {
            names.iter().try_for_each(|name| self.ask_host(name, &ToHost::LimitSending(mbit)))?;
        }
        self.ask(&ToSupervisor::Limit(names, rates))
    }

    pub fn links(&self) -> anyhow::Result<Vec<LinkReport>> {
        self.ask(&ToSupervisor::Links)
    }

    fn select(&self, from: Option<&str>, to: Option<&str>) -> anyhow::Result<Vec<(usize, usize)>> {
        let range = |name: Option<&str>| match name {
            Some(name) => self.plan.domain(name).map(|at| at..at + 1),
            None => Ok(0..self.plan.options.domains.len()),
        };
        let (sources, targets) = (range(from)?, range(to)?);
        let pairs = sources.flat_map(|from| targets.clone().map(move |to| (from, to)));
        let links: Vec<_> = pairs.filter(|(from, to)| from != to).collect();
        ensure!(!links.is_empty(), "a link joins two different domains");
        Ok(links)
    }

    fn ask<T: DeserializeOwned>(&self, request: &ToSupervisor) -> anyhow::Result<T> {
        let mut stream = self.connect(&self.directory.hosts())?;
        protocol::send(&mut stream, request)?;
        protocol::read_answer(&mut stream)
    }

    fn ask_host<T: DeserializeOwned>(&self, host: &str, request: &ToHost) -> anyhow::Result<T> {
        protocol::read_answer(&mut self.call_host(host, request)?).context(host.to_owned())
    }

    fn call_host(&self, host: &str, request: &ToHost) -> anyhow::Result<UnixStream> {
        let mut stream = self.connect(&self.directory.host(&self.plan.host(host)?.name))?;
        protocol::send(&mut stream, request)?;
        Ok(stream)
    }

    fn connect(&self, folder: &Path) -> anyhow::Result<UnixStream> {
        protocol::connect(folder).with_context(|| {
            format!("the lab in {} is not running", self.directory.path().display())
        })
    }
}
