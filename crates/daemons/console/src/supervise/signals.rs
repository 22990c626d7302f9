//! The signals that `run` passes on to every rank.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use causeway_membership_driver::{Client, NoLeader};
use causeway_wire::JobId;
use causeway_wire::environment::BATCH_VARIABLES;
use futures::FutureExt;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

/// Like interrupts within this time are one. `timeout`, for example, signals its child and then its process group.
const REPEAT_TIME: Duration = Duration::from_secs(1);

/// After the last interrupt the process has this long to end by itself. It cannot while nobody reads its output.
const LEAVING_TIME_MAX: Duration = Duration::from_secs(5);

/// Slurm's signal can reach `run` by several ways, and reaches the allocation's ranks by itself.
/// Waiting this long merges the first, and lets the keepers see the second before ours.
const SLURM_DELAY: Duration = Duration::from_secs(1);

pub struct Signals {
    caught: Vec<(i32, Signal)>,
    is_in_allocation: bool,
    delayed: VecDeque<(i32, Instant)>,
}

enum Order {
    Signal(i32),
    Cancel,
}

/// The first interrupt goes to the ranks, which may want to save their state. The second cancels
/// the job, and the third returns, with the status with which to leave without waiting for that.
pub async fn pass_signals(client: &Client, job: JobId, signals: Signals) -> u8 {
    let ((orders, queue), (leave, status)) = (mpsc::unbounded_channel(), oneshot::channel());
    tokio::spawn(log_orders(client.clone(), job, queue));
    // Any thread that prints may be stuck, so this one never does.
    causeway_process::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let status =
            runtime.expect("a command has descriptors to spare").block_on(signals.read(orders));
        if leave.send(status).is_ok() {
            std::thread::sleep(LEAVING_TIME_MAX);
        }
        std::process::exit(status.into())
    });
    status.await.expect("the thread ends only with the process")
}

/// Each waits for a leader, and for the one before.
async fn log_orders(client: Client, job: JobId, mut orders: mpsc::UnboundedReceiver<Order>) {
    while let Some(order) = orders.recv().await {
        let logged = match order {
            Order::Signal(number) => client.signal(job, number).await,
            Order::Cancel => loop {
                match client.cancel(job).await {
                    Err(error) if error.is::<NoLeader>() => {}
                    outcome => break outcome,
                }
            },
        };
        logged
            .unwrap_or_else(|error| eprintln!("causeway: cannot reach the job's ranks: {error:#}"));
    }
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
        let is_in_allocation = BATCH_VARIABLES.iter().any(|name| std::env::var_os(name).is_some());
        Ok(Self { caught, is_in_allocation, delayed: VecDeque::new() })
    }

    /// For a command that has no job yet: the status with which to leave, if a signal has come.
    pub fn interruption(&mut self) -> Option<u8> {
        let mut caught = self.caught.iter_mut();
        caught
            .find_map(|(number, signal)| signal.recv().now_or_never().map(|_| 128 | *number as u8))
    }

    async fn read(mut self, orders: mpsc::UnboundedSender<Order>) -> u8 {
        let mut interrupts: Vec<(i32, Instant)> = Vec::new();
        loop {
            let number = self.next().await;
            let is_interrupt = self.is_interrupt(number);
            if interrupts.iter().any(|&(it, at)| it == number && at.elapsed() < REPEAT_TIME) {
                continue;
            }
            interrupts.extend(is_interrupt.then(|| (number, Instant::now())));
            let order = match interrupts.len() {
                2 if is_interrupt => Order::Cancel,
                3 => return 128 | number as u8,
                _ => Order::Signal(number),
            };
            orders.send(order).ok();
        }
    }

    /// Whether a repeat of it is to cancel the job. Slurm repeats SIGTERM, and has its own SIGKILL.
    fn is_interrupt(&self, number: i32) -> bool {
        number == libc::SIGINT || number == libc::SIGTERM && !self.is_in_allocation
    }

    async fn next(&mut self) -> i32 {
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
            if !self.is_in_allocation {
                return number;
            }
            if self.delayed.iter().all(|&(known, _)| known != number) {
                self.delayed.push_back((number, Instant::now() + SLURM_DELAY));
            }
        }
    }
}
