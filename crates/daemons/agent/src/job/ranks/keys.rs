//! Gives two ranks the key of a direct session, from a TLS handshake between their agents.
//!
//! Nothing is kept or tried again here. A rank that gets no key stays with the agents, and asks again later.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, ensure};
use causeway_membership::Job;
use causeway_mesh::Stream;
use causeway_transport::exporter::Side;
use causeway_wire::direct::{KeyRequest, KeyScope, Secret};
use causeway_wire::local::ToRank;
use causeway_wire::{HostId, Lane, MemberId, codec};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use super::Ranks;
use crate::node::Node;

pub const SERVICE: &str = "key";
/// A rank has asked again by then, unless its tries are already far apart.
pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);

async fn export(node: &Node, stream: Stream, side: Side, context: &[u8]) -> anyhow::Result<Secret> {
    let peer = stream.peer();
    node.tls.export((stream, side), peer, &node.mesh.cluster(), context).await
}

/// The sender's and the receiver's node, if the job as it is now allows a session between them.
fn ends(job: &Job, scope: &KeyScope) -> Option<(HostId, HostId)> {
    let (from, to) = (job.seat(scope.from)?.node.0, job.seat(scope.request.to)?.node.0);
    let is_current = (scope.job, scope.timeline) == (job.id(), job.timeline());
    (is_current && from != to && from.domain() == to.domain()).then_some((from, to))
}

impl Ranks {
    /// Acts on a rank's request, in the background.
    pub fn fetch_key(self: &Rc<Self>, from: MemberId, request: KeyRequest) {
        if self.scope.is_disowned() {
            return;
        }
        let local = self.clone();
        self.scope.spawn(timeout(HANDSHAKE_TIME_MAX, async move {
            if let Err(error) = local.offer_key(from, request).await {
                tracing::debug!("{from} gets no direct session to {}: {error:#}", request.to);
            }
        }));
    }

    async fn offer_key(&self, from: MemberId, request: KeyRequest) -> anyhow::Result<()> {
        // A datagram would pass the receiver's agent, which must hold it while the receiver has yet to be copied.
        self.processes.await_mark().await;
        let job = self.scope.replica().await;
        let scope = KeyScope { job: self.scope.id, timeline: job.timeline(), from, request };
        let (_, target) = ends(&job, &scope).context("they are not in one domain")?;
        let context = codec::encode(&scope);
        let mut stream = self.scope.node.mesh.connect(target, SERVICE, Lane::Small);
        stream.write_all(&[&[u8::try_from(context.len())?], &context[..]].concat()).await?;
        let secret = export(&self.scope.node, stream, Side::Client, &context).await?;
        self.give_key(from, scope, secret);
        Ok(())
    }

    /// Answers the sender's agent, which has sent `scope` as the bytes of `context`.
    pub async fn accept_key(
        &self,
        stream: Stream,
        scope: KeyScope,
        context: &[u8],
    ) -> anyhow::Result<()> {
        let is_allowed = ends(&*self.scope.replica().await, &scope)
            == Some((stream.peer(), self.scope.node.mesh.id()));
        ensure!(is_allowed, "{:?} wants a key that does not fit the job: {scope:?}", stream.peer());
        let secret = export(&self.scope.node, stream, Side::Server, context).await?;
        self.give_key(scope.request.to, scope, secret);
        Ok(())
    }

    fn give_key(&self, member: MemberId, scope: KeyScope, secret: Secret) {
        let processes = self.processes.table();
        let copies = processes.iter().filter(|(copy, _)| copy.member == member);
        if let Some(link) = copies.filter_map(|(_, it)| it.link.as_ref()).find(|it| !it.frozen) {
            link.send(ToRank::Key(scope, secret), None);
        }
    }
}
