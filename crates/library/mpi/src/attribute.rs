//! Values that a program caches on communicators, datatypes and windows.
//!
//! The program's callbacks may call MPI, so none runs under a lock.

use std::sync::atomic::{AtomicIsize, Ordering};
use std::sync::{Arc, Mutex};

use crate::handle::{Table, locked};
use crate::handler::Kind;
use crate::{Class, Error, Result, ending, runtime};

pub const INVALID_KEY: i32 = 0x2400_0000;

/// The binding through which a value was set. MPI defines what each other binding then reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// C.
    Pointer,
    /// Fortran's `INTEGER(KIND=MPI_ADDRESS_KIND)`.
    Address,
    /// Fortran's default `INTEGER`.
    Integer,
}

/// An attribute's value. Its address is stable, because C reads an integer through a pointer.
#[derive(Clone, Debug)]
pub struct Value {
    form: Form,
    number: Arc<AtomicIsize>,
}

impl Value {
    pub fn new(form: Form, number: isize) -> Self {
        Self { form, number: Arc::new(AtomicIsize::new(number)) }
    }

    pub fn form(&self) -> Form {
        self.form
    }

    /// Changes the value and keeps its address.
    pub fn update(&self, number: isize) {
        self.number.store(number, Ordering::Relaxed);
    }

    /// The value as the binding `reader` sees it.
    pub fn read(&self, reader: Form) -> isize {
        match (reader, self.form) {
            (Form::Pointer, Form::Address | Form::Integer) => self.number.as_ptr() as isize,
            _ => self.number.load(Ordering::Relaxed),
        }
    }
}

/// The program's functions for one key. Both return an MPI error code.
pub trait Callbacks: Send + Sync {
    /// Also gives the copy's value, if it is to have one.
    fn copy(&self, object: i32, key: i32, value: &Value) -> (i32, Option<Value>);
    fn delete(&self, object: i32, key: i32, value: &Value) -> i32;
    /// Whether a value belongs to one object alone: the key has a delete function and no copy function.
    fn is_cache(&self) -> bool;
    /// For the binding that made the key to adjust it.
    fn as_any(&self) -> &dyn std::any::Any;
}

#[derive(Clone)]
struct Key {
    kind: Kind,
    callbacks: Arc<dyn Callbacks>,
    freed: bool,
}

/// The program holds one reference to a key, and each attribute another.
static KEYS: Table<Key> = Table::new(INVALID_KEY, Class::Keyval);

pub fn create_key(kind: Kind, callbacks: Arc<dyn Callbacks>) -> i32 {
    KEYS.insert(Key { kind, callbacks, freed: false })
}

pub fn free_key(kind: Kind, key: i32) -> Result<()> {
    callbacks(Some(kind), key)?;
    if !KEYS.with(key, |key| std::mem::replace(&mut key.freed, true))? {
        KEYS.release(key)?;
    }
    Ok(())
}

/// A key's functions, if it is a key for objects of `kind`.
pub fn callbacks(kind: Option<Kind>, key: i32) -> Result<Arc<dyn Callbacks>> {
    let found = KEYS.get(key)?;
    ensure!(kind.is_none_or(|kind| kind == found.kind), Keyval, "it is a {:?}'s key", found.kind);
    Ok(found.callbacks)
}

/// One object's attributes, in the order in which they were set. Each method that may run a
/// callback takes the object's handle, to pass on.
pub struct Attributes {
    kind: Kind,
    entries: Mutex<Vec<(i32, Value)>>,
    /// The key that [`Self::clear`] is deleting. A leaver's delete function may never return.
    clearing: Mutex<Option<i32>>,
}

impl Attributes {
    pub const fn new(kind: Kind) -> Self {
        Self { kind, entries: Mutex::new(Vec::new()), clearing: Mutex::new(None) }
    }

    pub fn get(&self, key: i32) -> Result<Option<Value>> {
        callbacks(Some(self.kind), key)?;
        let entries = locked(&self.entries);
        Ok(entries.iter().find(|entry| entry.0 == key).map(|entry| entry.1.clone()))
    }

    pub fn set(&self, object: i32, key: i32, value: Value) -> Result<()> {
        if let Some(old) = self.get(key)? {
            self.run_delete(object, key, &old)?;
        }
        let mut entries = locked(&self.entries);
        match entries.iter_mut().find(|entry| entry.0 == key) {
            Some(entry) => entry.1 = value,
            None => {
                KEYS.retain(key)?;
                entries.push((key, value));
            }
        }
        Ok(())
    }

    pub fn delete(&self, object: i32, key: i32) -> Result<()> {
        let Some(value) = self.get(key)? else { return Ok(()) };
        self.run_delete(object, key, &value)?;
        let removed = locked(&self.entries).extract_if(.., |entry| entry.0 == key).count();
        if removed > 0 {
            KEYS.release(key)?;
        }
        Ok(())
    }

    /// Deletes all attributes, newest first, and stops at a callback that fails, except in a leaver.
    pub fn clear(&self, object: i32) -> Result<()> {
        if let Some(cut_short) = locked(&self.clearing).take() {
            locked(&self.entries).retain(|entry| entry.0 != cut_short);
        }
        loop {
            let Some(key) = locked(&self.entries).last().map(|entry| entry.0) else {
                return Ok(());
            };
            *locked(&self.clearing) = ending::is_leaver().then_some(key);
            let deleted = self.delete(object, key);
            *locked(&self.clearing) = None;
            match deleted {
                // The other libraries must still be told.
                Err(error) if ending::is_leaver() => {
                    runtime::report(&format!(
                        "a rank that was leaving could not clean up: {error}"
                    ));
                    locked(&self.entries).retain(|entry| entry.0 != key);
                }
                deleted => deleted?,
            }
        }
    }

    /// Deletes what was cached about an object whose members have changed. Libraries keep a private
    /// duplicate of a communicator this way, and make it again when they find none.
    pub fn drop_caches(&self, object: i32) -> Result<()> {
        let keys: Vec<_> = locked(&self.entries).iter().rev().map(|entry| entry.0).collect();
        let is_cache = |key: &i32| callbacks(None, *key).is_ok_and(|found| found.is_cache());
        keys.into_iter().filter(is_cache).try_for_each(|key| self.delete(object, key))
    }

    /// Gives a duplicate of `object` the attributes that the copy callbacks ask for.
    pub fn copy_to(&self, object: i32, duplicate: &Attributes) -> Result<()> {
        let entries = locked(&self.entries).clone();
        for (key, value) in entries {
            let (code, copy) = callbacks(None, key)?.copy(object, key, &value);
            Error::check_callback(code, "attribute copy function")?;
            if let Some(copy) = copy {
                KEYS.retain(key)?;
                locked(&duplicate.entries).push((key, copy));
            }
        }
        Ok(())
    }

    fn run_delete(&self, object: i32, key: i32, value: &Value) -> Result<()> {
        let code = callbacks(None, key)?.delete(object, key, value);
        Error::check_callback(code, "attribute delete function")
    }
}
