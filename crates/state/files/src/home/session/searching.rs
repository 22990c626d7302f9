//! Answers a mount that asks for the name of a mapped file.

use std::collections::hash_map::Entry;
use std::io;

use bytes::Bytes;
use rustix::io::Errno;

use super::Session;
use crate::home::Home;
use crate::home::searches::number_at;
use crate::protocol::{Answer, Identity};

/// A rank may end before it has fetched its answer. One whose question is forgotten asks anew.
const SEARCHES_MAX: usize = 1 << 16;

impl Session {
    /// For [`Request::FindName`](crate::protocol::Request::FindName).
    pub(super) fn find_name(
        &mut self,
        home: &Home,
        asker: u32,
        file: Identity,
    ) -> io::Result<Answer> {
        let unfinished = Ok(Answer::Bytes(Bytes::new()));
        if self.searches.len() >= SEARCHES_MAX {
            self.searches.clear();
        }
        let search = match self.searches.entry((asker, file.number)) {
            Entry::Occupied(search) => search,
            Entry::Vacant(place) => {
                let roots = home.tree.roots().cloned().collect();
                place.insert(home.searches.begin(file.number, roots)?);
                return unfinished;
            }
        };
        let Some(names) = search.get().get().cloned() else { return unfinished };
        search.remove();
        for path in names.into_iter().filter(|path| !home.tree.is_private(path)) {
            // It has been renamed again, so the next question begins another search.
            if number_at(&path) != Some(file.number) {
                return unfinished;
            }
            if self.files.stat(home, path.as_os_str())?.identity().matches(file) {
                return Ok(Answer::Bytes(path.into_os_string().into_encoded_bytes().into()));
            }
        }
        Err(Errno::NODATA.into())
    }
}
