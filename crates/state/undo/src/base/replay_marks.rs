//! The files by which the console and the writers know that an interval began a replay, and signal to each other in it.

use std::io;
use std::path::{Path, PathBuf};

use causeway_wire::codec;

use crate::base::disk::tolerate;
use crate::base::identity::{Birth, hash};
use crate::base::link_record;
use crate::base::record::NameId;
use crate::base::store::interval::Interval;

/// How the marks begin, in a replay's interval, of the names whose files it has written after their removal.
pub const NAMELESS_PREFIX: &str = "nameless-";

/// Its size counts the console's looks.
pub fn counter(interval: &Interval) -> PathBuf {
    interval.directory.join("looks")
}

pub fn count_look(interval: &Interval) -> io::Result<()> {
    let file = std::fs::File::options().create(true).append(true).open(counter(interval))?;
    file.set_len(file.metadata()?.len() + 1)
}

pub fn course_record(interval: &Interval) -> PathBuf {
    interval.directory.join("replay")
}

/// A name that `is_known` to the lost course gets one mark, since a scratch file may have it at every step.
pub fn mark_nameless_write(
    replay: &Interval,
    file: Birth,
    name: &Path,
    is_known: bool,
) -> io::Result<()> {
    let hash = hash(&codec::encode(&(NameId::of(name), (!is_known).then_some(file))));
    let mark = replay.directory.join(format!("{NAMELESS_PREFIX}{hash:x}"));
    if mark.symlink_metadata().is_ok() {
        return Ok(());
    }
    tolerate(io::ErrorKind::AlreadyExists, link_record::write(&mark, &file, name))
}

pub fn is_replay(interval: &Interval) -> bool {
    // A user who removes broken links may have taken its record.
    [course_record(interval), counter(interval)].iter().any(|it| it.symlink_metadata().is_ok())
}
