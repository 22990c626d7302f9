//! What `/proc/PID/status` says about a process or a thread.

use std::io;
use std::str::FromStr;

/// One reading, so its fields agree with each other.
pub struct ProcessStatus(String);

impl ProcessStatus {
    /// An ended process has one until it is collected.
    pub fn read(id: u32) -> io::Result<Self> {
        Self::at(&format!("/proc/{id}/status"))
    }

    /// That of whatever has this id in the `viewer`'s own /proc.
    pub fn as_seen_by(viewer: u32, id: u32) -> io::Result<Self> {
        Self::at(&format!("/proc/{viewer}/root/proc/{id}/status"))
    }

    fn at(path: &str) -> io::Result<Self> {
        // The kernel cuts a name at 15 bytes, even inside a character.
        let bytes = std::fs::read(path)?;
        Ok(Self(String::from_utf8_lossy(&bytes).into_owned()))
    }

    /// A process or thread, its parent, and so on. There is none if it does not exist.
    pub fn ancestors(id: u32) -> impl Iterator<Item = u32> {
        let read = |id| Self::read(id).ok();
        let statuses = std::iter::successors(read(id), move |it| read(it.number("PPid")?));
        statuses.filter_map(|status| status.number("Tgid"))
    }

    pub fn field(&self, name: &str) -> Option<&str> {
        self.0.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')).map(str::trim)
    }

    pub fn number<T: FromStr>(&self, name: &str) -> Option<T> {
        self.field(name)?.parse().ok()
    }

    /// The id in its own pid namespace, from a field such as `NStgid`.
    pub fn inner_id(&self, name: &str) -> Option<u32> {
        self.field(name)?.split_whitespace().next_back()?.parse().ok()
    }

    /// Whether its state is one of these letters.
    pub fn is_in_state(&self, letters: &[char]) -> bool {
        self.field("State").is_some_and(|state| state.starts_with(letters))
    }

    /// One of its sets, such as `SigBlk`.
    pub fn signals(&self, set: &str) -> u64 {
        self.field(set).and_then(|set| u64::from_str_radix(set, 16).ok()).unwrap_or(0)
    }

    pub fn has_signal(&self, set: &str, signal: i32) -> bool {
        self.signals(set).checked_shr(signal as u32 - 1).is_some_and(|set| set & 1 == 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_ends_inside_a_character_hides_no_field() {
        rustix::thread::set_name(c"mod\xc3").unwrap();
        let status = ProcessStatus::read(rustix::thread::gettid().as_raw_pid() as u32).unwrap();
        assert_eq!(status.number("Tgid"), Some(std::process::id()));
        assert!(status.is_in_state(&['R']));
        // Rust's runtime ignores the first, and nothing can ignore the second.
        assert!(status.has_signal("SigIgn", libc::SIGPIPE));
        assert!(!status.has_signal("SigIgn", libc::SIGKILL));
    }
}
