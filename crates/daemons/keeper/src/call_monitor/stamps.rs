//! Keeps the histories of System V objects, in a file for each that all of the job's keepers on this node use.

use std::fmt::Display;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use causeway_checkpoint::SystemV;
use causeway_checkpoint::system_v_history::{
    Answer, Event, History, INHERITED, Report, STAMPS, Words,
};
use causeway_checkpoint::temporary::RELEASED;
use causeway_temporary::announcement;
use causeway_watch::ProcessStatus;

use super::Observer;

/// A sparse file beside the histories. At each of the node's pids it has the one that a moved process takes for its own.
const OWN_PIDS: &str = "pids";
const PID_BYTES: u64 = size_of::<u32>() as u64;

impl Observer {
    /// For a process that may end with a segment attached. Its moved neighbours cannot see its pid.
    fn note_possible_user(&self, thread: u32) {
        let note = || {
            let status = ProcessStatus::read(thread).ok()?;
            let (pid, own) = (status.number::<u64>("Tgid")?, status.inner_id("NStgid")?);
            // The directory exists once the node has an object to keep.
            let file = open_to_change(&self.plan.histories.join(OWN_PIDS)).ok()?;
            file.write_all_at(&own.to_ne_bytes(), pid * PID_BYTES).ok()
        };
        self.plan.temporary.is_restored.then(note);
    }

    /// The kernel names a segment's last user to a keeper, even one that has ended.
    fn last_user(&self, id: u32) -> Option<u32> {
        let (pid, mut own) = (SystemV::last_user(id as i32)?, [0; PID_BYTES as usize]);
        let file = File::open(self.plan.histories.join(OWN_PIDS)).ok()?;
        file.read_exact_at(&mut own, u64::from(pid) * PID_BYTES).ok()?;
        Some(u32::from_ne_bytes(own))
    }

    /// Whether the path brings a report, which is then answered.
    pub(super) fn answer_stamps(&self, thread: u32, path: &Path) -> bool {
        let is_child = announcement(path, INHERITED).is_some();
        if is_child || announcement(path, RELEASED).is_some() {
            self.note_possible_user(thread);
        }
        let Some((message, id)) = announcement(path, STAMPS) else { return is_child };
        match self.apply_report(thread, message, id) {
            Err(cause) if space_of(thread).is_ok() => {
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
        let mut report = Report::decode(&words).ok_or(io::ErrorKind::InvalidData)?;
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
        let space = space_of(thread)?;
        if report.event == Event::Attached {
            self.note_possible_user(thread);
        }
        if is_moved && space == space_of("thread-self")? {
            report.name_hidden_user(|| self.last_user(id));
        }
        let path = directory.join(format!("{space}-{}-{id}", report.kind as u8));
        let stored = File::open(&path).and_then(|it| it.read_exact_at(words.as_flattened_mut(), 0));
        let old = stored.ok().and_then(|()| History::decode(&words));
        let new = report.apply(old, thread, is_moved);
        match new {
            _ if new == old => {}
            Some(new) => open_to_change(&path)?.write_all_at(new.encode().as_flattened(), 0)?,
            None => fs::remove_file(&path)?,
        }
        let shown = new.map_or(report.after, |it| it.show(report.after));
        // A carrier that has been killed returns nothing.
        let is_lent =
            new.and_then(|it| it.borrower).is_some_and(|it| space_of(it).ok() == Some(space));
        message.write_all_at(
            Answer { shown, is_lent }.encode().as_flattened(),
            size_of::<Words>() as u64,
        )
    }
}

fn open_to_change(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).open(path)
}

/// The IPC namespace of a thread that still runs.
fn space_of(thread: impl Display) -> io::Result<u64> {
    Ok(fs::metadata(format!("/proc/{thread}/ns/ipc"))?.ino())
}
