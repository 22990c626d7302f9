//! Datatype handles, with their names, attributes and the arguments that made them.

mod construct;
mod fortran;
pub mod pack;

use std::collections::BTreeMap;
use std::mem::ManuallyDrop;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};

use causeway_datatype::{Datatype, DatatypeError};

pub use self::construct::{Combiner, Constructor, Recipe, Width};
pub use self::fortran::{FortranKind, match_size, parameterised, value_index};
use crate::attribute::Attributes;
use crate::handle::{Table, locked};
use crate::handler::Kind;
use crate::{Class, Error, Name, Result};

pub const NULL: i32 = 0x0c00_0000;
pub const BYTE: i32 = 0x4c00_010d;
/// `MPI_UINT64_T`.
pub const WORD: i32 = 0x4c00_083e;

#[derive(Clone)]
struct Entry {
    datatype: Datatype,
    committed: bool,
    object: Arc<Object>,
}

/// What a program can learn of a type beyond its layout.
pub struct Object {
    pub attributes: Attributes,
    pub recipe: Recipe,
    pub name: Name,
    /// How often the program has still to free the handle. The table counts the library's own
    /// references as well.
    program_references: AtomicU32,
}

static TYPES: Table<Entry> = Table::new(NULL, Class::Type);
static PREDEFINED: Mutex<BTreeMap<i32, Arc<Object>>> = Mutex::new(BTreeMap::new());

impl Object {
    fn new(recipe: Recipe, name: &str) -> Arc<Object> {
        let (attributes, program_references) = (Attributes::new(Kind::Datatype), AtomicU32::new(1));
        let object = Object { attributes, recipe, name: Name::default(), program_references };
        object.name.set(name);
        Arc::new(object)
    }
}

/// A type that is ready for communication.
#[inline(always)]
pub fn committed(handle: i32) -> Result<Datatype> {
    if let Some(datatype) = Datatype::predefined(handle) {
        return Ok(datatype);
    }
    committed_derived(handle)
}

fn committed_derived(handle: i32) -> Result<Datatype> {
    TYPES
        .with(handle, |entry| entry.committed.then(|| entry.datatype.clone()))?
        .ok_or_else(|| error!(Type, "the datatype needs MPI_Type_commit first"))
}

pub fn get(handle: i32) -> Result<Datatype> {
    Datatype::predefined(handle)
        .map_or_else(|| TYPES.with(handle, |entry| entry.datatype.clone()), Ok)
}

pub fn object(handle: i32) -> Result<Arc<Object>> {
    let Some(row) = Datatype::predefined(handle).and_then(|datatype| datatype.uniform()) else {
        return TYPES.with(handle, |entry| entry.object.clone());
    };
    let mut objects = locked(&PREDEFINED);
    Ok(objects.entry(handle).or_insert_with(|| Object::new(Recipe::default(), row.name)).clone())
}

fn register(datatype: Datatype, recipe: Recipe, committed: bool) -> i32 {
    TYPES.insert(Entry { datatype, committed, object: Object::new(recipe, "") })
}

fn is_named(handle: i32) -> bool {
    Datatype::predefined(handle).is_some()
}

pub fn commit(handle: i32) -> Result<()> {
    if is_named(handle) { Ok(()) } else { TYPES.with(handle, |entry| entry.committed = true) }
}

pub fn duplicate(handle: i32) -> Result<i32> {
    let recipe = Recipe {
        combiner: Combiner::Duplicate,
        types: vec![Held::new(handle)?],
        ..Recipe::default()
    };
    let copy = register(get(handle)?, recipe, committed(handle).is_ok());
    if let Err(error) = object(handle)?.attributes.copy_to(handle, &object(copy)?.attributes) {
        free(copy)?;
        return Err(error);
    }
    Ok(copy)
}

pub fn free(handle: i32) -> Result<()> {
    let object = object(handle)?;
    ensure!(!object.recipe.combiner.is_predefined(), Type, "a predefined datatype cannot be freed");
    let references = object.program_references.load(Ordering::Relaxed);
    ensure!(references > 0, Type, "the datatype has been freed already");
    if references == 1 {
        object.attributes.clear(handle)?;
    }
    object.program_references.fetch_sub(1, Ordering::Relaxed);
    TYPES.release(handle).map(drop)
}

/// Keeps a handle valid after the program has freed it. Dropping it runs none of the program's code.
pub struct Held(i32);

impl Held {
    pub fn new(handle: i32) -> Result<Held> {
        if !is_named(handle) {
            TYPES.retain(handle)?;
        }
        Ok(Held(handle))
    }

    pub fn handle(&self) -> i32 {
        self.0
    }

    /// The handle, as one more that the program must free.
    pub fn share(&self) -> Result<i32> {
        let object = object(self.0)?;
        if !object.recipe.combiner.is_predefined() {
            TYPES.retain(self.0)?;
            object.program_references.fetch_add(1, Ordering::Relaxed);
        }
        Ok(self.0)
    }
}

/// Without recursion, since types nest to any depth.
impl Drop for Held {
    fn drop(&mut self) {
        let (mut next, mut inner) = (Some(self.0), Vec::new());
        while let Some(handle) = next {
            if !is_named(handle)
                && let Some(entry) = TYPES.release(handle).expect("a held handle is in the table")
                && let Some(object) = Arc::into_inner(entry.object)
            {
                inner.extend(object.recipe.types.into_iter().map(|held| ManuallyDrop::new(held).0));
            }
            next = inner.pop();
        }
    }
}

/// A count or a size from the program, which must not be negative.
#[inline]
pub fn count(count: impl TryInto<usize> + std::fmt::Display + Copy) -> Result<usize> {
    count.try_into().map_err(|_| error!(Count, "{count} is negative"))
}

impl From<DatatypeError> for Error {
    fn from(error: DatatypeError) -> Error {
        error!(Arg, "{error}")
    }
}
