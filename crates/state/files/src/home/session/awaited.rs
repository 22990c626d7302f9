//! Counts, for each file, the calls for which a rank had to wait. `top` names the worst.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::path::PathBuf;

use super::Session;
use crate::home::Server;
use crate::home::tree::name_of;
use crate::protocol::{Request, Target};

/// Past this many files of one mount, those that were named least often make room.
const COUNTED_MAX: usize = 256;
const GIVEN_MAX: usize = 16;

impl Session {
    pub fn count_awaited(&mut self, request: &Request) {
        let Some(path) = self.subject(request) else { return };
        if self.awaited.len() >= COUNTED_MAX {
            self.awaited = busiest(std::mem::take(&mut self.awaited), COUNTED_MAX / 2).collect();
        }
        *self.awaited.entry(path).or_default() += 1;
    }

    /// The file that a call is about, for a person to read.
    fn subject(&self, request: &Request) -> Option<PathBuf> {
        use Request::*;
        let handle = match request.bare() {
            LookUp { path, .. } | Remove { path, .. } => return Some(path.into()),
            Stat(target)
            | ReadLink(target)
            | List { target, .. }
            | Open { target, .. }
            | OpenDirectory { target, .. }
            | Access { target, .. }
            | Alter { target, .. }
            | Sync { target, .. }
            | GetAttribute { target, .. } => match target {
                Target::Path(path) => return Some(path.into()),
                Target::Open(handle) => handle,
            },
            Read { handle, .. }
            | Write { handle, .. }
            | Allocate { handle, .. }
            | Lock { handle, .. } => handle,
            other => return other.filled_path().map(Into::into),
        };
        let open = self.files.open.get(handle).map(|open| &open.file);
        Some(name_of(&**open.or(self.files.held.get(handle).map(|held| &held.file))?))
    }
}

fn busiest(counts: HashMap<PathBuf, u64>, count: usize) -> impl Iterator<Item = (PathBuf, u64)> {
    let mut all = Vec::from_iter(counts);
    all.sort_unstable_by_key(|&(_, calls)| Reverse(calls));
    all.into_iter().take(count)
}

impl Server {
    /// The files that ranks have waited for most often since this was last asked, with the number of calls.
    /// It never waits for a disk: a mount whose call is running keeps its counts for the next time.
    pub fn take_awaited_files(&self) -> Vec<(String, u64)> {
        let mut counts = HashMap::new();
        for mut session in
            self.sessions.lock().unwrap().values().filter_map(|it| it.try_lock().ok())
        {
            session
                .awaited
                .drain()
                .for_each(|(path, calls)| *counts.entry(path).or_default() += calls);
        }
        busiest(counts, GIVEN_MAX)
            .map(|(path, calls)| (path.display().to_string(), calls))
            .collect()
    }
}
