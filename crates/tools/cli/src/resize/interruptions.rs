//! The signals that end a command which may have nodes to stop first.

use std::io;
use std::time::{Duration, Instant};

use tokio::signal::unix::{Signal, SignalKind, signal};

/// `timeout` and a closing terminal each send their signal twice, and mean it once.
const REPEAT_TIME: Duration = Duration::from_secs(2);

/// By default it catches none. Once caught, a signal never again ends the process by itself.
#[derive(Default)]
pub struct Interruptions {
    caught: Vec<Signal>,
    last: Option<Instant>,
}

impl Interruptions {
    /// Only a command that may start nodes has anything to finish.
    pub fn of(fleets: &causeway_fleet::Fleets) -> anyhow::Result<Self> {
        Ok(if fleets.can_start() { Self::catch()? } else { Self::default() })
    }

    fn catch() -> io::Result<Self> {
        let caught = ([libc::SIGINT, libc::SIGTERM, libc::SIGHUP].into_iter())
            .filter(|&number| number != libc::SIGHUP || !causeway_keeper::is_ignored(number))
            .map(|number| signal(SignalKind::from_raw(number)));
        Ok(Self { caught: caught.collect::<io::Result<_>>()?, last: None })
    }

    /// Waits for one that cuts a stop short. The first only asks a command to give up, which includes stopping what it has started.
    pub async fn during_stop(&mut self, has_started_nodes: bool) {
        if has_started_nodes && self.last.is_none() {
            self.next().await;
            eprintln!(
                "causeway: still stopping the nodes that were started; interrupt again to leave them"
            );
        }
        self.next().await;
    }

    pub async fn next(&mut self) {
        if self.caught.is_empty() {
            return std::future::pending().await;
        }
        loop {
            let waits = self.caught.iter_mut().map(|signal| Box::pin(signal.recv()));
            futures::future::select_all(waits).await;
            if self.last.is_none_or(|last| last.elapsed() >= REPEAT_TIME) {
                self.last = Some(Instant::now());
                return;
            }
        }
    }
}
