//! Holds the table of claims on temporary names, for the ranks of hosts that have parted.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use causeway_access::{Claimant, Claims, Table};
use causeway_agent::console::{
    Holdings, Site, TEMPORARY_SERVICE, TemporaryQuestion, ToTable, vouch_for_nodes,
};
use causeway_membership::Job;
use causeway_mesh::{Mesh, Stream};
use causeway_wire::{DomainId, Lane, MemberId, NodeId, Seat, codec};
use futures::future::join_all;
use serde::de::DeserializeOwned;
use tokio::sync::{OnceCell, watch};

use crate::primary::Primary;
use crate::transcriber::Transcriber;

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// In a detached job's spool: the claims of the ranks that have left, whose nodes may have gone too.
const LEAVERS_FILE: &str = "claims-of-leavers";

pub struct ClaimsService {
    mesh: Mesh,
    transcriber: Arc<Transcriber>,
    table: Mutex<Table>,
    job: watch::Sender<Option<Arc<Job>>>,
    holdings: watch::Sender<Holdings>,
    /// Set once the table has all that earlier consoles have granted.
    rebuilt: OnceCell<()>,
    leavers_file: Option<PathBuf>,
    /// What that holds.
    saved: Mutex<Vec<(Claimant, Claims)>>,
    /// The directories of which all nodes have been told that a rank leaves them.
    parted: tokio::sync::Mutex<Vec<Site>>,
}

/// Puts one question to a node's agent.
pub async fn ask_node<T: DeserializeOwned>(
    mesh: &Mesh,
    node: NodeId,
    question: &TemporaryQuestion,
) -> io::Result<T> {
    let (mut reader, mut writer) = mesh.connect(node.0, TEMPORARY_SERVICE, Lane::Small).messages();
    writer.send(question).await?;
    let answer: Vec<u8> = reader.expect().await?;
    codec::decode(&answer)
}

/// A rank that has died or left has files to deliver from its last seat, for as long as the job holds that node.
fn held_seats(job: &Job, earlier: &[Seat]) -> Vec<Seat> {
    let mut routes = BTreeSet::new();
    let is_last =
        |it: &&Seat| job.seat(it.member).is_none() && routes.insert((it.node, it.host.node));
    let seats = job.map().seats().iter().chain(job.leavers().map(|leaver| &leaver.seat));
    seats
        .chain(earlier.iter().filter(is_last))
        .filter(|seat| job.hosts().contains(&seat.node))
        .copied()
        .collect()
}

impl ClaimsService {
    pub fn new(mesh: &Mesh, primary: &Primary) -> Self {
        let spool = primary.daemon.as_ref().and_then(|daemon| daemon.site().spool);
        let holdings = watch::Sender::default();
        vouch_for_nodes(mesh, primary.store.clone(), holdings.subscribe());
        Self {
            mesh: mesh.clone(),
            transcriber: primary.transcriber.clone(),
            table: Mutex::default(),
            job: watch::Sender::default(),
            holdings,
            rebuilt: OnceCell::new_with(primary.inherited.is_none().then_some(())),
            leavers_file: spool.map(|spool| PathBuf::from(spool).join(LEAVERS_FILE)),
            saved: Mutex::default(),
            parted: Default::default(),
        }
    }

    pub fn follow(&self, job: &Job) -> io::Result<()> {
        self.holdings.send_modify(|held| {
            *held = Holdings { nodes: job.hosts().clone(), seats: held_seats(job, &held.seats) }
        });
        self.job.send_replace(Some(Arc::new(job.clone())));
        self.save_leavers(job)
    }

