//! Reads enough of each connection to find its job, and passes it on.

pub mod arrival;
pub mod temporary;

use std::rc::Rc;

use anyhow::{Context, bail};
use causeway_files::MountRequest;
use causeway_mesh::{MessageReader, Stream};
use causeway_wire::direct::KeyScope;
use causeway_wire::local::{TieAnswer, ToAgent, ToRank};
use causeway_wire::{AttemptId, JobId, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::time::timeout;

use crate::agent::Agent;
use crate::job::keys::HANDSHAKE_TIME_MAX;

pub async fn rank(agent: Rc<Agent>, stream: UnixStream) -> anyhow::Result<()> {
    let (reader, mut writer) = stream.into_split();
    let mut reader = MessageReader::new(reader);
    match reader.expect().await? {
        ToAgent::Hello { ticket, state } if let Some(job) = agent.find(ticket.job) => {
            job.ranks.serve((ticket, state), reader, writer).await
        }
        ToAgent::FenceWanted(job) if let Some(job) = agent.find(job) => {
            Ok(job.ranks.lend_fence(writer).await?)
        }
        ToAgent::Tie { job, copy, shared } => {
            let answer = match agent.find(job) {
                Some(job) => job.processes.tie(copy, shared).await,
                None => TieAnswer::Alone,
            };
            Ok(writer.write_all(&codec::encode(&answer)).await?)
        }
        ToAgent::Sigterm { job, copy, is_in_handler } => {
            agent.find(job).inspect(|job| job.processes.note_handler(copy, is_in_handler));
            Ok(())
        }
        // With no answer the rank asks again: a restarted agent may not have found its keeper yet.
        ToAgent::Failing { job, copy } => {
            if agent.find(job).is_some_and(|job| job.processes.note_failure(copy)) {
                writer.write_all(&[0]).await?;
            }
            Ok(())
        }
        ToAgent::Hello { .. } | ToAgent::FenceWanted(_) => {
            Ok(writer.write_all(&codec::frame(&ToRank::Orphaned)).await?)
        }
        _ => bail!("a rank did not say hello"),
    }
}

pub async fn mount(agent: Rc<Agent>, stream: UnixStream) -> anyhow::Result<()> {
    let mut reader = MessageReader::new(stream);
    let request = reader.expect().await?;
    let (stream, early) = reader.into_parts();
    let (MountRequest::Session(id)
    | MountRequest::Block(id, _)
    | MountRequest::Code(id, _)
    | MountRequest::Recall(id, _)
    | MountRequest::AppendTurn(id, _)
    | MountRequest::Ready(id)) = request;
    if let Some(job) = agent.find(id) {
        job.scope.clone().spawn(async move { job.mount.serve(request, stream, &early).await });
    }
    Ok(())
}

/// Another agent wants the key of a direct session.
pub async fn key(agent: Rc<Agent>, mut stream: Stream) -> anyhow::Result<()> {
    let accept = async {
        let mut context = vec![0; stream.read_u8().await?.into()];
        stream.read_exact(&mut context).await?;
        let scope: KeyScope = codec::decode(&context)?;
        let job = agent.find(scope.job).context("a key is wanted for a job that is not here")?;
        job.ranks.accept_key(stream, scope, &context).await
    };
    timeout(HANDSHAKE_TIME_MAX, accept).await.context("a handshake for a key took too long")?
}

/// Another agent waits for this one to have sent its images.
pub async fn turn(agent: Rc<Agent>, stream: Stream) -> anyhow::Result<()> {
    let (mut asks, _answers) = stream.messages::<(JobId, AttemptId), ()>();
    if let Some((job, attempt)) = asks.receive().await?
        && let Some(end) = agent.find(job).and_then(|job| job.moves.end_of_turn(attempt))
    {
        end.await;
    }
    Ok(())
}
