//! `drain --self`: asks this machine's agents to drain their nodes, and waits until they are empty.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::time::Duration;

use causeway_membership_driver::drain::{Visit, agents};
use causeway_resize::PENDING;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};

/// The longest notice that a cloud gives of an eviction.
const DEADLINE: Duration = Duration::from_secs(120);

/// An agent that is being restarted is back within this time.
const AGENT_WAIT: Duration = Duration::from_secs(3);
const RETRY_PERIOD: Duration = Duration::from_millis(100);

/// So that one user's sockets cannot use up root's descriptors. The rest wait their turn.
const VISITS_PER_USER_MAX: usize = 256;

#[derive(Default)]
struct Progress {
    /// The user of each socket that is being visited.
    visiting: BTreeMap<String, u32>,
    /// The sockets whose nodes are empty.
    finished: BTreeSet<String>,
    /// Each name comes with its agent's user, since no user speaks for another's node.
    held: BTreeSet<(u32, String)>,
    released: BTreeSet<(u32, String)>,
}

pub fn drain(deadline: Option<Duration>, json: bool) -> anyhow::Result<ExitCode> {
    crate::raise_descriptor_limit()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let progress = RefCell::default();
    runtime.block_on(async {
        timeout(deadline.unwrap_or(DEADLINE), await_empty(&progress)).await.unwrap_or(Ok(()))
    })?;
    let Progress { visiting, held, released, .. } = progress.into_inner();
    anyhow::ensure!(
        !held.is_empty() || !released.is_empty(),
        "no agent of this user answers on this machine; run this as the agent's user, or as root"
    );
    let names =
        |nodes: BTreeSet<(u32, String)>| BTreeSet::from_iter(nodes.into_iter().map(|it| it.1));
    let list = |names: BTreeSet<String>| Vec::from_iter(names).join(" ");
    let held = names(held);
    let released = &names(released) - &held;
    let doubt = match visiting.into_values().next() {
        _ if !held.is_empty() => Some(format!(
            "{} is drained, but not yet known to be empty; the jobs' consoles say why",
            list(held)
        )),
        silent => silent.map(|user| {
            let empty = list(released.clone());
            format!("{empty} is empty, but an agent of user {user} does not answer")
        }),
    };
    if let Some(doubt) = &doubt {
        eprintln!("causeway: pending: {doubt}");
    }
    let (outcome, status) = if doubt.is_none() { ("done", 0) } else { ("pending", PENDING) };
    if json {
        println!("{}", serde_json::json!({ "outcome": outcome, "released_nodes": released }));
    } else if status == 0 {
        println!("free to switch off: {}", list(released));
    }
    Ok(ExitCode::from(status))
}

/// Lets this machine's nodes take ranks again.
pub fn undrain() -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let undrain = async |socket: String| {
        timeout(AGENT_WAIT, Visit::begin(&socket).await?.undrain()).await.ok().flatten()
    };
    let answers = runtime.block_on(join_all(agents()?.into_iter().map(undrain)));
    anyhow::ensure!(answers.contains(&Some(())), "no agent of this user answers on this machine");
    Ok(())
}

/// No visit waits for another, and an agent that restarts meanwhile is asked again.
async fn await_empty(progress: &RefCell<Progress>) -> anyhow::Result<()> {
    let (began, mut visits) = (Instant::now(), FuturesUnordered::new());
    loop {
        for socket in agents()? {
            if !progress.borrow().knows(&socket)
                && let Some(visit) = Visit::begin(&socket).await
                && progress.borrow_mut().admit(&socket, visit.user)
            {
                visits.push(attend(socket, visit, progress));
            }
        }
        let next_look = Instant::now() + RETRY_PERIOD;
        while let Ok(Some(())) = tokio::time::timeout_at(next_look, visits.next()).await {}
        let is_done = |Progress { visiting, held, released, .. }: &Progress| {
            let has_waited = !released.is_empty() || began.elapsed() > AGENT_WAIT;
            visiting.is_empty() && held.is_empty() && has_waited
        };
        if is_done(&progress.borrow()) {
            return Ok(());
        }
        tokio::time::sleep_until(next_look).await;
    }
}

async fn attend(socket: String, mut visit: Visit, progress: &RefCell<Progress>) {
    if let Some(name) = visit.drain().await {
        let node = (visit.user, name);
        progress.borrow_mut().held.insert(node.clone());
        if visit.await_empty().await.is_some() {
            let Progress { finished, held, released, .. } = &mut *progress.borrow_mut();
            held.remove(&node);
            released.insert(node);
            finished.insert(socket.clone());
        }
    }
    progress.borrow_mut().visiting.remove(&socket);
}

impl Progress {
    fn knows(&self, socket: &str) -> bool {
        self.visiting.contains_key(socket) || self.finished.contains(socket)
    }

    fn admit(&mut self, socket: &str, user: u32) -> bool {
        let count = self.visiting.values().filter(|&&other| other == user).count();
        count < VISITS_PER_USER_MAX && self.visiting.insert(socket.into(), user).is_none()
    }
}
