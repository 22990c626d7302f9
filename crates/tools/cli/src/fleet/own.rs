//! `drain --self`: asks this machine's agents to drain their nodes, and waits until they are empty.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::Duration;

use causeway_membership_driver::drain::{Visit, agents};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};

use crate::resize::PENDING;

/// The longest notice that a cloud gives of an eviction.
const DEADLINE: Duration = Duration::from_secs(120);

/// An agent that is being restarted is back within this time.
const AGENT_WAIT: Duration = Duration::from_secs(3);
const RETRY_PERIOD: Duration = Duration::from_millis(100);

pub fn drain(deadline: Option<Duration>, json: bool) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (mut held, mut released) = Default::default();
    runtime.block_on(async {
        let until = Instant::now() + deadline.unwrap_or(DEADLINE);
        timeout_at(until, await_empty(&mut held, &mut released)).await.unwrap_or(Ok(()))
    })?;
    anyhow::ensure!(
        !held.is_empty() || !released.is_empty(),
        "no agent of this user answers on this machine; run this as the agent's user, or as root"
    );
    let list =
        |names: &BTreeSet<String>| Vec::from_iter(names.iter().map(String::as_str)).join(" ");
    let (outcome, status) = if held.is_empty() { ("done", 0) } else { ("pending", PENDING) };
    if status != 0 {
        eprintln!(
            "causeway: pending: {} is drained, but not yet known to be empty; the jobs' consoles say why",
            list(&held)
        );
    }
    if json {
        println!("{}", serde_json::json!({ "outcome": outcome, "released_nodes": released }));
    } else if status == 0 {
        println!("free to switch off: {}", list(&released));
    }
    Ok(ExitCode::from(status))
}

/// An agent that restarts meanwhile is asked again.
async fn await_empty(
    held: &mut BTreeSet<String>,
    released: &mut BTreeSet<String>,
) -> anyhow::Result<()> {
    let began = Instant::now();
    loop {
        let mut visits = Vec::new();
        for agent in agents()? {
            visits.extend(Visit::drain(&agent).await);
        }
        held.extend(visits.iter().map(|visit| visit.node_name.clone()));
        for name in join_all(visits.into_iter().map(Visit::await_empty)).await.into_iter().flatten()
        {
            held.remove(&name);
            released.insert(name);
        }
        if held.is_empty() && (!released.is_empty() || began.elapsed() > AGENT_WAIT) {
            return Ok(());
        }
        sleep(RETRY_PERIOD).await;
    }
}
