//! Gives images their names and takes those away, in the order of the calls, but not on the caller's thread.
//!
//! Each such change waits for the file system's journal, and so for whatever is being written. The agent's thread carries
//! the ranks' messages and its own heartbeat.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};

use tempfile::NamedTempFile;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use super::Archive;
use crate::storage::Storage;
use crate::volatile::Volatile;
use crate::{ImageKey, Mover};

type Change = Box<dyn FnOnce(&Archive) + Send>;

#[derive(Default)]
pub struct Naming {
    queue: Mutex<VecDeque<Change>>,
    /// Held by the thread that makes the changes.
    turn: Mutex<()>,
    /// How many removals of each image are in the queue.
    removals: Mutex<HashMap<ImageKey, usize>>,
}

impl Archive {
    /// Makes the changes that are waiting.
    pub fn settle_names(&self) {
        let _turn = self.naming.turn.lock().unwrap();
        let next = || self.naming.queue.lock().unwrap().pop_front();
        std::iter::from_fn(next).for_each(|change| change(self));
    }

    /// Its files must then count as gone.
    pub(super) fn is_being_removed(&self, image: ImageKey) -> bool {
        self.naming.removals.lock().unwrap().contains_key(&image)
    }
}

impl Mover {
    fn change_names(&self, change: impl FnOnce(&Archive) + Send + 'static) {
        let (shared, mut queue) = (self.0.clone(), self.0.archive.naming.queue.lock().unwrap());
        queue.push_back(Box::new(change));
        if queue.len() == 1 {
            spawn_blocking(move || shared.archive.settle_names());
        }
    }

    /// Names what [`Archive::sync`] gave. That takes the place of the volatile image which is here now, if one is.
    /// An image that is discarded after the first poll leaves nothing.
    pub(crate) async fn name_image(
        &self,
        image: ImageKey,
        files: [NamedTempFile; 2],
    ) -> io::Result<()> {
        let ((done, outcome), volatiles) = (oneshot::channel(), &self.0.archive.volatiles);
        let replaced = volatiles.get(image);
        self.change_names(move |archive| drop(done.send(archive.keep(image, files))));
        outcome.await.map_err(io::Error::other)??;
        if replaced.is_some_and(|it| volatiles.has(image, &it)) {
            self.discard_volatile(volatiles.remove(image));
        }
        Ok(())
    }

    pub fn discard_image(&self, image: ImageKey) {
        self.discard_volatile(self.0.archive.volatiles.remove(image));
        *self.0.archive.naming.removals.lock().unwrap().entry(image).or_default() += 1;
        self.change_names(move |archive| {
            let file = archive.remove(image);
            spawn_blocking(|| drop(file));
            let mut removals = archive.naming.removals.lock().unwrap();
            removals.entry(image).and_modify(|count| *count -= 1);
            removals.retain(|_, count| *count > 0);
        });
    }

    pub(crate) fn discard_volatile(&self, volatile: Option<Arc<Volatile>>) {
        volatile
            .and_then(Arc::into_inner)
            .into_iter()
            .for_each(|it| self.discard_storage(it.storage));
    }

    pub(crate) fn discard_storage(&self, storage: Storage) {
        if let Storage::File(file) = storage {
            self.change_names(move |archive| drop(archive.recycle(file.path())));
        }
    }
}
