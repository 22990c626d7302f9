//! The POSIX message queues whose use a rollback may pass over.
//!
//! The only rank of a small host has queues under names that no other process knows. One that it has made since the
//! snapshot goes with its timeline, since its replay gets a new [IPC namespace](crate::system_v).

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::SystemTime;

use causeway_checkpoint::NEW_IDS_VARIABLE;
use causeway_wire::local::{HOST_VARIABLE, HostCard};

/// It begins anew at each snapshot.
pub struct OwnQueues {
    /// In whole seconds since 1970, as a queue's times are.
    began: u64,
    /// By inode. Each use moves a queue's time of change, so only the first can judge it.
    verdicts: HashMap<u64, bool>,
}

impl Default for OwnQueues {
    fn default() -> Self {
        let began = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        Self { began, verdicts: HashMap::new() }
    }
}

impl OwnQueues {
    /// Comes before each call that sends to this descriptor or receives from it.
    pub fn contain(&mut self, thread: u32, descriptor: u32) -> bool {
        let path = PathBuf::from(format!("/proc/{thread}/fd/{descriptor}"));
        let Ok(queue) = path.metadata() else { return false };
        let judge = || {
            let name = path.read_link().ok()?.to_string_lossy().into_owned();
            let is_own = name.trim_end_matches(" (deleted)").ends_with(&own_suffix(thread)?)
                && queue.ctime() as u64 >= self.began
                && std::fs::read(&path).ok()?.starts_with(b"QSIZE:0 ");
            Some(is_own)
        };
        *self.verdicts.entry(queue.ino()).or_insert_with(|| judge() == Some(true))
    }
}

/// Nothing, if the thread shares its host, or its replay may go without namespaces.
fn own_suffix(thread: u32) -> Option<String> {
    let all = std::fs::read(format!("/proc/{thread}/environ")).ok()?;
    let all = String::from_utf8_lossy(&all);
    let value = |name| all.split('\0').find_map(|it| it.strip_prefix(name)?.strip_prefix('='));
    let host = HostCard::from_text(value(HOST_VARIABLE)?)?;
    host.queue_suffix().filter(|_| host.ranks == 1 && value(NEW_IDS_VARIABLE).is_none())
}
