//! A replay that sees a change before it has caught up is stopped, and only the console can tell whether it has. So a
//! call that would get another answer than the lost course did waits until the console has looked.

use std::cell::OnceCell;
use std::path::Path;
use std::time::{Duration, Instant};

use causeway_access::{Answer, Question, Records};
use causeway_watch::Found;

use crate::base::looks;
use crate::base::notes::Notes;
use crate::base::replay_marks::{counter, is_replay};
use crate::base::store::interval::Interval;

/// Lines and writes may still be on their way to the console.
const ARRIVAL_TIME: Duration = Duration::from_secs(2);
/// One is over when the next begins.
const LOOKS_AWAITED: u64 = 2;
/// For a console that has gone.
const HOLDING_TIME_MAX: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(50);

/// One writer's wait in one interval. Whatever cannot be read here only means that a call is not held.
pub struct ReplayGate {
    open: Interval,
    /// The intervals from the last rollback on.
    since: OnceCell<Vec<Interval>>,
    /// When it began, and the count of looks that ends it.
    term: Option<(Instant, u64)>,
}

impl ReplayGate {
    pub fn new(open: Interval) -> Self {
        Self { open, since: OnceCell::new(), term: None }
    }

    pub fn wait_while(mut is_held: impl FnMut() -> bool) {
        while is_held() {
            std::thread::sleep(PAUSE);
        }
    }

    fn since(&self) -> &[Interval] {
        self.since.get_or_init(|| {
            let all = (self.open.timeline.0 > 0).then(|| self.open.store().intervals().ok());
            let mut all = all.flatten().unwrap_or_default().0;
            all.split_off(all.iter().rposition(is_replay).unwrap_or(all.len()))
        })
    }

    /// The lost course's notes, while its replay is watched.
    fn lost_notes(&mut self) -> Option<Notes> {
        if !is_replay(self.since().first()?) {
            self.since = Vec::new().into();
        }
        self.since().first().cloned().map(Notes::new)
    }

    fn notes_since(&self) -> impl Iterator<Item = Notes> {
        self.since().iter().cloned().map(Notes::new)
    }

    pub fn lost_answer(&mut self, name: &Path, question: Question) -> Option<Answer> {
        let notes = self.lost_notes()?;
        let answer = |question| notes.first_answer(name, question).ok().flatten();
        // A rank asks other questions of a mount than of a disk.
        answer(question).or_else(|| Question::ALL.into_iter().find_map(answer))
    }

    /// The interval that began the replay, while that is watched.
    pub fn replay(&mut self) -> Option<Interval> {
        self.lost_notes().and(self.since().first().cloned())
    }

    pub fn is_own(&self, name: &Path, answer: &Answer) -> bool {
        self.notes_since().any(|mut notes| notes.is_own(name, answer).unwrap_or(true))
    }

    pub fn has_other_names(&mut self, directory: &Found, name: &Path) -> bool {
        let then = self.lost_notes().and_then(|mut notes| notes.listing(name).ok()?);
        let both = then.and_then(|then| Some((then, looks::listing(&directory.path).ok()??)));
        both.is_some_and(|(then, now)| {
            then.differences(&now).any(|last| {
                self.notes_since()
                    .all(|mut notes| matches!(notes.original(&name.join(last)), Ok(None)))
            })
        })
    }

    pub fn lasts(&mut self) -> bool {
        let counter = self.since().first().and_then(|it| Found::named(counter(it)).ok());
        let Some(looks) = counter.map(|it| it.stat.stx_size) else { return false };
        let (began, awaited) = self.term.get_or_insert((Instant::now(), 0));
        if began.elapsed() < ARRIVAL_TIME {
            *awaited = looks + LOOKS_AWAITED;
        }
        looks < *awaited && began.elapsed() < HOLDING_TIME_MAX
    }
}
