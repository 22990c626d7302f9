//! Which signals end the agent.
//!
//! A service manager signals the agent alone, and wants it gone. A batch system signals every
//! process, and the ranks then need their agent for a last checkpoint. So does a shutdown, which
//! waits for the agent, while a job whose rank it has killed waits for the node to go.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use causeway_keeper::{RANKS_SIGNALS, is_ignored};
use causeway_membership::Job;
use causeway_mesh::Stream;
use causeway_wire::{DomainId, Lane, NodeId};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::{poll_fn, select_all};
use rand::seq::SliceRandom;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep, timeout};

use crate::agent::Agent;
use crate::node::Node;

/// Tells another agent whether this one has had a signal to end.
pub const SERVICE: &str = "ending";

/// So many nodes are asked in one round. They are drawn anew for each.
const ASKED_MAX: usize = 8;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(3);

/// How far apart the signals to the agent and to a keeper may be heard of, if they are one.
const SAME_SIGNAL_GAP_MAX: Duration = Duration::from_secs(1);

/// How long a signal that `run` had too may take to show in the job's log.
const LOGGING_TIME_MAX: Duration = Duration::from_secs(5);

/// Catches the signals now. The future ends the process, or returns if it cannot.
pub fn catch(agent: &Agent) -> io::Result<impl Future<Output = ()>> {
    let listen = |number| {
        let mut signal = signal(SignalKind::from_raw(number))?;
        Ok(poll_fn(move |context| signal.poll_recv(context)).map(move |()| number))
    };
    let caught = RANKS_SIGNALS.into_iter().filter(|&number| !is_ignored(number));
    let mut signals = select_all(caught.map(listen).collect::<io::Result<Vec<_>>>()?);
    Ok(async move {
        while let Some(number) = signals.next().await {
            if matches!(number, libc::SIGUSR1 | libc::SIGUSR2) {
                continue;
            }
            agent.node.is_ending.set(true);
            let earliest = Instant::now() - SAME_SIGNAL_GAP_MAX;
            if agent.has_jobs() {
                sleep(SAME_SIGNAL_GAP_MAX).await;
            }
            while is_needed(agent, earliest).await {
                sleep(SAME_SIGNAL_GAP_MAX).await;
            }
            return die_of(number);
        }
    })
}

async fn is_needed(agent: &Agent, signalled: Instant) -> bool {
    if agent.node.keeper_signalled.get() <= Some(signalled) {
        return false;
    }
    let may_be_shutdown = signalled.elapsed() > LOGGING_TIME_MAX;
    for local in agent.all_jobs() {
        let job = local.replica.borrow().clone();
        match job.filter(|_| may_be_shutdown && local.awaits_shutdown()) {
            Some(job) if can_outlive(&job, &agent.node).await => {}
            _ => return true,
        }
    }
    false
}

/// A job cannot if all its nodes at home have had the signal. A rollback would then undo the last
/// checkpoint, and have nowhere to go.
async fn can_outlive(job: &Job, node: &Node) -> bool {
    let own = node.follower.node();
    if own.domain() != DomainId::HOME || job.map().seats().iter().all(|seat| seat.node != own) {
        return true;
    }
    let ask = async |other: NodeId| -> anyhow::Result<bool> {
        let (mut answers, mut asks) = node.mesh.connect(other.0, SERVICE, Lane::Control).messages();
        asks.send(&()).await?;
        Ok(answers.expect().await?)
    };
    let is_neighbour = |host: &NodeId| *host != own && host.domain() == DomainId::HOME;
    let mut others = Vec::from_iter(job.hosts().iter().copied().filter(is_neighbour));
    others.shuffle(&mut rand::rng());
    let asked =
        others.into_iter().take(ASKED_MAX).map(|other| timeout(ANSWER_TIME_MAX, ask(other)));
    join_all(asked).await.iter().any(|is_ending| matches!(is_ending, Ok(Ok(false))))
}

pub async fn serve(agent: Rc<Agent>, stream: Stream) -> anyhow::Result<()> {
    let (mut asks, mut answers) = stream.messages::<(), _>();
    asks.expect().await?;
    Ok(answers.send(&agent.node.is_ending.get()).await?)
}

#[allow(unsafe_code)]
fn die_of(number: i32) {
    // SAFETY: neither call takes a pointer.
    unsafe {
        libc::signal(number, libc::SIG_DFL);
        libc::raise(number);
    }
}
