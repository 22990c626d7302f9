//! Finds the nodes that have a last copy without the log's knowing it: a job, as after the registrars' disks were lost,
//! or temporary files that could not go back to their first node.
//!
//! Not everything on a shelf counts: a node also shelves the images of a job that has given it up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_membership::DomainView;
use causeway_membership_driver::{Client, NoLeader, ask_agent};
use causeway_wire::NodeId;
use causeway_wire::inquiry::{NodeQuestion, Shelved};
use futures::future::join_all;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::NodeList;

/// A node that gives no answer in this time may be stopped, like one that is not live.
const ANSWER_WAIT: Duration = Duration::from_secs(5);

/// Those of `nodes` that must not be switched off for such a cause. It tells the user of them.
pub async fn unlogged_keepers(
    client: &Client,
    domains: &[DomainView],
    nodes: &NodeList,
) -> anyhow::Result<NodeList> {
    let live = NodeList::live(domains).only(|node| nodes.contains(node));
    let (shelves, undelivered) = tokio::join!(
        ask_all::<Vec<Shelved>>(client, &live, NodeQuestion::Shelf),
        ask_all::<Vec<String>>(client, &live, NodeQuestion::Undelivered)
    );
    let mut holders = BTreeMap::<Shelved, BTreeSet<NodeId>>::new();
    for (node, shelf) in shelves {
        shelf.into_iter().for_each(|shelved| _ = holders.entry(shelved).or_default().insert(node));
    }
    let mut keepers = NodeList::default();
    for (shelved, holders) in holders {
        if is_unlogged(client, shelved).await? {
            let holders = live.only(|node| holders.contains(&node));
            eprintln!(
                "causeway: snapshot {} of job {}, which the registrars have lost, is kept on {}; `resume` \
                 the job first, or give it up by deleting `shelf/{}` from those agents' --state",
                shelved.newest.0,
                shelved.job,
                holders.describe(),
                Shelved::directory_name(shelved.first_console)
            );
            keepers.append(holders);
        }
    }
    for (node, places) in undelivered.into_iter().filter(|(_, places)| !places.is_empty()) {
        let holder = live.only(|it| it == node);
        eprintln!(
            "causeway: {} has the only copy of temporary files that could not go back to their first \
             node; copy what you need from {places:?} there, and then delete that",
            holder.describe()
        );
        keepers.append(holder);
    }
    Ok(keepers)
}

async fn ask_all<T: DeserializeOwned>(
    client: &Client,
    nodes: &NodeList,
    question: NodeQuestion,
) -> Vec<(NodeId, T)> {
    let ask = async |node| {
        let answer = ask_agent(client.mesh(), node, question);
        Some((node, timeout(ANSWER_WAIT, answer).await.ok()?.ok()?))
    };
    join_all(nodes.ids().map(ask)).await.into_iter().flatten().collect()
}

async fn is_unlogged(client: &Client, shelved: Shelved) -> anyhow::Result<bool> {
    match client.job_by_id(shelved.job).await {
        Ok(job) => {
            Ok(job.spec().console != shelved.first_console || job.may_need_unlogged(shelved.newest))
        }
        Err(error) if error.is::<NoLeader>() => Err(error),
        // If the log has a later job, it has forgotten this one in good order.
        Err(_) => {
            let all = client.overview().await?;
            let (live, ended) = (all.jobs.iter(), all.ended.iter());
            Ok(live.map(|it| it.job.id()).chain(ended.map(|it| it.id)).all(|id| id < shelved.job))
        }
    }
}
