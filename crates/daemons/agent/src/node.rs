//! The agent's start, and the loop that hands each event to its job.

mod ending;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::rc::Rc;

use anyhow::{Context, bail};
use causeway_files::listener::Listener;
use causeway_files::{Fetcher, Warehouse};
use causeway_membership::Jobs;
use causeway_membership_driver::{Capacity, Follower};
use causeway_mesh::{Cluster, Mesh};
use causeway_mover::Mover;
use causeway_transport::handshake::Tls;
use causeway_wire::{DomainId, JobId, Role, codec};

use tokio::sync::Notify;
use tokio::time::Instant;

use crate::images::{self, Images};
use crate::job::LocalJob;
use crate::state::{self, Kept, State};
use crate::switch::Switch;
use crate::{Gauges, inquiry, mount, moving, rank};

pub struct Options {
    pub cluster: Cluster,
    pub domain: DomainId,
    pub name: String,
    pub state_directory: PathBuf,
    /// Where to install the MPI library. With the same path on every node, a move need not carry it.
    pub library_directory: PathBuf,
    /// The cores to offer, if not all that the agent may use.
    pub cores: Option<u32>,
}

pub struct Node {
    pub cores: u32,
    pub topology: causeway_cores::Topology,
    pub state: State,
    pub library_directory: PathBuf,
    pub mesh: Mesh,
    /// For the handshakes that give ranks their keys.
    pub tls: Tls,
    pub follower: Follower,
    pub switch: Switch,
    pub mover: Mover,
    pub images: Images,
    pub warehouse: Warehouse,
    pub fetcher: Fetcher,
    jobs: RefCell<BTreeMap<JobId, Rc<LocalJob>>>,
    job_added: Notify,
    /// When a keeper last had a signal that was meant for its rank.
    pub keeper_signalled: Cell<Option<Instant>>,
}

/// Runs an agent until its process is killed, and calls `started` once it is on the mesh. It needs a local runtime.
pub async fn run(
    options: Options,
    started: impl AsyncFnOnce(&Mesh, Gauges) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let node = Rc::new(Node::start(options).await?);
    started(&node.mesh, Gauges::start(node.clone())).await?;
    node.recover_images().await;
    for (job, kept) in node.state.keepers()? {
        match kept {
            Kept::Rank(copy) => node.job(job).recover(copy),
            Kept::Mount => node.job(job).recover_mount()?,
        }
    }
    let data_path = tokio::spawn(node.switch.clone().pump(node.mesh.clone()));
    tokio::select! {
        result = node.serve() => result,
        ended = data_path => bail!("the data path stopped: {ended:?}"),
        () = ending::catch(&node)? => bail!("a signal has ended the agent"),
    }
}

impl Node {
    async fn start(options: Options) -> anyhow::Result<Self> {
        let state = State::open(&options.state_directory)?;
        let library_directory = state::private_directory(&options.library_directory)?;
        let mover = Mover::new(state.directory()).context("cannot install the restorer")?;
        let machine = rustix::system::sysinfo();
        let cores = options.cores.unwrap_or(std::thread::available_parallelism()?.get() as u32);
        let memory_bytes = machine.totalram * u64::from(machine.mem_unit);
        let capacity =
            Capacity { cores, memory_bytes, cpu_features: codec::encode(&mover.platform()) };
        let recalled = crate::process::recall_bookmarks(&state).await?;
        let mesh = Mesh::join(&options.cluster, Role::Agent, options.domain, &options.name).await?;
        Ok(Self {
            tls: rank::keys::credentials(&options.cluster, options.domain)?,
            follower: Follower::start(&mesh, capacity, state.directory(), recalled)?,
            warehouse: Warehouse::new(mover.store()),
            fetcher: Fetcher::start(&mesh),
            switch: Switch::default(),
            images: Images::default(),
            jobs: RefCell::default(),
            job_added: Notify::new(),
            keeper_signalled: Cell::default(),
            topology: causeway_cores::Topology::detect(cores),
            cores,
            state,
            library_directory,
            mesh,
            mover,
        })
    }

