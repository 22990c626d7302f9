//! Answers keepers and other agents about this node's temporary directories.

use std::rc::Rc;

use anyhow::{Context, ensure};
use causeway_mesh::{MessageReader, Stream};
use causeway_temporary::{Journal, Report, Request, Ticket, Topic};
use causeway_wire::{JobId, NodeId, Role, codec};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::task::spawn_blocking;

use crate::agent::Agent;

/// A [`Question`], and a [`Report`] for an answer.
pub const SERVICE: &str = "temporary";

#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub job: JobId,
    /// Without one, both nodes must be the job's.
    pub ticket: Option<Ticket>,
    pub topic: Topic,
}

/// A keeper asks again if it gets no answer.
pub async fn keeper(agent: Rc<Agent>, stream: UnixStream) -> anyhow::Result<()> {
    let pid = stream.peer_cred()?.pid().map(|pid| pid as u32);
    let (reader, mut writer) = stream.into_split();
    let (id, request) = MessageReader::new(reader).expect().await?;
    let job = agent.find(id).context("a keeper asks about a job that is not here")?;
    let answer = match request {
        Request::Inquire(inquiry) => codec::frame(&job.inquire(*inquiry).await),
        Request::AccessList(message) => {
            let journal = job.temporary_journal(job.setting().await?).beside(pid);
            codec::frame(&spawn_blocking(move || journal.serve_access_list(&message)).await?)
        }
    };
    Ok(writer.write_all(&answer).await?)
}

pub async fn node(agent: Rc<Agent>, stream: Stream) -> anyhow::Result<()> {
    let peer = stream.peer();
    ensure!(peer.role() == Role::Agent, "{peer:?} may not ask about temporary files");
    let (mut reader, mut writer) = stream.messages();
    let Question { job, ticket, topic } = reader.expect().await?;
    let key = agent.node.state.ticket_key()?;
    let journal = match agent.find(job) {
        Some(job) if job.replica().await.hosts().contains(&NodeId(peer)) => {
            Some(job.temporary_journal(job.setting().await?))
        }
        _ => ticket.and_then(|ticket| ticket.redeem(&key)).map(Journal::new),
    };
    let report = move || journal.map_or(Report::default(), |it| it.report(&topic));
    Ok(writer.send(&spawn_blocking(report).await?).await?)
}
