//! Starts a job, and stays as its console until it has ended or leaves it to a daemon.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use causeway_agent::console::{Context, Scratch};
use causeway_files::{MountTable, Server, Trouble};
use causeway_history::command::Run;
use causeway_keeper::{Limits, RANKS_SIGNALS, UndoScope};
use causeway_membership::{Job, Origin, name_taken};
use causeway_membership_driver::Client;
use causeway_mesh::Cluster;
use causeway_placement::Share;
use causeway_undo::Journal;
use causeway_wire::{DomainId, JobSpec, NodeId, Program, RankSettings, Seat, SendMode};

use crate::console::Console;
use crate::daemon::{Daemon, Duty};
use crate::kept::{Custodian, Invocation, KeptJob, clear_live_shelves};
use crate::options::{Options, Part, Placement};
use crate::output::OutputMode;
use crate::primary::Primary;
use crate::protection::Protector;
use crate::scope::Served;
use crate::sponsor::Creation;
use crate::supervise::{Signals, StderrCapture};
use crate::transcript::Entry;
use crate::waiting::{Waiting, check_name};
use crate::{advice, attendant, detach, hosts, programs, scratch, sponsor, supervise};

/// A job that is ready to start, or a detached one whose console this process may become.
pub struct Launch<'a> {
    options: &'a Options,
    parts: Vec<Part>,
    programs: Vec<Program>,
    limits: Limits,
    duty: Option<Duty>,
    resumed: Option<KeptJob>,
}

/// What a job that is about to begin asks of machines that may be off.
pub struct Demand {
    /// The domains and nodes that it names. A domain's count is of ranks.
    pub places: Vec<Share>,
    /// It will serve these to the clouds.
    pub directories: Vec<PathBuf>,
    pub wait: Option<Duration>,
}

impl<'a> Launch<'a> {
    /// With a duty, this is a detached job's console or a standby. Call it before this process changes its own limits.
    pub fn prepare(
        options: &'a Options,
        parts: Vec<Part>,
        duty: Option<Duty>,
    ) -> anyhow::Result<Self> {
        let limits = duty.as_ref().map_or_else(Limits::current, |duty| duty.limits.clone());
        let first = duty.as_ref().filter(|duty| duty.job.is_none());
        if let Some(resumption) = first.and_then(|duty| duty.resumption.as_ref()) {
            let resumed = Self::resume(options, parts, resumption.open()?);
            return Ok(Self { duty, ..resumed });
        }
        let to_find =
            if duty.as_ref().is_some_and(|duty| duty.job.is_some()) { &[] } else { &parts[..] };
        let programs = (0..).zip(to_find).map(|(number, part)| programs::find(part, number));
        let programs = programs.collect::<anyhow::Result<Vec<_>>>()?;
        Ok(Self { options, parts, programs, limits, duty, resumed: None })
    }

    /// `options` are those that the job was started with, [adapted](KeptJob::adapt).
    pub fn resume(options: &'a Options, parts: Vec<Part>, kept: KeptJob) -> Self {
        let (programs, limits) =
            (kept.job().spec().programs.clone(), kept.invocation().limits.clone());
        Self { options, parts, programs, limits, duty: None, resumed: Some(kept) }
    }

    /// Whether it says where a job is to begin. A detached job's console does not: its `run` or `resume` has.
    pub fn names_places(&self) -> bool {
        let Placement { on, hosts, former, .. } = &self.options.placement;
        self.duty.is_none() && former.is_none() && !(on.is_empty() && hosts.is_empty())
    }

    pub fn demand(&self) -> anyhow::Result<Demand> {
        let Placement { on, hosts, wait, .. } = &self.options.placement;
        let mut places = on.clone();
        if !on.is_empty() {
            let size = match &self.resumed {
                Some(kept) => kept.ranks().into(),
                None => sizes(self.options, &self.parts)?.into_iter().map(u64::from).sum(),
            };
            places = causeway_placement::with_counts(on, size)?;
        }
        let named = hosts.iter().filter_map(hosts::Host::rentable);
        places.extend(named.map(|name| Share { domain: name.into(), count: None }));
        let directories = match &self.resumed {
            Some(kept) => kept.invocation().served.iter().map(PathBuf::from).collect(),
            None => {
                let working = self.programs.iter().map(|it| PathBuf::from(&it.directory));
                working
                    .chain(self.options.files.clone())
                    .chain(self.options.history.clone())
                    .collect()
            }
        };
        Ok(Demand { places, directories, wait: *wait })
    }

