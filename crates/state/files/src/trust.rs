//! How an agent tells its keepers whether the node's NFS client can be believed: for as long as a file of the
//! agent's exists. So a lost state directory errs on the safe side, and a keeper knows of a change at its next call.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use causeway_watch::nfs::Trust;

/// A keeper's part.
pub struct TrustMark {
    path: PathBuf,
    /// Each new file begins a period.
    file: Option<File>,
    /// Zero while the rank has known no other.
    period: u64,
}

impl TrustMark {
    pub fn new(path: PathBuf, rank_has_run_elsewhere: bool) -> Self {
        Self { file: File::open(&path).ok(), path, period: rank_has_run_elsewhere.into() }
    }

    pub fn read(&mut self) -> Trust {
        if !self.file.as_ref().is_some_and(|file| file.metadata().is_ok_and(|it| it.nlink() > 0)) {
            self.file = File::open(&self.path).ok();
            self.period += 1;
        }
        match (&self.file, self.period) {
            (None, _) => Trust::Never,
            (_, 0) => Trust::Always,
            (_, period) => Trust::Renewed { period },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_that_was_away_between_two_calls_begins_a_period() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("mark");
        File::create(&path).unwrap();
        let [mut idle, mut busy] = [(); 2].map(|()| TrustMark::new(path.clone(), false));
        assert_eq!(busy.read(), Trust::Always);
        std::fs::remove_file(&path).unwrap();
        assert_eq!(busy.read(), Trust::Never);
        File::create(&path).unwrap();
        assert_eq!([idle.read(), idle.read()], [Trust::Renewed { period: 1 }; 2]);
        assert_ne!(TrustMark::new(path, true).read(), Trust::Always);
    }
}
