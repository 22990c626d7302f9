//! Whether a process waits for its standard input. A pipe does not tell its writer that, so this asks `/proc`.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

/// A thread that waits for more descriptors is looked at for these first ones.
const DESCRIPTORS_MAX: u64 = 1024;

/// Whether a thread of this process or its descendants sleeps in a call that data in the pipe would end.
/// The pipe is given by its device and inode.
pub fn waits_for(process: u32, pipe: (u64, u64)) -> bool {
    let threads = PathBuf::from(format!("/proc/{process}/task")).read_dir();
    threads.into_iter().flatten().flatten().map(|entry| entry.path()).any(|thread| {
        let is_pipe = |descriptor: u64| {
            let found = thread.join(format!("fd/{descriptor}")).metadata();
            found.is_ok_and(|it| (it.dev(), it.ino()) == pipe)
        };
        let children = std::fs::read_to_string(thread.join("children")).unwrap_or_default();
        awaited_descriptors(&thread).into_iter().flatten().any(is_pipe)
            || children.split_whitespace().flat_map(str::parse).any(|it| waits_for(it, pipe))
    })
}

fn awaited_descriptors(thread: &Path) -> Option<Vec<u64>> {
    let call = std::fs::read_to_string(thread.join("syscall")).ok()?;
    let mut words = call.split(' ');
    let number = words.next()?.parse().ok()?;
    let mut argument = || u64::from_str_radix(words.next()?.get(2..)?, 16).ok();
    let (first, second) = (argument()?, argument()?);
    let memory = |address, length: u64| {
        let mut bytes = vec![0; length as usize];
        File::open(thread.join("mem")).ok()?.read_exact_at(&mut bytes, address).ok()?;
        Some(bytes)
    };
    Some(match number {
        libc::SYS_read | libc::SYS_readv | libc::SYS_splice => vec![first],
        libc::SYS_poll | libc::SYS_ppoll => {
            // A `struct pollfd` has 8 bytes, and begins with its descriptor.
            let entries = memory(first, second.min(DESCRIPTORS_MAX) * 8)?;
            let words = entries.as_chunks().0.iter().step_by(2);
            words.map(|&word| u32::from_ne_bytes(word).into()).collect()
        }
        libc::SYS_select | libc::SYS_pselect6 => {
            let count = first.min(DESCRIPTORS_MAX);
            let bits = memory(second, count.div_ceil(8))?;
            (0..count).filter(|at| bits[*at as usize / 8] >> (at % 8) & 1 == 1).collect()
        }
        libc::SYS_epoll_wait | libc::SYS_epoll_pwait | libc::SYS_epoll_pwait2 => {
            let text = std::fs::read_to_string(thread.join(format!("fdinfo/{first}"))).ok()?;
            let watched =
                |line: &str| line.strip_prefix("tfd:")?.split_whitespace().next()?.parse().ok();
            text.lines().filter_map(watched).take(DESCRIPTORS_MAX as usize).collect()
        }
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::AsFd;
    use std::process::{Command, Stdio};
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn each_way_to_wait_for_the_pipe_is_seen_and_a_wait_for_another_is_not() {
        let ways = [
            "os.read(D, 1)",
            "select.select([D], [], [])",
            "p = select.poll(); p.register(D); p.poll()",
            "p = select.epoll(); p.register(D); p.poll()",
            "os.fork() and os.wait() or os.read(D, 1)",
        ];
        for way in ways {
            let script = format!("import os, select; D = 0; print(flush=True); {way}");
            let mut python = Command::new("python3");
            python.args(["-c", &script]).stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut child = python.spawn().unwrap();
            child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
            let identity = |pipe| rustix::fs::fstat(pipe).map(|it| (it.st_dev, it.st_ino)).unwrap();
            let (input, output) = (child.stdin.take().unwrap(), child.stdout.take().unwrap());
            let [ours, other] = [input.as_fd(), output.as_fd()].map(identity);
            let began = Instant::now();
            while !waits_for(child.id(), ours) {
                assert!(began.elapsed() < Duration::from_secs(60), "{way}");
                std::thread::sleep(Duration::from_millis(5));
            }
            assert!(!waits_for(child.id(), other), "{way}");
            drop(input);
            child.wait().unwrap();
        }
    }
}
