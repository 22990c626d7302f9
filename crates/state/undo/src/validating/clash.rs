//! Evidence that another process has changed a file which a rollback would undo.

use std::fmt;
use std::path::{Path, PathBuf};

use causeway_watch::Found;

use crate::base::record::stamp_of;

pub struct Clash {
    pub name: PathBuf,
    /// What happened to it, as in "has grown".
    pub evidence: &'static str,
    /// False if a lost node's unwritten intent log could explain it.
    pub is_certain: bool,
    pub is_replacement: bool,
    /// The inode, size and stamp of the file, if the evidence lies in those.
    pub state: [u64; 3],
}

impl Clash {
    pub fn of_lost_file(name: &Path) -> Self {
        let evidence = "has been moved, removed or replaced";
        Self { name: name.into(), evidence, is_certain: true, is_replacement: false, state: [0; 3] }
    }

    pub fn of_stranger(name: &Path) -> Self {
        Self {
            evidence: "has been put into a directory that the job made or renamed",
            ..Self::of_lost_file(name)
        }
    }

    pub fn of_successor(name: &Path) -> Self {
        Self {
            evidence: "has been changed since the rollback put it back",
            ..Self::of_lost_file(name)
        }
    }

    pub fn about(self, file: &Found) -> Self {
        Self { state: [file.stat.stx_ino, file.stat.stx_size, stamp_of(file)], ..self }
    }
}

impl fmt::Display for Clash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} {}, so another process writes there too",
            self.name.display(),
            self.evidence
        )?;
        f.write_str(if self.is_replacement {
            "; to have it set aside and written anew, give it to --feed"
        } else {
            ""
        })
    }
}
