//! What `/proc/PID/syscall` says about the call in which a thread waits.

use std::time::{Duration, Instant};

const SLEEP_POLL: Duration = Duration::from_micros(100);
/// Before Linux 5.19 a signal can take a thread out of its call.
const SLEEP_WAIT_MAX: Duration = Duration::from_secs(10);

pub struct WaitingCall {
    pub number: libc::c_long,
    pub arguments: [u64; 6],
    pub stack_pointer: u64,
}

impl WaitingCall {
    /// Nothing, if the thread runs.
    pub fn of(thread: u32) -> Option<Self> {
        Self::parse(&read(thread)?)
    }

    /// For a call that the filter has shown, which can be an instant before its thread has gone to sleep.
    pub fn shown_by(thread: u32) -> Option<Self> {
        let (end, mut text) = (Instant::now() + SLEEP_WAIT_MAX, read(thread)?);
        while text.starts_with("running") && Instant::now() < end {
            std::thread::sleep(SLEEP_POLL);
            text = read(thread)?;
        }
        Self::parse(&text)
    }

    fn parse(text: &str) -> Option<Self> {
        let (number, rest) = text.split_once(' ')?;
        let word = |it: &str| u64::from_str_radix(it.strip_prefix("0x")?, 16).ok();
        let words: Vec<_> = rest.split_whitespace().map(word).collect::<Option<_>>()?;
        let (&arguments, rest) = words.split_first_chunk()?;
        Some(Self { number: number.parse().ok()?, arguments, stack_pointer: *rest.first()? })
    }
}

fn read(thread: u32) -> Option<String> {
    std::fs::read_to_string(format!("/proc/{thread}/syscall")).ok()
}
