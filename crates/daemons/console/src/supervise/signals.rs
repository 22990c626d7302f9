//! The signals that `run` passes on to every rank.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::Instant;

/// Slurm's signal can reach `run` by several ways, and reaches the allocation's ranks by itself.
/// Waiting this long merges the first, and lets the keepers see the second before ours.
const SLURM_DELAY: Duration = Duration::from_secs(1);

pub struct Signals {
    caught: Vec<(i32, Signal)>,
    is_under_slurm: bool,
    delayed: VecDeque<(i32, Instant)>,
}

impl Signals {
    #[allow(unsafe_code)]
    pub fn catch(numbers: &[i32]) -> io::Result<Self> {
        // SAFETY: no handler is installed. Reading a terminal from the background then fails, and
        // does not stop the console.
        unsafe { libc::signal(libc::SIGTTIN, libc::SIG_IGN) };
        // Under `nohup` a job outlives its terminal.
        let caught = (numbers.iter().copied())
            .filter(|&number| number != libc::SIGHUP || !causeway_keeper::is_ignored(number))
            .map(|number| Ok((number, signal(SignalKind::from_raw(number))?)))
            .collect::<io::Result<_>>()?;
        let is_under_slurm = std::env::var_os("SLURM_JOB_ID").is_some();
        Ok(Self { caught, is_under_slurm, delayed: VecDeque::new() })
    }

    /// Whether a repeat of it is to cancel the job. Slurm repeats SIGTERM, and has its own SIGKILL.
    pub fn is_interrupt(&self, number: i32) -> bool {
        number == libc::SIGINT || number == libc::SIGTERM && !self.is_under_slurm
    }

    /// Dropping the future loses no signal.
    pub async fn next(&mut self) -> i32 {
        loop {
            let waits = (self.caught.iter_mut())
                .map(|(number, signal)| Box::pin(async { (*number, signal.recv().await) }));
            let arrival = futures::future::select_all(waits);
            let ((number, _), ..) = match self.delayed.front() {
                None => arrival.await,
                Some(&(first, due)) => match tokio::time::timeout_at(due, arrival).await {
                    Ok(arrived) => arrived,
                    Err(_) => {
                        self.delayed.pop_front();
                        return first;
                    }
                },
            };
            if !self.is_under_slurm {
                return number;
            }
            if self.delayed.iter().all(|&(known, _)| known != number) {
                self.delayed.push_back((number, Instant::now() + SLURM_DELAY));
            }
        }
    }
}
