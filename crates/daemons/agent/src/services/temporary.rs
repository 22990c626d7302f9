//! Answers keepers and other agents about this node's temporary directories.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::rc::Rc;

use anyhow::{Context, ensure};
use causeway_mesh::{MessageReader, Stream};
use causeway_temporary::{
    Comparison, Intention, Journal, Reading, Removal, Report, Request, Root, Ticket, Topic,
};
use causeway_wire::{AttemptId, DomainId, JobId, NodeId, Role, codec};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::task::spawn_blocking;

use crate::agent::Agent;
use crate::console::{Sight, TEMPORARY_SERVICE, TemporaryQuestion};
use crate::job::LocalJob;

/// A job's number and a [`Question`], and then the bytes of its answer.
pub const SERVICE: &str = TEMPORARY_SERVICE;

#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    /// The answer is a [`Report`], and whether that is leased.
    Name(Box<NameQuestion>),
    /// With the members that the node runs. The answer says whether it had the name.
    Remove(Box<Removal>, BTreeSet<u32>),
    /// The answer is `()`.
    Revoke(OsString),
    /// The answer says whether this member has a process on the node.
    Lives(u32),
    /// The answer is that of [`Journal::compare`].
    Compare(Box<Comparison>),
    /// The answer is that of [`Journal::excerpt`].
    Read(Box<Reading>),
    /// A rank is about to leave a directory that the node may share. With an attempt, the node passes this on to the
    /// others. The answer is a `Result<(), String>`.
    Guard(Option<AttemptId>),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct NameQuestion {
    /// Without one, both nodes must be the job's.
    pub ticket: Option<Ticket>,
    /// Those that the rank began with.
    pub roots: Vec<Root>,
    pub topic: Topic,
    pub intention: Intention,
    pub wants_lease: bool,
}

/// A keeper asks again if it gets no answer.
pub async fn keeper(agent: Rc<Agent>, stream: UnixStream) -> anyhow::Result<()> {
    let (reader, mut writer) = stream.into_split();
    let (id, request) = MessageReader::new(reader).expect().await?;
    let job = agent.find(id).context("a keeper asks about a job that is not here")?;
    let answer = match request {
        Request::Inquire(inquiry, intention) => {
            codec::frame(&job.temporary.inquire(*inquiry, intention).await)
        }
        Request::Revoke(holder, path) => {
            codec::frame(&job.temporary.revoke_name(holder, path).await)
        }
        Request::Remove(removal) => codec::frame(&job.temporary.remove_elsewhere(*removal).await),
        Request::Lives(member) => codec::frame(&job.temporary.lives_anywhere(member).await),
        Request::Compare(comparison) => codec::frame(&job.temporary.compare(*comparison).await),
        Request::Read(reading) => codec::frame(&job.temporary.read_excerpt(*reading).await),
        Request::Vacate(path) => codec::frame(&job.temporary.note_removal(path).await),
        Request::TakenOver { member, made_by } => {
            codec::frame(&job.temporary.note_takeover(member, made_by))
        }
        Request::DoubtFiles => {
            job.mount.doubt_input();
            codec::frame(&job.mount.refresh_mappings().await)
        }
        Request::AccessList(message, instances) => {
            let journal = job.temporary.journal(job.setup.setting().await?, &instances);
            codec::frame(&spawn_blocking(move || journal.serve_access_list(&message)).await?)
        }
    };
    Ok(writer.write_all(&answer).await?)
}

