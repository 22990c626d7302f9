//! Compares a node's copy of a file that is not served with home's.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use rustix::fs::{Access, OFlags};
use rustix::io::Errno;

use super::{Refusal, is_cache, is_exhaustion, open_outside};
use crate::descriptors::{link_contents, path_of, reopen};
use crate::home::Home;
use crate::home::keys::is_key;
use crate::protocol::Stat;
use crate::sight::{Finding, Fingerprint};

/// Every node asks about the same parts of the same files, which are read once.
#[derive(Default)]
pub struct Fingerprints(Mutex<HashMap<(PathBuf, u64), (Stat, Fingerprint)>>);

impl Fingerprints {
    /// The descriptor need not be open for reading.
    fn of(&self, path: &Path, found: &File, part: u64) -> io::Result<Fingerprint> {
        let (stat, key) = (Stat::from(&found.metadata()?), (path.to_owned(), part));
        let (has_settled, mut known) = (stat.has_settled(), self.0.lock().unwrap());
        if let Some((_, print)) =
            known.get(&key).filter(|(then, _)| then.version() == stat.version())
        {
            return Ok(*print);
        }
        let print = Fingerprint::of(&reopen(found, OFlags::RDONLY)?, part)?;
        known.extend(has_settled.then_some((key, (stat, print))));
        Ok(print)
    }
}

impl Home {
    fn refuse_copy(&self, path: &Path, error: &io::Error) -> io::Error {
        self.refuse(
            path,
            if is_exhaustion(error) { Refusal::Exhausted } else { Refusal::Different },
        )
    }

    /// As [`Self::compare`], for a link's text.
    pub(super) fn compare_link(&self, path: &Path, own: &OsStr) -> io::Result<()> {
        let refuse = |error| self.refuse_copy(path, &error);
        let found = open_outside(path).map_err(refuse)?;
        if !found.metadata()?.is_symlink() {
            return Err(Errno::INVAL.into());
        }
        let is_equal = link_contents(&found).map_err(refuse)? == own;
        if is_equal { Ok(()) } else { Err(self.refuse(path, Refusal::Different)) }
    }

    /// A wrong guess at a file's content fails the job, so this tells a node nothing that goes unnoticed.
    pub(super) fn compare(&self, path: &Path, own: &[(u64, Fingerprint)]) -> io::Result<Finding> {
        if is_cache(path) {
            return Err(Errno::NOENT.into());
        }
        let refuse = |error| self.refuse_copy(path, &error);
        let found = match open_outside(path) {
            // It has been removed since the node asked, and no rank has read it.
            Err(error) if own.is_empty() && !is_exhaustion(&error) => return Err(error),
            found => found.map_err(refuse)?,
        };
        // A rank at home could not read it either.
        rustix::fs::access(path_of(&found), Access::READ_OK)?;
        if own.is_empty() {
            return Err(
                self.refuse(path, if is_key(&found) { Refusal::Key } else { Refusal::Unserved })
            );
        }
        let stat = Stat::from(&found.metadata()?);
        let has_settled = stat.has_settled();
        for &(part, print) in own {
            if self.outside.fingerprints.of(path, &found, part).map_err(refuse)? != print {
                return Err(self.refuse(path, Refusal::Different));
            }
        }
        Ok(Finding::Equal { stat, has_settled })
    }
}