    /// Returns the exit status. A detached job's consoles are given `arguments`, the command line of `run`.
    pub async fn start(
        mut self,
        client: &Client,
        cluster: &Cluster,
        arguments: Vec<OsString>,
        json: bool,
    ) -> anyhow::Result<u8> {
        let options = self.options;
        let arguments = match (&self.duty, &self.resumed) {
            (Some(duty), _) => duty.arguments.clone(),
            (_, Some(kept)) => kept.invocation().arguments.clone(),
            (None, None) => arguments,
        };
        let primary = match self.duty.take() {
            None if options.detach => {
                let waiting = &mut Waiting::begin(options.placement.wait);
                let sizes = match &self.resumed {
                    Some(kept) => vec![kept.ranks()],
                    None => sizes(options, &self.parts)?,
                };
                let places = place(client, cluster, options, &sizes, waiting).await?;
                let spool = detach::make_spool(&self.programs[0], self.resumed.as_ref())?;
                let allocation = places.1.clone();
                let former = self.resumed.as_ref().map(|it| it.job().clone());
                let resumption = self.resumed.map(|it| it.pass_on(&cluster.file, options, places));
                let basis = (spool, resumption);
                let status = detach::start(
                    client,
                    arguments,
                    basis,
                    options,
                    &allocation,
                    self.limits,
                    json,
                )
                .await?;
                if let Some(former) = former.filter(|_| status == 0) {
                    clear_live_shelves(client, &former).await;
                }
                return Ok(status);
            }
            None => Primary::foreground(options.label, self.resumed.as_ref())?,
            Some(duty) => match Daemon::await_turn(duty, client, options.label).await? {
                Some(primary) => primary,
                None => return Ok(0),
            },
        };
        if options.output == OutputMode::Live {
            primary.transcriber.enter(Entry::Live);
        }
        if let Some(job) = &primary.inherited {
            self.programs.clone_from(&job.spec().programs);
        }
        let status = run(client, cluster, self, arguments, &primary).await;
        match &primary.daemon {
            Some(daemon) => daemon.leave(&primary.transcriber, status),
            None => status,
        }
    }
}