pub async fn node(agent: Rc<Agent>, stream: Stream) -> anyhow::Result<()> {
    let peer = stream.peer();
    if peer.role() == Role::Operator {
        return console(agent, stream).await;
    }
    ensure!(peer.role() == Role::Agent, "{peer:?} may not ask about temporary files");
    let (mut reader, mut writer) = stream.messages();
    let (id, question): (JobId, _) = reader.expect().await?;
    let job = agent.find(id);
    let answer = match question {
        Question::Name(question) => {
            let topic = question.topic.clone();
            let (report, is_leased) = report(&agent, job.clone(), NodeId(peer), *question).await?;
            let changes = match job {
                Some(job) if report.yields_lock(&topic) => {
                    job.mount.refresh_mappings().await;
                    Some(job.mount.changes_so_far())
                }
                job => job.and_then(|job| job.temporary.changes_before_removal(&topic.path)),
            };
            if let Some(changes) = changes {
                ensure!(changes.settled().await, "this node's changes are not home");
            }
            codec::encode(&(report, is_leased))
        }
        Question::Remove(removal, seated) => {
            let journal = journal_for(job, NodeId(peer), &removal.origin.sites).await?;
            let (key, ticket) = (agent.node.state.ticket_key()?, removal.origin.ticket.clone());
            let journal = journal.or_else(|| ticket.redeem(&key).map(Journal::new));
            let remove = move || journal.is_some_and(|it| it.remove_for(&removal, &seated));
            codec::encode(&spawn_blocking(remove).await?)
        }
        Question::Compare(comparison) => {
            let journal = journal_for(job, NodeId(peer), &comparison.origin.sites).await?;
            codec::encode(&spawn_blocking(move || journal?.compare(&comparison)).await?)
        }
        Question::Read(reading) => {
            let journal = journal_for(job.clone(), NodeId(peer), &reading.origin.sites).await?;
            let is_secret = match job.filter(|_| journal.is_some()) {
                Some(job) => Some(job.setup.setting().await?.secrecy()),
                None => None,
            };
            codec::encode(&spawn_blocking(move || journal?.excerpt(&reading, is_secret?)).await?)
        }
        Question::Revoke(path) => {
            codec::encode(&job.iter().for_each(|job| job.temporary.give_up_name(&path)))
        }
        Question::Lives(member) => {
            codec::encode(&job.is_some_and(|job| job.temporary.lives_here(member)))
        }
        Question::Guard(all) => codec::encode(
            &job.context("the job is not here yet")?.temporary.guard_sharers(all).await,
        ),
    };
    Ok(writer.send(&answer).await?)
}

async fn console(agent: Rc<Agent>, stream: Stream) -> anyhow::Result<()> {
    let (mut reader, mut writer) = stream.messages();
    let TemporaryQuestion::Sees(mut shares) = reader.expect().await?;
    let is_at_home = agent.node.follower.node().domain() == DomainId::HOME;
    let look = move || {
        shares.retain(|share| share.is_here(is_at_home));
        let host_name = rustix::system::uname().nodename().to_bytes().into();
        Sight { host_name, seen: shares.iter().map(|share| share.path().into()).collect() }
    };
    Ok(writer.send(&spawn_blocking(look).await?).await?)
}

/// Nothing, unless both nodes are the job's.
async fn journal_for(
    job: Option<Rc<LocalJob>>,
    asker: NodeId,
    roots: &[Root],
) -> anyhow::Result<Option<Journal>> {
    Ok(match job {
        Some(job) if job.scope.replica().await.hosts().contains(&asker) => {
            job.temporary.await_takeovers().await;
            Some(
                job.temporary
                    .journal(job.setup.setting().await?, &job.temporary.instances_for(roots)),
            )
        }
        _ => None,
    })
}

async fn report(
    agent: &Agent,
    job: Option<Rc<LocalJob>>,
    asker: NodeId,
    NameQuestion { ticket, roots, topic, intention, wants_lease }: NameQuestion,
) -> anyhow::Result<(Report, bool)> {
    let (key, may_lease) = (agent.node.state.ticket_key()?, wants_lease && ticket.is_none());
    let journal = journal_for(job, asker, &roots).await?;
    let journal = journal.or_else(|| ticket?.redeem(&key).map(Journal::new));
    let report = move |journal: Journal| {
        let is_leased = may_lease && journal.grant_lease(topic.path.as_ref(), asker);
        let report = journal.report(&topic, &intention);
        let is_leased = is_leased && !report.is_claimed();
        (report, is_leased)
    };
    Ok(spawn_blocking(|| journal.map(report).unwrap_or_default()).await?)
}
