//! Narrows a call's lines in the intent log, once the call is known or presumed to be over.

use std::io;
use std::path::Path;

use causeway_access::Records;
use causeway_watch::Progress;

use super::{Arrival, Effect, IntervalWriter, OpenCall};
use crate::base::disk;
use crate::base::identity::Birth;
use crate::base::intent_log::{LeftMode, Life, Line, NameEvent};
use crate::base::record::NameId;
use crate::recording::calls::{Caller, Ending, TICK};
use crate::recording::touched::{FileKey, STAMP_DELAY_MAX, Touched};

/// A thread that has run for so many ticks is taken to be past its call. A pause of the node adds none.
const TICKS_MAX: u32 = (STAMP_DELAY_MAX.as_millis() / TICK.as_millis()) as u32;

impl IntervalWriter {
    /// Notes what has come of a call that has returned.
    pub fn settle(&mut self, caller: Caller) {
        self.close_call(caller, Ending::Returned);
    }

    /// An outcome that cannot be learnt or written stays open in the intent log, which allows for either.
    fn close_call(&mut self, caller: Caller, ending: Ending) {
        for effect in self.calls.remove(&caller).unwrap_or_default().effects {
            let _ = self.settle_effect(caller, effect, ending);
        }
    }

    fn settle_effect(&mut self, caller: Caller, effect: Effect, ending: Ending) -> io::Result<()> {
        // Only such a call can be known to have failed.
        let has_returned = ending != Ending::Presumed;
        match effect {
            Effect::Edit(key, path) => {
                let touched =
                    self.files.get_mut(&key).expect("a writer forgets no file within an interval");
                let found = touched.find(key, Some(&path));
                match (touched.end_call(has_returned), self.is_local, &found) {
                    (true, true, Some(found)) => touched.stamp(&self.intent_log, found)?,
                    (true, false, _) => _ = self.unstamped.insert(key),
                    _ => {}
                }
                touched.checksummer.after(&mut self.trail, caller, found.as_ref(), ending)
            }
            Effect::Arrival(arrival) => self.settle_arrival(arrival, has_returned),
            // If the call has failed, the job may yet give the file an older time.
            Effect::Deletion { name, slot, life } => match disk::look(&name)? {
                Some(now) if Life::of(self.volumes.identify(&now, &name), &now) == life => {
                    self.intent_log.erase(slot)
                }
                _ => Ok(()),
            },
            Effect::Alteration { name, slot, life } => {
                let now = disk::look(&name)?.filter(|it| it.stat.stx_ino == life.id.inode);
                now.map_or(Ok(()), |now| {
                    self.intent_log.set(slot, &Line::Mode(life, LeftMode::of(&now)))
                })
            }
            Effect::Removal { name, slot, file } => match self.volumes.birth(&name)? {
                now if now != Some(file) => {
                    self.intent_log.set(slot, &Line::Name(NameId::of(&name), NameEvent::Left(file)))
                }
                _ if has_returned => self.intent_log.erase(slot),
                _ => Ok(()),
            },
        }
    }

    fn settle_arrival(&mut self, arrival: Arrival, has_returned: bool) -> io::Result<()> {
        let Arrival { name, holder, slot, is_failure_plain, is_new } = arrival;
        let mut now = self.volumes.birth(&name)?;
        if let Some(parking) = self.parking().filter(|_| now != holder)
            && name.symlink_metadata().is_ok_and(|it| it.is_dir())
        {
            parking.settle(&name)?;
            now = self.volumes.birth(&name)?;
        }
        let has_failed = now == holder && is_failure_plain;
        let change = match now.filter(|_| now != holder) {
            Some(file) => NameEvent::Arrived(file),
            None if !has_returned => return Ok(()),
            None if has_failed => return slot.map_or(Ok(()), |slot| self.intent_log.erase(slot)),
            None => NameEvent::Unseen(1),
        };
        self.notes.set_missed(&name, false)?;
        if let Some(file) = now.filter(|_| is_new) {
            self.note_new_file(&name, file)?;
        }
        let slot = slot.unwrap_or_else(|| self.intent_log.reserve());
        self.intent_log.set(slot, &Line::Name(NameId::of(&name), change))
    }

    fn note_new_file(&mut self, name: &Path, file: Birth) -> io::Result<()> {
        self.made.insert(name.into(), file.inode);
        let Some(found) = disk::look(name)? else { return Ok(()) };
        // A file that had its number before may have had its time of birth too.
        self.files.entry(FileKey::of(&found)).and_modify(Touched::forget_stamp);
        let life = Life::of(self.volumes.identify(&found, name), &found);
        self.intent_log.add(&Line::Mode(life, LeftMode::of(&found))).map(drop)
    }

    /// A command's last call has no next one, and must not be judged by what another command has done since.
    pub fn settle_ended_namings(&mut self, but: Caller) {
        self.settle_ended(but, |effect| !matches!(effect, Effect::Edit(..)));
    }

    pub(super) fn settle_ended(&mut self, but: Caller, matters: impl Fn(&Effect) -> bool) {
        let has_returned = |(&caller, call): (&Caller, &OpenCall)| {
            let Caller::Thread(thread) = caller else { return None };
            let matters = caller != but && call.effects.iter().any(&matters);
            (matters && Progress::of(thread) == Progress::Returned).then_some(thread)
        };
        for thread in Vec::from_iter(self.calls.iter().filter_map(has_returned)) {
            self.close_call(Caller::Thread(thread), Ending::of_returned(thread));
        }
    }

    pub fn tick(&mut self) {
        let progress = |(&caller, call): (&Caller, &mut OpenCall)| {
            let Caller::Thread(thread) = caller else { return None };
            let progress = Progress::of(thread);
            call.ticks += u32::from(progress == Progress::Unknown);
            match progress {
                Progress::Returned => Some((caller, Ending::of_returned(thread))),
                _ => (call.ticks > TICKS_MAX).then_some((caller, Ending::Presumed)),
            }
        };
        for (caller, ending) in Vec::from_iter(self.calls.iter_mut().filter_map(progress)) {
            self.close_call(caller, ending);
        }
        self.trail.send();
        self.stamp_files(Touched::has_rested);
    }

    pub(super) fn stamp_files(&mut self, mut is_due: impl FnMut(&mut Touched) -> bool) {
        self.unstamped.retain(|key| {
            let touched =
                self.files.get_mut(key).expect("a writer forgets no file within an interval");
            let is_due = is_due(touched);
            if is_due && let Some(Ok(found)) = touched.find(*key, None).map(|it| it.afresh()) {
                let _ = touched.stamp(&self.intent_log, &found);
            }
            !is_due
        });
    }
}
