//! Which signals end the agent.
//!
//! A service manager signals the agent alone, and wants it gone. A batch system signals every
//! process, and the ranks then need their agent for a last checkpoint. So does a shutdown, which
//! waits for the agent, while a job whose rank it has killed waits for the node to go.

use std::io;
use std::time::Duration;

use causeway_keeper::{RANKS_SIGNALS, is_ignored};
use causeway_wire::DomainId;
use futures::StreamExt;
use futures::stream::{poll_fn, select_all};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};

use crate::agent::Agent;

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
            let earliest = Instant::now() - SAME_SIGNAL_GAP_MAX;
            if agent.has_jobs() {
                sleep(SAME_SIGNAL_GAP_MAX).await;
            }
            while is_needed(agent, earliest) {
                sleep(SAME_SIGNAL_GAP_MAX).await;
            }
            return die_of(number);
        }
    })
}

fn is_needed(agent: &Agent, signalled: Instant) -> bool {
    // At home all nodes may have had the signal. A rollback would then undo the last checkpoint, and have nowhere to go.
    let is_in_cloud = agent.node.follower.node().domain() != DomainId::HOME;
    let may_be_shutdown = signalled.elapsed() > LOGGING_TIME_MAX && is_in_cloud;
    agent.node.keeper_signalled.get() > Some(signalled)
        && agent.all_jobs().iter().any(|job| !(may_be_shutdown && job.processes.awaits_shutdown()))
}

#[allow(unsafe_code)]
fn die_of(number: i32) {
    // SAFETY: neither call takes a pointer.
    unsafe {
        libc::signal(number, libc::SIG_DFL);
        libc::raise(number);
    }
}
