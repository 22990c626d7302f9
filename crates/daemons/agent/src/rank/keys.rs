//! Gives two ranks the key of a direct session, from a TLS handshake between their agents.
//!
//! Nothing is kept or tried again here. A rank that gets no key stays with the agents, and asks again later.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, ensure};
use causeway_cluster::{Cluster, Credentials};
use causeway_membership::Job;
use causeway_mesh::Stream;
use causeway_transport::exporter::Side;
use causeway_transport::handshake::Tls;
use causeway_wire::direct::{KeyRequest, KeyScope, Secret};
use causeway_wire::local::ToRank;
use causeway_wire::{DomainId, HostId, Lane, MemberId, Role, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::job::LocalJob;
use crate::node::Node;

pub const SERVICE: &str = "key";
/// A rank has asked again by then, unless its tries are already far apart.
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);

pub fn credentials(cluster: &Cluster, domain: DomainId) -> anyhow::Result<Tls> {
    let domain = cluster.domain(domain).context("the agent's domain is not in the cluster file")?;
    Tls::new(Credentials::load(cluster, domain, Role::Agent)?)
}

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

impl LocalJob {
    /// Acts on a rank's request, in the background.
    pub fn fetch_key(&self, from: MemberId, request: KeyRequest) {
        let Some(local) = self.node.find(self.id).filter(|_| !self.is_disowned()) else { return };
        self.spawn(timeout(HANDSHAKE_TIME_MAX, async move {
            if let Err(error) = local.offer_key(from, request).await {
                tracing::debug!("{from} gets no direct session to {}: {error:#}", request.to);
            }
        }));
    }

    async fn offer_key(&self, from: MemberId, request: KeyRequest) -> anyhow::Result<()> {
        let job = self.replica().await;
        let scope = KeyScope { job: self.id, timeline: job.timeline(), from, request };
        let (_, target) = ends(&job, &scope).context("they are not in one domain")?;
        let context = codec::encode(&scope);
        let mut stream = self.node.mesh.connect(target, SERVICE, Lane::Small);
        stream.write_all(&[&[u8::try_from(context.len())?], &context[..]].concat()).await?;
        let secret = export(&self.node, stream, Side::Client, &context).await?;
        self.give_key(from, scope, secret);
        Ok(())
    }

    fn give_key(&self, member: MemberId, scope: KeyScope, secret: Secret) {
        let processes = self.processes.borrow();
        let copies = processes.iter().filter(|(copy, _)| copy.member == member);
        if let Some(link) = copies.filter_map(|(_, it)| it.link.as_ref()).find(|it| !it.frozen) {
            link.send(ToRank::Key(scope, secret), None);
        }
    }
}

/// Answers the sender's agent.
pub async fn serve(node: Rc<Node>, mut stream: Stream) -> anyhow::Result<()> {
    let accept = async {
        let mut context = vec![0; stream.read_u8().await?.into()];
        stream.read_exact(&mut context).await?;
        let scope: KeyScope = codec::decode(&context)?;
        let local = node.find(scope.job).context("a key is wanted for a job that is not here")?;
        let is_allowed =
            ends(&*local.replica().await, &scope) == Some((stream.peer(), node.mesh.id()));
        ensure!(is_allowed, "{:?} wants a key that does not fit the job: {scope:?}", stream.peer());
        let secret = export(&node, stream, Side::Server, &context).await?;
        local.give_key(scope.request.to, scope, secret);
        Ok(())
    };
    timeout(HANDSHAKE_TIME_MAX, accept).await.context("a handshake for a key took too long")?
}
