//! Inputs that a rank has open on a disk which the console cannot reach.

use std::path::PathBuf;

use causeway_access::Question;
use causeway_watch::Found;
use causeway_wire::Timeline;

use crate::base::looks::Seen;
use crate::base::scope::{UndoScope, is_on_a_hosts_disk};
use crate::recording::calls::Refusal;
use crate::recording::recorder::Recorder;

/// Reads are not seen, so each of these files counts as opened anew at a snapshot and in a rollback to it.
pub fn note_open_on_own_disk(
    scope: UndoScope,
    timeline: Timeline,
    mut names: Vec<PathBuf>,
) -> Result<(), String> {
    let is_own = |name: &PathBuf| {
        Found::named(name.clone()).is_ok_and(|file| is_on_a_hosts_disk(&scope, name, &file))
    };
    names.retain(|name| name.is_absolute() && scope.may_be_input(name) && is_own(name));
    if names.is_empty() {
        return Ok(());
    }
    let recorder = Recorder::new(scope, timeline);
    let note = |name: &PathBuf| recorder.note_seen(name, Question::Contents, Seen::Unknown);
    match names.iter().try_for_each(note) {
        Err(Refusal::Irreversible(cause)) => Err(cause),
        Ok(()) | Err(Refusal::Fenced) => Ok(()),
        Err(Refusal::OwnDisk(_)) => unreachable!("a note changes no file"),
    }
}