/// Is the job's console until the job has ended, and returns its exit status.
async fn run(
    client: &Client,
    cluster: &Cluster,
    Launch { options, parts, programs, limits, mut resumed, .. }: Launch<'_>,
    arguments: Vec<OsString>,
    primary: &Primary,
) -> anyhow::Result<u8> {
    let (parts, waiting) = (&parts[..], &mut Waiting::begin(options.placement.wait));
    let (seats, allocation) = match (&primary.inherited, &resumed) {
        (Some(_), _) => Default::default(),
        _ if let Some(resumption) = primary.daemon.as_ref().and_then(|it| it.resumption()) => {
            resumption.places.clone()
        }
        (None, Some(kept)) => place(client, cluster, options, &[kept.ranks()], waiting).await?,
        (None, None) => place(client, cluster, options, &sizes(options, parts)?, waiting).await?,
    };
    let is_new = primary.inherited.is_none() && resumed.is_none();
    let (record, history) = match (is_new, options.history.as_deref()) {
        (_, None) => (None, None),
        (true, Some(path)) => {
            let record = Run::start(path).context("cannot record a history")?;
            (Some(record), Some(programs::directory(path)?))
        }
        // A record with no end is better than a job with no console.
        (false, Some(path)) => (Run::resume(path).ok(), None),
    };
    let environment: Vec<_> = std::env::vars_os()
        .chain(options.genv.iter().cloned())
        .chain(options.variables())
        .collect();
    let temporary = scratch::of_programs(&environment, parts);
    let first_seats = if is_new { &seats[..] } else { &[] };
    let shared = scratch::shared(client.mesh(), options, &temporary, first_seats).await;
    let find = || match &resumed {
        Some(kept) => Served::again(cluster, kept.invocation()),
        None => Served::find(cluster, options, &programs, &seats, &shared),
    };
    let served = primary.daemon.as_ref().map_or_else(find, |daemon| daemon.served(find))?;
    served.announcements(&shared).for_each(|text| primary.transcriber.say(text));
    let scratch = options.scratch.iter().flat_map(std::path::absolute).chain(temporary);
    let scratch: Vec<_> = scratch.collect();
    let real_scratch = scratch.iter().flat_map(|path| path.canonicalize()).collect();
    let scope = causeway_files::Scope { scratch: real_scratch, ..served.scope() };
    let transcriber = primary.transcriber.clone();
    let files = Server::new(scope, move |trouble| match trouble {
        Trouble::FailedWrite(text) | Trouble::Refused(text) => transcriber.fail_files(text),
        Trouble::Irreversible(text) => transcriber.enter(Entry::Irreversible(text)),
        Trouble::Warning(text) => transcriber.say(text),
    })?;
    let roots = files.roots().map(Into::into).collect();
    let undo_scope = UndoScope::with_holders(primary.store.clone(), &served.holders, roots);
    let protector = Protector::new(primary, files.clone(), undo_scope.clone());
    let origin =
        resumed.as_ref().map(|kept| kept.origin(&Journal::new(&undo_scope))).transpose()?;
    if let Some((origin, kept)) = origin.as_ref().zip(resumed.as_mut()) {
        protector.resume_streams(origin, kept.take_over()?)?;
    }
    let invocation = Invocation {
        arguments,
        environment: std::env::vars_os().collect(),
        working_directory: std::env::current_dir().unwrap_or_else(|_| "/".into()).into(),
        limits: limits.clone(),
        served: served.directories.clone(),
        began_at_home: served.began_at_home,
        stores: undo_scope.stores().0.into_iter().map(Into::into).collect(),
    };
    let offer = |(program, part): (_, &Part)| {
        programs::offer(&files, program, [&options.genv[..], &part.env].concat())
    };
    // What lies in one of the job's directories is home's, like all else there.
    let is_nodes_own = |path: &PathBuf| {
        let real = path.canonicalize().unwrap_or_else(|_| path.clone());
        !files.roots().any(|root| real.starts_with(root))
    };
    let context = Context {
        scratch: scratch.into_iter().filter(is_nodes_own).map(|it| Scratch::named(&it)).collect(),
        environment,
        limits,
        baseline: options.cpu_baseline,
        user: rustix::process::geteuid().as_raw(),
        began_at_home: served.began_at_home,
        shares: Vec::new(),
        undo_scope,
        mount_table: MountTable::of_this_host()?,
        programs: programs.iter().zip(parts).map(offer).collect::<anyhow::Result<_>>()?,
    };
    let console = Console::start(client, context, files.clone(), served, primary);

    let name = options.name.clone().unwrap_or_else(|| default_name(&programs[0]));
    let own = client.mesh().id();
    // Only a new job's options count: `set` may have changed them since, and what they name may be gone.
    let spec = match (&primary.inherited, &resumed) {
        (Some(job), _) => job.spec().clone(),
        (None, Some(kept)) => {
            let allowances = kept.allowances().clone().into();
            JobSpec { name, console: own, allocation, allowances, ..kept.job().spec().clone() }
        }
        (None, None) => JobSpec {
            snapshots: options.snapshots,
            allocation,
            allowances: options.allowances()?.into(),
            name,
            console: own,
            settings: RankSettings {
                elastic: options.elastic.is_some(),
                sends: SendMode::from(options.sends),
                send_timeout: options.send_timeout,
                ranks_per_host: options.ranks_per_host,
                history,
            },
            programs,
        },
    };
    let (custodian, calls) = Custodian::new(client, primary, invocation, resumed);
    // A daemon that is told to end does so, and a standby takes over.
    let mut signals =
        primary.daemon.is_none().then(|| Signals::catch(&RANKS_SIGNALS)).transpose()?;
    let job = match &primary.inherited {
        None => {
            let founder = (primary.daemon.as_deref(), origin.clone());
            match create(client, (spec, seats), founder, options, waiting, &mut signals).await? {
                Created::Job(job) => job,
                Created::Interrupted(status) => return Ok(status),
            }
        }
        Some(job) => job.clone(),
    };
    // A daemon may not command the former job's nodes, so its sponsor does.
    let clearing = origin.filter(|_| primary.daemon.is_none()).map(|origin| {
        let client = client.clone();
        tokio::spawn(async move { clear_live_shelves(&client, &origin.job).await })
    });
    let _stderr_capture = match &primary.daemon {
        None => StderrCapture::start_if_in_file(&primary.transcriber)?,
        Some(_) => None,
    };
    let attendant =
        attendant::Attendant::start(client, &job, console.parted.clone(), files.clone())?;
    tokio::spawn(advice::watch(client.mesh().clone(), client.watch(job.clone()), files));
    tokio::spawn(custodian.clone().serve(calls, client.watch(job.clone())));
    console.follow(&job);
    let job = protector.inherit(client, &console, job).await;
    primary.take_over(client, &job).await?;
    let interrupted = async {
        match signals {
            Some(signals) => Ok(supervise::pass_signals(client, job.id(), signals).await),
            None => std::future::pending().await,
        }
    };
    let status = tokio::select! {
        status = supervise::until_closed(client, job.clone(), (&console, primary), &protector, &custodian) => status,
        status = interrupted => status,
    };
    primary.transcriber.print_held_output().await;
    let status = status?;
    attendant.finish().await;
    futures::future::OptionFuture::from(clearing).await;
    record.map(|record| record.ended(status.into(), options.elastic.is_some())).transpose()?;
    Ok(status)
}

