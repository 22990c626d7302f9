//! Keeps the histories of System V objects, in a file for each that all of the job's keepers on this node use.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use causeway_checkpoint::system_v_history::{Event, History, Report, STAMPS, Words};
use causeway_temporary::announcement;

use super::Observer;

impl Observer {
    /// Whether the path brings a report, which is then answered.
    pub(super) fn answer_stamps(&self, thread: u32, path: &Path) -> bool {
        let Some((message, id)) = announcement(path, STAMPS) else { return false };
        match self.apply_report(thread, message, id) {
            Err(cause) if Path::new(&format!("/proc/{thread}/ns/ipc")).exists() => {
                self.heed(Err(causeway_temporary::Objection::Irreversible(format!(
                    "its keeper cannot keep a System V object's times: {cause}"
                ))))
            }
            // Otherwise the caller has been killed.
            _ => {}
        }
        true
    }

    fn apply_report(&self, thread: u32, message: &Path, id: u32) -> io::Result<()> {
        let message = File::options().read(true).write(true).open(message)?;
        let mut words = Words::default();
        // A call that has waited long is shown again, with its answer.
        if message.metadata()?.len() != size_of::<Words>() as u64 {
            return Ok(());
        }
        message.read_exact_at(words.as_flattened_mut(), 0)?;
        let report = Report::decode(&words).ok_or(io::ErrorKind::InvalidData)?;
        let (directory, is_moved) = (&self.plan.histories, self.plan.temporary.is_restored);
        let is_needed = is_moved && report.event == Event::Made
            || matches!(report.event, Event::Borrowed | Event::Rebuilt);
        if is_needed {
            fs::create_dir_all(directory)?;
        } else if !directory.exists() {
            return Ok(());
        }
        let turn = File::open(directory)?;
        turn.lock()?;
        let space = fs::metadata(format!("/proc/{thread}/ns/ipc"))?.ino();
        let path = directory.join(format!("{space}-{}-{id}", report.kind as u8));
        let stored = File::open(&path).and_then(|it| it.read_exact_at(words.as_flattened_mut(), 0));
        let old = stored.ok().and_then(|()| History::decode(&words));
        let new = report.apply(old, is_moved);
        match new {
            _ if new == old => {}
            Some(new) => {
                let file = File::options().write(true).create(true).truncate(false).open(&path)?;
                file.write_all_at(new.encode().as_flattened(), 0)?
            }
            None => fs::remove_file(&path)?,
        }
        let shown = new.map_or(report.after, |it| it.show(report.after)).map(i64::to_ne_bytes);
        message.write_all_at(shown.as_flattened(), size_of::<Words>() as u64)
    }
}
