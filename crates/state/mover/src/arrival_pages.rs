//! Remembers the pages that a rank arrived with.
//!
//! One that it still has at its next move has lasted a whole stay, and will very likely last a few
//! seconds more. Such pages go ahead while the rank runs. A wrong guess only costs sending one twice.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::pages::{Key, Page, Seed};
use crate::scan::OFFERED_PAGES_MAX;

/// In less than this a model may not have got round to all its fields.
const STAY_MIN: Duration = Duration::from_secs(5);

/// An agent keeps this for as long as the rank is on its node. It takes 2 MB for each GB.
#[derive(Clone, Debug)]
pub struct ArrivalPages {
    /// Sorted.
    keys: Arc<[Key]>,
    running_since: Option<Instant>,
}

impl ArrivalPages {
    pub fn note_release(&mut self) {
        self.running_since.get_or_insert_with(Instant::now);
    }

    /// Whether the rank has run for long enough to show which pages it leaves alone.
    pub(crate) fn is_telling(&self) -> bool {
        self.running_since.is_some_and(|since| since.elapsed() >= STAY_MIN)
    }

    pub(crate) fn holds(&self, page: &Page) -> bool {
        self.keys.binary_search(&Seed::default().key(page)).is_ok()
    }
}

/// Passes an image on, and notes its pages.
pub struct Inspector<W> {
    output: W,
    keys: Vec<Key>,
}

impl<W> Inspector<W> {
    pub fn new(output: W) -> Self {
        Self { output, keys: Vec::new() }
    }

    pub fn finish(mut self) -> ArrivalPages {
        self.keys.sort_unstable();
        ArrivalPages { keys: self.keys.into(), running_since: None }
    }
}

impl<W: Write> Write for Inspector<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output.write_all(bytes)?;
        let pages = bytes.as_chunks().0.iter().take(OFFERED_PAGES_MAX - self.keys.len());
        self.keys.extend(pages.map(|page| Seed::default().key(page)));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}