/// How many ranks each program has.
fn sizes(options: &Options, parts: &[Part]) -> anyhow::Result<Vec<u32>> {
    let Placement { hosts, ppn, .. } = &options.placement;
    parts.iter().map(|part| part.ranks.map_or_else(|| hosts::slots(hosts, *ppn), Ok)).collect()
}

/// The seats of the first epoch, and the job's allocation.
async fn place(
    client: &Client,
    cluster: &Cluster,
    options: &Options,
    sizes: &[u32],
    waiting: &mut Waiting,
) -> anyhow::Result<(Vec<Seat>, BTreeSet<NodeId>)> {
    let Placement { on, hosts, ppn, wait, former, is_unattended, .. } = &options.placement;
    let named = on.iter().filter_map(|share| cluster.domain_named(&share.domain).ok());
    let wanted: Vec<_> = named.map(|domain| domain.id).chain([DomainId::HOME]).collect();
    let attempt = async || {
        // A job keeps its name for a while after its `run` was killed.
        if let Some(name) = wait.and(options.name.as_ref())
            && let Err(obstacle) = check_name(client, name).await
        {
            return Ok(Err(obstacle));
        }
        let pool = causeway_fleet::pool(&client.domains(&wanted).await?, None);
        if let Some(job) = former {
            // A burst's bounds have ended with its job, and nobody is there to give them again.
            let is_homebound = *is_unattended
                && client.offer(job.id(), None).await?.is_some_and(|view| {
                    let bounds = view.offer.burst.bounds;
                    bounds.until.is_some() || bounds.budget.is_some()
                });
            let seats = hosts::as_before(&pool, job, &options.placement, is_homebound, sizes);
            return Ok(seats.map(|seats| (seats, job.spec().allocation.clone())));
        }
        let seats = match hosts.is_empty() && ppn.is_none() {
            true => pool.first_seats(on, sizes).map_err(Into::into),
            false => hosts::deal(&pool, hosts, *ppn, sizes),
        };
        Ok(seats.map(|seats| (seats, hosts::allocation(&pool, hosts))))
    };
    waiting.retry(attempt).await
}

fn default_name(program: &Program) -> String {
    let name = Path::new(&program.path).file_name().unwrap_or_default().to_string_lossy();
    name.chars()
        .map(|letter| if letter.is_ascii_alphanumeric() { letter } else { '_' })
        .take(40)
        .collect()
}

enum Created {
    Job(Arc<Job>),
    /// A signal came first, and this is the status with which to leave.
    Interrupted(u8),
}

/// A name that the user did not choose gives way to a live job that has it.
async fn create(
    client: &Client,
    (spec, seats): (JobSpec, Vec<Seat>),
    (daemon, origin): (Option<&Daemon>, Option<Arc<Origin>>),
    options: &Options,
    waiting: &mut Waiting,
    signals: &mut Option<Signals>,
) -> anyhow::Result<Created> {
    let (mut name, may_rename) = (spec.name.clone(), options.name.is_none());
    let attempt = async || loop {
        if let Some(status) = signals.as_mut().and_then(Signals::interruption) {
            return Ok(Ok(Created::Interrupted(status)));
        }
        let creation = Creation {
            spec: JobSpec { name: name.clone(), ..spec.clone() },
            seats: seats.clone(),
            site: daemon.map(Daemon::site),
            origin: origin.clone(),
            is_queued: !may_rename && options.placement.wait.is_some(),
        };
        let created = match daemon {
            Some(daemon) => sponsor::ask(client, daemon.sponsor(), creation).await,
            None => creation.submit(client, false).await,
        };
        match created {
            Err(error) if may_rename && error.to_string() == name_taken(&name) => {
                name = format!("{}-{:04x}", spec.name, rand::random::<u16>());
            }
            // Another job that waited for the name has got it first.
            Err(error) if error.to_string() == name_taken(&name) => return Ok(Err(error)),
            created => return created.map(|job| Ok(Created::Job(job))),
        }
    };
    waiting.retry(attempt).await
}
