//! On a first node: the staged files of which moved ranks have copies open.
//!
//! A descriptor outlives its name. So the agent holds each such file in the rank's place, and can tell a change to the
//! file, which the rank would have seen, from its removal or replacement, which it would not.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, Once};
use std::time::{Duration, Instant};

use causeway_checkpoint::temporary::Site;
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};

use crate::counted::version;
use crate::report::Found;
use crate::{Journal, Topic};

/// A file is let go when nobody has asked about it for this long.
const HOLD_TIME: Duration = Duration::from_secs(30);

/// Each costs the agent a descriptor. The removal of a file that is not held counts as a change.
const HELD_MAX: usize = 512;

/// A file's path, its version when it was opened, and its inode number.
type Key = (PathBuf, u64, u64);

static HELD: Mutex<BTreeMap<Key, (File, Instant)>> = Mutex::new(BTreeMap::new());

/// A staged file as a rank's copy has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Original {
    pub(crate) path: OsString,
    pub(crate) site: Option<Site>,
    /// Unknown for a file that no census has counted and no image has brought, until the first node has told it.
    pub(crate) version: Option<u64>,
}

/// What has become of an [`Original`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OriginalState {
    Version(u64),
    /// It has lost its name while it was not held.
    Missing,
    /// Its directory has gone with its disk, or a rank has written it, which is for the table of claims to judge.
    NotStaged,
}

impl Journal {
    pub fn states_of(&self, originals: &[Original]) -> Vec<OriginalState> {
        originals.iter().map(|original| self.state_of(original)).collect()
    }

    fn state_of(&self, original: &Original) -> OriginalState {
        let path = Path::new(&original.path);
        let report = self.report(&Topic { path: path.into(), opens: true, ..Topic::default() });
        if report.site != original.site || report.is_written(path) {
            return OriginalState::NotStaged;
        }
        let held = original.version.and_then(|opened| held_version(&self.reach(path), opened));
        match (held, report.sighting(path).map(|it| it.found)) {
            (Some(version), _) | (None, Some(Found::File { version })) => {
                OriginalState::Version(version)
            }
            _ => OriginalState::Missing,
        }
    }
}

pub(crate) fn hold(path: &Path) {
    static EXPIRY: Once = Once::new();
    let how = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let Ok(file) = rustix::fs::open(path, how, Mode::empty()).map(File::from) else { return };
    let Some(status) = file.metadata().ok().filter(|it| it.is_file()) else { return };
    let mut held = HELD.lock().unwrap();
    if held.len() < HELD_MAX {
        held.insert((path.into(), version(&status), status.ino()), (file, Instant::now()));
    }
    EXPIRY.call_once(|| _ = std::thread::spawn(expire));
}

fn expire() {
    loop {
        std::thread::sleep(HOLD_TIME);
        HELD.lock().unwrap().retain(|_, (_, asked)| asked.elapsed() < HOLD_TIME);
    }
}

/// The present version of the file that had this one when it was `opened`. If several had, a changed one counts.
fn held_version(path: &Path, opened: u64) -> Option<u64> {
    let mut held = HELD.lock().unwrap();
    let files = held.range_mut((path.into(), opened, 0)..=(path.into(), opened, u64::MAX));
    let versions = files.filter_map(|(_, (file, asked))| {
        *asked = Instant::now();
        file.metadata().ok().as_ref().map(version)
    });
    versions.max_by_key(|&now| now != opened)
}
