//! Makes the processes of a rank's tree, and has them read their images in turn from the one stream.

use crate::linux;
use crate::namespaces::{end_with, fork};
use crate::shared::image::{ABANDONED, ACCEPTED, Header, PROCESSES_MAX, Process, STREAM_DESCRIPTOR};
use crate::shared::sys::{self, Attempt, Errno, File, SignalInfo, syscall};
use crate::shared::text::Failure;

/// What the calling process is to become.
pub enum Part {
    /// It has a channel to each relative, by that one's place in the tree, and -1 in the other places.
    Rank([i32; PROCESSES_MAX]),
    /// It has a channel to the rank.
    Relative(File),
}

/// The tree's first process calls this, and it returns in each that lives.
pub fn grow(header: &Header) -> Result<Part, Failure> {
    let (all, mut pairs) = (header.tree(), [[-1i32; 2]; PROCESSES_MAX]);
    for (process, pair) in all.iter().zip(&mut pairs) {
        if process.pid as usize != header.pid && process.status == Process::ALIVE {
            // SAFETY: the kernel writes two descriptors.
            unsafe { syscall!(linux::SOCKETPAIR, linux::AF_UNIX, linux::SOCK_STREAM, 0, pair.as_mut_ptr()) }
                .or_cannot("make a socket pair")?;
        }
    }
    // A process comes after its parent, so a new child goes on with the same loop for its own children.
    let mut own = 0;
    for (at, process) in all.iter().enumerate().skip(1) {
        if process.parent == all[own].pid && start(process)? {
            own = at;
        }
    }
    let is_rank = pairs[own][0] < 0;
    for (at, [ranks_end, other_end]) in pairs.into_iter().enumerate().filter(|(_, it)| it[0] >= 0) {
        drop((!is_rank).then(|| File(ranks_end)));
        drop((at != own).then(|| File(other_end)));
    }
    Ok(if is_rank { Part::Rank(pairs.map(|[end, _]| end)) } else { Part::Relative(File(pairs[own][1])) })
}

/// Says whether it has returned in the new process.
fn start(process: &Process) -> Result<bool, Failure> {
    // A helper thread of another process may have the pid for a moment.
    let child = loop {
        match fork(Some(process.pid as i32)) {
            Err(Errno(linux::EEXIST)) => _ = sys::take_signal(0, Some([0, 100_000])),
            child => break child.or_cannot(format_args!("take pid {} on the target", process.pid))?,
        }
    };
    if child != 0 {
        if process.status != Process::ALIVE {
            let mut info = SignalInfo::default();
            // SAFETY: the kernel writes one siginfo.
            unsafe { syscall!(linux::WAITID, linux::P_PID, child, &raw mut info, linux::WEXITED_WNOWAIT) }
                .or_cannot("wait for a process")?;
            // The image says whether the signal for this ending is still pending.
            sys::take_signal(sys::signal_bit(linux::SIGCHLD), Some([0, 0]));
        }
        return Ok(false);
    }
    // SAFETY: these calls take no pointer.
    let led = unsafe {
        match process.leads {
            Process::GROUP => syscall!(linux::SETPGID, 0, 0),
            Process::SESSION => syscall!(linux::SETSID),
            _ => Ok(0),
        }
    };
    if process.status != Process::ALIVE {
        end_with(process.status);
    }
    led.or_cannot("make a process group").map(|_| true)
}

impl Part {
    pub fn await_turn(&self) {
        if let Part::Relative(channel) = self {
            await_byte(channel.0);
        }
    }

    /// For when the process has read its image. A relative then has its channel in the stream's place.
    pub fn end_turn(self) -> Result<[i32; PROCESSES_MAX], Failure> {
        match self {
            Part::Rank(channels) => {
                for channel in channels.into_iter().filter(|&channel| channel >= 0) {
                    let _ = sys::send(channel, &[0]);
                    await_byte(channel);
                }
                Ok(channels)
            }
            Part::Relative(channel) => {
                // SAFETY: the call takes no pointer.
                unsafe { syscall!(linux::DUP2, channel.0, STREAM_DESCRIPTOR) }
                    .and_then(|_| sys::send(STREAM_DESCRIPTOR, &[0]))
                    .or_cannot("reach the rank")?;
                Ok([-1; PROCESSES_MAX])
            }
        }
    }
}

/// Passes the agent's word on, that all images are good.
pub fn accept(channels: &[i32]) {
    // The rank hears later of one that has gone.
    channels.iter().filter(|&&it| it >= 0).for_each(|&it| _ = sys::send(it, &[ACCEPTED]));
}

/// If the other process has ended, it has told the agent why.
fn await_byte(channel: i32) {
    if sys::fill(channel, &mut [0]) != Ok(1) {
        sys::exit(ABANDONED);
    }
}
