//! Takes a job off drained nodes.

use std::sync::Arc;
use std::time::Instant;

use causeway_membership::{Job, Outcome};
use causeway_membership_driver::Client;
use causeway_placement::Availability;
use causeway_wire::NodeId;

use super::plan::{EvacuationScope, Plan, evacuate};
use super::{Options, Report, Scene, refusal_as_outcome, submit, turn};

/// One resize that moves only the ranks of `nodes`, beside any other drains. It passes over a node with a rank that
/// cannot move, unless all have one. There is no outcome in a dry run.
pub async fn drain(
    client: &Client,
    job: Arc<Job>,
    nodes: &[NodeId],
    options: &Options,
    began: Instant,
    report: &mut Report,
) -> anyhow::Result<Option<Outcome>> {
    let attempt = async |job| {
        let scene = look(client, job, nodes, options).await?;
        turn::around_faulty_targets(scene, async |scene| {
            submit(plan(scene, nodes).await?, scene, client, began, report).await
        })
        .await
    };
    let may_begin = |job: &Job| job.has_room_for_drain(nodes.iter().copied());
    refusal_as_outcome(turn::when(may_begin, client, job, options, began, attempt).await)
}

/// The scene has spares for `nodes`, and the targets of other drains are closed. If a domain has no others, this
/// waits for them, since its ranks would otherwise leave it.
pub(crate) async fn look<'a>(
    client: &'a Client,
    mut job: Arc<Job>,
    nodes: &[NodeId],
    options: &'a Options,
) -> anyhow::Result<Scene<'a>> {
    loop {
        let mut scene = Scene::look(client, job, options, &[]).await?;
        scene.take_spares(nodes).await?;
        let (busy, usable) =
            (scene.job.draining_nodes(), scene.pool.usable(scene.job.map(), &[], nodes));
        let is_blocked = |node: &NodeId| {
            let mut near = usable.iter().filter(|it| it.id.domain() == node.domain()).peekable();
            near.peek().is_some() && near.all(|it| busy.contains(&it.id))
        };
        if !nodes.iter().any(is_blocked) {
            scene.pool.set_availability(&Vec::from_iter(busy), Availability::Drained);
            return Ok(scene);
        }
        let mut watch = client.watch(scene.job.clone());
        job = watch.wait_for(|now| now.draining_nodes() != busy).await?.clone();
    }
}

pub(crate) async fn plan(scene: &Scene<'_>, nodes: &[NodeId]) -> anyhow::Result<Plan> {
    Ok(Plan {
        is_drain: true,
        ..evacuate(scene, nodes.to_vec(), EvacuationScope::WhatCanMove).await?
    })
}
