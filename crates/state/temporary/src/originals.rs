//! On a first node: whether another process has touched a name that a moved rank uses.

use std::ffi::OsString;
use std::path::Path;

use causeway_checkpoint::temporary::Site;
use serde::{Deserialize, Serialize};

use crate::Topic;
use crate::counted::seal;
use crate::report::Reporter;

/// What a moved rank takes its first node to have under a name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Original {
    pub(crate) path: OsString,
    pub(crate) site: Option<Site>,
    /// A file with this [seal](causeway_checkpoint::temporary::seal) is as the rank knows it.
    pub(crate) seal: Option<u64>,
    pub(crate) provenance: Provenance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Provenance {
    Staged,
    /// The rank has written it, and this attempt has moved the rank away.
    LeftIn(u32),
    /// The name is the rank's own, and the job may have left anything or nothing there.
    Unknown,
}

impl Reporter<'_> {
    /// The first that another process has made, changed or removed.
    pub fn find_changed(&self, originals: &[Original]) -> Option<OsString> {
        originals.iter().find(|it| self.is_changed(it)).map(|it| it.path.clone())
    }

    fn is_changed(&self, original: &Original) -> bool {
        let path = Path::new(&original.path);
        let report = self.report(&Topic { path: path.into(), ..Topic::default() });
        // Its directory may have gone with its disk.
        if report.site.is_none() || report.site != original.site {
            return false;
        }
        let is_reached = report.is_written(path) || report.sighting(path).is_some();
        let status = is_reached.then(|| self.layout.reach(path).symlink_metadata().ok()).flatten();
        if status.as_ref().is_some_and(|it| original.seal == Some(seal(it))) {
            return false;
        }
        // What another rank does is for the table of claims to judge.
        let is_jobs = match &status {
            Some(status) => self.journal.author(path, status).is_some(),
            None => report.is_written(path) || !report.is_whole,
        };
        match original.provenance {
            _ if status.is_some() && !is_jobs => true,
            // Each name that is delivered into a directory breaks its seal, and has one of its own.
            _ if status.is_some_and(|it| it.is_dir()) => false,
            Provenance::Staged => !is_jobs && self.journal.marks().unsealed_after(path).is_none(),
            Provenance::LeftIn(attempt) => {
                self.journal.marks().unsealed_after(path).is_none_or(|it| it < attempt)
            }
            Provenance::Unknown => false,
        }
    }
}
