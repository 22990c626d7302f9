//! Answers keepers, other agents and consoles about this node's temporary directories.

use std::collections::BTreeSet;
use std::rc::Rc;

use anyhow::{Context, ensure};
use causeway_keeper::LateSignal;
use causeway_membership::CopyId;
use causeway_mesh::{MessageReader, Stream};
use causeway_mover::SystemV;
use causeway_temporary::{
    Answer, DiskTopic, Journal, ObjectName, Original, Piece, Refusal, Request, Sender, Ticket,
    Topic, serve_owner,
};
use causeway_watch::ProcessStatus;
use causeway_wire::{AttemptId, DomainId, Host, HostId, JobId, MemberId, NodeId, Role, codec};
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::task::spawn_blocking;

use crate::agent::Agent;
use crate::console::{Right, Sight, TEMPORARY_SERVICE, TemporaryQuestion, is_vouched_for};
use crate::job::LocalJob;

/// An agent sends a job's number and console and a [`Question`], and gets the bytes of its answer. It gets nothing
/// while it is not known to be in that job.
pub const SERVICE: &str = TEMPORARY_SERVICE;

#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    /// The answer is a [`Report`](causeway_temporary::Report).
    Name(Ticket, Topic),
    /// The answer is that of [`Journal::receive`].
    Deliver(Ticket, Sender, Vec<Piece>),
    /// The answer says whether this member has a process with this pid on the node.
    Lives(MemberId, u32),
    /// The answer is that of [`has_object`].
    HasObject(Ticket, u8, ObjectName),
    /// They have reached the member's old copy during its move. The answer is empty.
    LateSignals(MemberId, Vec<LateSignal>),
    /// The answer says whether the node has a process with this pid.
    HasProcess(Ticket, u32),
    /// The answer is that of [`Journal::find_changed`].
    Originals(Ticket, Vec<Original>),
    /// A record for this host's [`DiskList`](causeway_temporary::DiskList). The answer is a [`Heard`].
    OtherDisk(Host, Vec<u8>),
    /// The answer is a [`DiskReport`](causeway_temporary::DiskReport).
    OwnDisk(Ticket, DiskTopic),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Heard {
    /// See [`DiskList::add_foreign`](causeway_temporary::DiskList::add_foreign).
    pub contends: bool,
    /// Where this node knows the host's ranks to be, or to be going. The teller may not have heard of a move.
    pub nodes: BTreeSet<NodeId>,
}

/// Threads, the kernel's own tasks and processes that have ended do not count.
pub fn has_process(pid: u32) -> bool {
    ProcessStatus::read(pid)
        .is_ok_and(|status| status.number("Tgid") == Some(pid) && status.field("VmSize").is_some())
}

/// Whether the node has this System V object. One that goes with a rank's old copy does not count.
pub fn has_object(kind: u8, name: ObjectName, is_a_ranks: impl FnOnce(i32) -> bool) -> bool {
    let find = |kind: SystemV| match name {
        ObjectName::Key(key) => kind.find(key),
        ObjectName::Id(id) => kind.exists(id).then_some(id),
    };
    SystemV::from_number(kind).and_then(find).is_some_and(|id| !is_a_ranks(id))
}

