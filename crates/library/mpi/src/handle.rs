//! The integers by which a program names the library's objects.
//!
//! Each table has its own lock, which is never held while other code runs. So the program's
//! callbacks may make local MPI calls, even from inside a reduction.

use std::sync::{Mutex, MutexGuard, PoisonError};

use slab::Slab;

use crate::{Class, Error, Result};

/// Takes a lock. A panic is reported as an error by the call in which it happened, so poison adds nothing.
pub fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// As in MPICH, the top two bits set tell a handle that was made at run time from a predefined one.
const MADE: u32 = 0xc000_0000;
const INDEX_MASK: u32 = 0x03ff_ffff;
/// The predefined handles of MPI 5's standard ABI lie here, and none of MPICH's does.
const STANDARD_ABI: std::ops::Range<i32> = 0x20..0x400;

/// Objects of one kind, each with a count of the references to its handle.
pub struct Table<T> {
    null: i32,
    class: Class,
    entries: Mutex<Slab<(T, u32)>>,
}

impl<T> Table<T> {
    /// `null` is the kind's null handle, and `class` is the error for a handle that is not here.
    pub const fn new(null: i32, class: Class) -> Self {
        Self { null, class, entries: Mutex::new(Slab::new()) }
    }

    pub fn insert(&self, value: T) -> i32 {
        self.insert_with(|_| value)
    }

    /// Adds an object that knows its own handle.
    pub fn insert_with(&self, make: impl FnOnce(i32) -> T) -> i32 {
        let mut entries = locked(&self.entries);
        let index = entries.vacant_key() as u32;
        assert!(index <= INDEX_MASK, "the program holds more than {INDEX_MASK} handles of a kind");
        let handle = (MADE | self.null as u32 | index) as i32;
        entries.insert((make(handle), 1));
        handle
    }

    pub fn get(&self, handle: i32) -> Result<T>
    where
        T: Clone,
    {
        self.with(handle, |value| value.clone())
    }

    pub(crate) fn all(&self) -> Vec<T>
    where
        T: Clone,
    {
        locked(&self.entries).iter().map(|(_, entry)| entry.0.clone()).collect()
    }

    /// Looks at an object in place. `visit` must not use this table.
    pub fn with<R>(&self, handle: i32, visit: impl FnOnce(&mut T) -> R) -> Result<R> {
        let mut entries = locked(&self.entries);
        let entry = entries.get_mut(self.index(handle)).ok_or_else(|| self.unknown(handle))?;
        Ok(visit(&mut entry.0))
    }

    /// Counts one more reference to a handle.
    pub fn retain(&self, handle: i32) -> Result<()> {
        let mut entries = locked(&self.entries);
        entries.get_mut(self.index(handle)).ok_or_else(|| self.unknown(handle))?.1 += 1;
        Ok(())
    }

    /// Drops one reference, and gives the object back if that was the last.
    pub fn release(&self, handle: i32) -> Result<Option<T>> {
        let mut entries = locked(&self.entries);
        let index = self.index(handle);
        let references = &mut entries.get_mut(index).ok_or_else(|| self.unknown(handle))?.1;
        *references -= 1;
        Ok((*references == 0).then(|| entries.remove(index).0))
    }

    /// A handle of another kind gives an index that no table reaches.
    fn index(&self, handle: i32) -> usize {
        (handle as u32 ^ MADE ^ self.null as u32) as usize
    }

    #[cold]
    fn unknown(&self, handle: i32) -> Error {
        if handle == self.null {
            return Error::new(self.class, "the handle is null");
        }
        let mut text = format!("handle {handle:#x} is predefined, freed or never made");
        if STANDARD_ABI.contains(&handle) {
            text += "; if a library was built for MPI's standard ABI, rebuild it for MPICH's";
        }
        Error::new(self.class, text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handle_lives_until_its_last_release_and_only_in_its_own_table() {
        let (groups, infos) =
            (Table::new(0x0800_0000, Class::Group), Table::new(0x1c00_0000, Class::Info));
        let (group, _) = (groups.insert('g'), infos.insert('i'));
        assert_eq!(infos.get(group).unwrap_err().class(), Class::Info);
        groups.retain(group).unwrap();
        assert_eq!(groups.release(group).unwrap(), None);
        assert_eq!(groups.release(group).unwrap(), Some('g'));
        assert!(groups.get(group).is_err());
    }
}