    async fn serve(self: &Rc<Self>) -> anyhow::Result<()> {
        let ranks = Listener::bind(&self.state.rank_socket())?;
        let mounts = Listener::bind(&self.state.mount_socket())?;
        causeway_membership_driver::drain::listen(self.follower.clone(), self.mesh.name().into())?;
        let mut moves = self.mesh.listen(causeway_mover::SERVICE);
        let mut keys = self.mesh.listen(rank::keys::SERVICE);
        let mut images = self.mesh.listen(images::SERVICE);
        let mut turns = self.mesh.listen(crate::turns::SERVICE);
        let mut inquiries = self.mesh.listen(causeway_wire::inquiry::SERVICE);
        let mut questions = self.mesh.listen(causeway_wire::inquiry::NODE_SERVICE);
        let mut consoles = self.mesh.listen(crate::consoles::SERVICE);
        let (mut jobs, mut reach) = (self.follower.jobs(), self.mesh.reach());
        jobs.mark_changed();
        loop {
            tokio::select! {
                Ok(()) = jobs.changed() => jobs.borrow_and_update().iter().for_each(|jobs| self.follow(jobs)),
                Ok(()) = reach.changed() => self.jobs.borrow().values().for_each(|job| job.touch()),
                stream = ranks.accept() => attend(rank::serve(self.clone(), stream)),
                stream = mounts.accept() => attend(mount::serve(self.clone(), stream)),
                stream = moves.accept() => attend(moving::serve(self.clone(), stream)),
                stream = keys.accept() => attend(rank::keys::serve(self.clone(), stream)),
                stream = images.accept() => attend(images::serve(self.clone(), stream)),
                stream = consoles.accept() => attend(crate::consoles::serve(stream)),
                stream = turns.accept() => attend(crate::turns::serve(self.clone(), stream)),
                stream = inquiries.accept() => attend(inquiry::serve(self.clone(), stream)),
                stream = questions.accept() => attend(inquiry::serve_node(self.clone(), stream)),
            }
        }
    }

    pub fn has_jobs(&self) -> bool {
        !self.jobs.borrow().is_empty()
    }

    pub fn all_jobs(&self) -> Vec<Rc<LocalJob>> {
        self.jobs.borrow().values().cloned().collect()
    }

    pub fn find(&self, id: JobId) -> Option<Rc<LocalJob>> {
        self.jobs.borrow().get(&id).cloned()
    }

    pub async fn wait_for(&self, id: JobId) -> Rc<LocalJob> {
        loop {
            match self.find(id) {
                Some(job) => return job,
                None => self.job_added.notified().await,
            }
        }
    }

    fn job(self: &Rc<Self>, id: JobId) -> Rc<LocalJob> {
        let add = || {
            self.job_added.notify_waiters();
            LocalJob::new(self.clone(), id)
        };
        self.jobs.borrow_mut().entry(id).or_insert_with(add).clone()
    }

    fn follow(self: &Rc<Self>, jobs: &Jobs) {
        self.jobs
            .borrow_mut()
            .extract_if(.., |id, _| !jobs.contains_key(id))
            .for_each(|(_, job)| job.disown());
        self.retain_images(|id| jobs.contains_key(&id));
        for (&id, replica) in jobs {
            let older = self.find(id).filter(|job| job.is_superseded_by(replica));
            older.iter().for_each(|_| drop(self.jobs.borrow_mut().remove(&id)));
            let job = self.job(id);
            older.into_iter().for_each(|older| job.succeed(older));
            job.replica.send_replace(Some(replica.clone()));
            job.touch();
        }
    }
}

fn attend(connection: impl Future<Output = anyhow::Result<()>> + 'static) {
    tokio::task::spawn_local(async {
        if let Err(error) = connection.await {
            tracing::info!("{error:#}");
        }
    });
}