/// A keeper asks again if it gets no answer.
pub async fn keeper(agent: Rc<Agent>, stream: UnixStream) -> anyhow::Result<()> {
    let (reader, mut writer) = stream.into_split();
    let (id, request) = MessageReader::new(reader).expect().await?;
    let job = agent.find(id).context("a keeper asks about a job that is not here")?;
    let answer = match request {
        Request::Claim(application, question) => {
            let report = async { job.temporary.ask_origin(*question?).await };
            let (ruling, report) = tokio::join!(job.temporary.apply(application), report);
            codec::frame(&Answer { ruling: ruling?, report })
        }
        Request::Lives { member, pid } => {
            codec::frame(&job.temporary.lives_anywhere(MemberId(member), pid).await)
        }
        Request::HasObject(origin, kind, name) => {
            codec::frame(&job.temporary.origin_has_object(*origin, kind, name).await)
        }
        Request::HasNeighbours(member) => {
            codec::frame(&!job.processes.neighbours(MemberId(member)).await.is_empty())
        }
        Request::IsNeighboursId { member, id } => {
            codec::frame(&job.processes.is_neighbours_id(MemberId(member), id).await)
        }
        Request::Signal { member, made_by, shared } => {
            let sender = CopyId { member: MemberId(member), made_by: AttemptId(made_by) };
            codec::frame(&job.processes.tie_by_signal(sender, shared).await)
        }
        Request::Forward { member, made_by, call } => {
            let sender = CopyId { member: MemberId(member), made_by: AttemptId(made_by) };
            return job.processes.forward_signal(sender, call, writer).await;
        }
        Request::HasProcess(origin, pid) => {
            codec::frame(&job.temporary.origin_has_process(*origin, pid).await)
        }
        Request::Originals(origin, originals) => {
            codec::frame(&job.temporary.ask_about_originals(*origin, originals).await)
        }
        Request::WritesOwnDisk { member, record } => {
            codec::frame(&job.temporary.tell_of_write(MemberId(member), record).await)
        }
        Request::OwnDisk(question) => {
            codec::frame(&job.temporary.ask_about_own_disk(*question).await)
        }
        Request::Owner(path, new) => {
            codec::frame(&spawn_blocking(move || serve_owner(path.as_ref(), new)).await?)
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
    let (id, console, question): (JobId, HostId, _) = reader.expect().await?;
    let (job, mesh, node) = (agent.find(id), &agent.node.mesh, NodeId(peer));
    let redeem = |ticket: Ticket| {
        ticket.redeem(&agent.node.ticket_key).map(|it| Journal::new(it).beside(Default::default()))
    };
    if let Question::Name(ticket, _)
    | Question::Originals(ticket, _)
    | Question::OwnDisk(ticket, _)
    | Question::HasProcess(ticket, _) = &question
        && let Some(journal) = redeem(ticket.clone())
        && !is_held_by(job.as_deref(), journal.layout.store_name(), node)
        && !agent.askers.admit(mesh, console, journal.layout.store_name(), node).await
    {
        return Ok(writer.send(&None::<Vec<u8>>).await?);
    }
    let answer = match question {
        Question::Name(ticket, topic) => {
            let journal = redeem(ticket);
            let report = move || journal.map(|it| it.reporter().report(&topic)).unwrap_or_default();
            codec::encode(&spawn_blocking(report).await?)
        }
        Question::OwnDisk(ticket, topic) => {
            let (journal, at_home) = (redeem(ticket), peer.domain() == DomainId::HOME);
            let report = move || journal.map(|it| it.reporter().report_own_disk(&topic, at_home));
            codec::encode(&spawn_blocking(report).await?.unwrap_or_default())
        }
        Question::Originals(ticket, originals) => {
            let journal = redeem(ticket);
            codec::encode(
                &spawn_blocking(move || journal?.reporter().find_changed(&originals)).await?,
            )
        }
        Question::HasProcess(ticket, pid) => {
            let may_ask = ticket.redeem(&agent.node.ticket_key).is_some();
            codec::encode(&(may_ask && has_process(pid)))
        }
        Question::Deliver(ticket, sender, pieces) => {
            let journal = match redeem(ticket) {
                Some(it)
                    if is_vouched_for(
                        mesh,
                        console,
                        it.layout.store_name(),
                        node,
                        Right::Deliver,
                    )
                    .await? =>
                {
                    Ok(it)
                }
                Some(_) => {
                    Err(Refusal::Failed("the job's console does not know the sender".into()))
                }
                // Another node has had this number, as in an earlier allocation.
                None => Err(Refusal::Homeless),
            };
            let receive = move || journal?.delivery().receive(&sender, pieces);
            codec::encode(&spawn_blocking(receive).await?)
        }
        Question::Lives(member, pid) => {
            codec::encode(&job.is_some_and(|job| job.processes.lives(member, pid)))
        }
        Question::HasObject(ticket, kind, name) => {
            let may_ask = ticket.redeem(&agent.node.ticket_key).is_some();
            let is_a_ranks = |id| job.is_some_and(|job| job.processes.have_made(kind, id));
            codec::encode(&(may_ask && has_object(kind, name, is_a_ranks)))
        }
        Question::OtherDisk(host, record) => {
            let mut heard = Heard::default();
            if let Some(job) = job {
                let is_held = job.scope.replica().await.hosts().contains(&node);
                ensure!(is_held, "{peer:?} has no rank of job {id}");
                heard = job.temporary.note_foreign_write(host, &record).await?;
            }
            codec::encode(&heard)
        }
        Question::LateSignals(member, signals) => {
            let job = job.context("signals have come for a job that is not here")?;
            job.processes.accept_late_signals(NodeId(peer), member, signals).await;
            codec::encode(&())
        }
    };
    Ok(writer.send(&Some(answer)).await?)
}

/// Whether this node can see for itself that the job with this store holds another.
fn is_held_by(job: Option<&LocalJob>, store: &str, node: NodeId) -> bool {
    job.is_some_and(|job| {
        job.setup.known_setting().is_some_and(|it| it.context.undo_scope.store == store)
            && job.scope.replica().now_or_never().is_some_and(|it| it.hosts().contains(&node))
    })
}

async fn console(agent: Rc<Agent>, stream: Stream) -> anyhow::Result<()> {
    let peer = stream.peer();
    let (mut reader, mut writer) = stream.messages();
    let find = async |id| {
        let job = agent.find(id).context("the job is not here yet")?;
        let console = job.scope.replica().await.console();
        ensure!(peer.commands_job_of(console), "{peer:?} may not ask about job {id}");
        Ok(job)
    };
    let answer = match reader.expect().await? {
        TemporaryQuestion::Sees(mut shares) => {
            let is_at_home = agent.node.follower.node().domain() == DomainId::HOME;
            let look = move || {
                shares.retain(|share| share.is_here(is_at_home));
                let host_name = rustix::system::uname().nodename().to_bytes().into();
                Sight { host_name, seen: shares.iter().map(|share| share.path().into()).collect() }
            };
            codec::encode(&spawn_blocking(look).await?)
        }
        TemporaryQuestion::Claims(id) => codec::encode(&find(id).await?.temporary.all_claims()?),
        TemporaryQuestion::Part(id, sites) => {
            let parted = find(id).await?.temporary.part_if_shared(&sites).await;
            codec::encode(&parted.map_err(|error| format!("{error:#}")))
        }
    };
    Ok(writer.send(&answer).await?)
}