    pub async fn serve(&self, stream: Stream) -> io::Result<()> {
        let domain = stream.peer().domain();
        let (mut reader, mut writer) = stream.messages();
        let answer = match reader.expect().await? {
            ToTable::Restate(all) => codec::encode(&self.restate(all)),
            ToTable::Apply(application) => {
                self.rebuild().await?;
                let member = MemberId(application.claimant.member);
                let ruling = application.put_to(&mut self.table.lock().unwrap());
                let job = self.job().await;
                if job.map().seat(member).is_none() {
                    self.save_leavers(&job)?;
                }
                codec::encode(&ruling)
            }
            ToTable::Outdated(mut inputs) => {
                self.rebuild().await?;
                let table = self.table.lock().unwrap();
                inputs.retain(|(name, directory)| table.is_written_elsewhere(name, *directory));
                codec::encode(&Vec::from_iter(inputs.into_iter().map(|(name, _)| name)))
            }
            ToTable::Kept { text, is_loss } => {
                if is_loss {
                    self.transcriber.enter(crate::transcript::Entry::FilesFailed);
                }
                let (transcriber, text) =
                    (self.transcriber.clone(), text.replace(char::is_control, "?"));
                codec::encode(&tokio::task::spawn_blocking(move || transcriber.say(text)).await?)
            }
            ToTable::Part(sites) => codec::encode(&self.part(domain, sites).await),
        };
        writer.send(&answer).await?;
        while reader.receive().await?.is_some() {}
        Ok(())
    }

    fn restate(&self, all: Vec<(Claimant, Claims)>) {
        let mut table = self.table.lock().unwrap();
        all.into_iter().for_each(|(claimant, claims)| table.restate(claimant, claims));
    }

    async fn job(&self) -> Arc<Job> {
        let job = self.job.subscribe().wait_for(Option::is_some).await.map(|job| job.clone());
        job.ok().flatten().expect("this holds the sender")
    }

    /// Nothing, once the node runs none of the job's ranks.
    async fn ask_while_there<T: DeserializeOwned>(
        &self,
        node: NodeId,
        question: &TemporaryQuestion,
    ) -> Option<T> {
        let answer = async {
            loop {
                match ask_node(&self.mesh, node, question).await {
                    Ok(answer) => return answer,
                    Err(_) => tokio::time::sleep(RETRY_DELAY).await,
                }
            }
        };
        let mut job = self.job.subscribe();
        let has_gone =
            |job: &Option<Arc<Job>>| job.as_ref().is_some_and(|it| !it.hosts().contains(&node));
        tokio::select! {
            answer = answer => Some(answer),
            () = async { drop(job.wait_for(has_gone).await) } => None,
        }
    }

    async fn rebuild(&self) -> io::Result<()> {
        let rebuild = async || {
            let (job, file) = (self.job().await, self.leavers_file.as_ref());
            if let Some(file) = file.filter(|file| file.exists()) {
                self.restate(codec::decode(&std::fs::read(file)?)?);
            }
            let question = TemporaryQuestion::Claims(job.id());
            let answers = job.hosts().iter().map(|&node| self.ask_while_there(node, &question));
            join_all(answers).await.into_iter().flatten().for_each(|all| self.restate(all));
            Ok(())
        };
        self.rebuilt.get_or_try_init(rebuild).await.map(drop)
    }

    /// Has every node that shares one of these directories claim its names from now on.
    async fn part(&self, domain: DomainId, mut sites: Vec<Site>) -> Result<(), String> {
        let (mut parted, job) = (self.parted.lock().await, self.job().await);
        sites.retain(|site| !parted.contains(site));
        if sites.is_empty() {
            return Ok(());
        }
        let nodes = job.map().seats().iter().map(|seat| seat.node);
        let nodes: BTreeSet<_> = nodes.filter(|node| node.domain() == domain).collect();
        let question = TemporaryQuestion::Part(job.id(), sites.clone());
        let answers = nodes.into_iter().map(|node| self.ask_while_there(node, &question));
        join_all(answers).await.into_iter().flatten().collect::<Result<(), String>>()?;
        parted.extend(sites);
        Ok(())
    }

    fn save_leavers(&self, job: &Job) -> io::Result<()> {
        let Some(file) = self.leavers_file.as_ref().filter(|_| self.rebuilt.initialized()) else {
            return Ok(());
        };
        let (table, mut saved) = (self.table.lock().unwrap(), self.saved.lock().unwrap());
        let leavers = table.members().filter(|&member| job.map().seat(MemberId(member)).is_none());
        let leavers: Vec<_> = leavers.filter_map(|member| table.claims_of(member)).collect();
        if leavers != *saved {
            let mut draft = tempfile::NamedTempFile::new_in(file.parent().unwrap_or(file))?;
            io::Write::write_all(&mut draft, &codec::encode(&leavers))?;
            draft.as_file().sync_all()?;
            draft.persist(file)?;
            *saved = leavers;
        }
        Ok(())
    }
}
