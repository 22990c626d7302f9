//! Error handlers.

use std::cell::Cell;
use std::sync::{Arc, Mutex};

use crate::communicator::Properties;
use crate::handle::{Table, locked};
use crate::{Class, Error, Result, communicator, elastic, ending, returned};

pub const NULL: i32 = 0x1400_0000;
pub const FATAL: i32 = 0x5400_0000;
pub const RETURN: i32 = 0x5400_0001;
/// The C++ binding throws when a call returns an error.
const THROW: i32 = 0x5400_0002;
pub const ABORT: i32 = 0x5400_0003;
const NEVER_SET: i32 = 0x5400_ffff;

/// The kinds of object that have error handlers or attributes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Communicator,
    Datatype,
    Window,
    File,
    Session,
}

/// Takes the object's C handle and the error code, and gives the code that the call is to return.
pub type Callback = Arc<dyn Fn(isize, i32) -> i32 + Send + Sync>;

static HANDLERS: Table<(Kind, Callback)> = Table::new(NULL, Class::Arg);

fn is_predefined(handler: i32) -> bool {
    matches!(handler, FATAL | RETURN | THROW | ABORT | NEVER_SET)
}

pub fn create(kind: Kind, callback: Callback) -> i32 {
    HANDLERS.insert((kind, callback))
}

/// Changes how a handler is called, for a binding with another calling convention.
pub fn replace(handler: i32, callback: Callback) -> Result<()> {
    HANDLERS.with(handler, |entry| entry.1 = callback)
}

pub fn free(handler: i32) -> Result<()> {
    if is_predefined(handler) { Ok(()) } else { HANDLERS.release(handler).map(drop) }
}

/// Where an object keeps its handler. It holds one reference to it.
///
/// As in MPICH, an object whose handler was never set reports the fatal one and uses the world's.
pub struct Slot {
    kind: Kind,
    handler: Mutex<i32>,
}

impl Slot {
    /// `handler` must be predefined.
    pub const fn new(kind: Kind, handler: i32) -> Self {
        Self { kind, handler: Mutex::new(if handler == FATAL { NEVER_SET } else { handler }) }
    }

    /// For a call that takes its new object's handler as an argument.
    pub fn with(kind: Kind, handler: i32) -> Result<Self> {
        let slot = Self::new(kind, FATAL);
        if handler != NULL {
            slot.set(handler)?;
        }
        Ok(slot)
    }

    pub fn set(&self, handler: i32) -> Result<()> {
        if !is_predefined(handler) {
            let (kind, _) = HANDLERS.get(handler)?;
            ensure!(kind == self.kind, Arg, "a {kind:?}'s handler cannot serve a {:?}", self.kind);
            HANDLERS.retain(handler)?;
        }
        let old = std::mem::replace(&mut *locked(&self.handler), handler);
        returned::note_new_handler();
        free(old)
    }

    /// A new reference to the handler, for the program to free.
    pub fn get(&self) -> i32 {
        Some(self.share()).filter(|&handler| handler != NEVER_SET).unwrap_or(FATAL)
    }

    fn share(&self) -> i32 {
        let handler = locked(&self.handler);
        if !is_predefined(*handler) {
            // This fails only if the program freed the handler more often than it got it.
            let _ = HANDLERS.retain(*handler);
        }
        *handler
    }

    /// Where errors on the object with this C handle go now.
    pub fn scope(&self, object: isize) -> Scope {
        self.own_scope(object)
            .or_else(|| Scope::predefined(communicator::WORLD))
            .unwrap_or(Scope::Fatal)
    }

    fn own_scope(&self, object: isize) -> Option<Scope> {
        Some(match *locked(&self.handler) {
            NEVER_SET => return None,
            RETURN | THROW => Scope::Return,
            handler => {
                HANDLERS.get(handler).map_or(Scope::Fatal, |found| Scope::Call(found.1, object))
            }
        })
    }
}

impl Clone for Slot {
    fn clone(&self) -> Self {
        Self { kind: self.kind, handler: Mutex::new(self.share()) }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let _ = free(*locked(&self.handler));
    }
}

/// What to do with an error.
#[derive(Clone)]
pub enum Scope {
    Fatal,
    Return,
    Call(Callback, isize),
    /// Whichever handler this communicator has when the error is raised.
    Of(Arc<Properties>),
}

impl Scope {
    /// For an error that belongs to no object. MPI 3 gives it to the world and MPI 4 to
    /// `MPI_COMM_SELF`, so it goes to whichever the program has set.
    pub fn unattached() -> Scope {
        let mut scopes =
            [communicator::WORLD, communicator::SELF].into_iter().filter_map(Scope::predefined);
        scopes.find(|scope| !matches!(scope, Scope::Fatal)).unwrap_or(Scope::Fatal)
    }

    fn predefined(handle: i32) -> Option<Scope> {
        communicator::get(handle).ok()?.properties.handler.own_scope(handle as isize)
    }

    /// Nothing for another kind of object, or a communicator that the program has freed.
    pub(crate) fn communicator(&self) -> Option<Arc<communicator::Communicator>> {
        let Scope::Of(properties) = self else { return None };
        communicator::get(properties.live_handle()).ok()
    }

    /// The handler that this stands for at present.
    pub(crate) fn resolved(&self) -> Scope {
        match self {
            Scope::Of(properties) => properties.handler.scope(properties.live_handle() as isize),
            scope => scope.clone(),
        }
    }

    /// Runs the handler, and gives the code as it leaves it. No lock may be held.
    pub fn invoke(&self, code: i32) -> i32 {
        match self {
            Scope::Of(_) => self.resolved().invoke(code),
            Scope::Return => code,
            Scope::Call(callback, object) => callback(*object, code),
            Scope::Fatal => {
                let text = crate::error::text_of(code).unwrap_or_else(|_| format!("error {code}"));
                let class = crate::error::class_of(code).unwrap_or(code);
                ending::fail(class, &text)
            }
        }
    }
}

/// Gives the error of `call` to the proper handler, and returns its code if the handler returns.
pub fn raise(call: &str, error: &Error, object: Option<Scope>) -> i32 {
    ending::end_if_bystander(error.class());
    let scope = error.scope().cloned().or(object);
    elastic::note_error(error, scope.as_ref());
    let scope = scope.unwrap_or_else(Scope::unattached).resolved();
    // The standard names this very code, and programs compare with it. The statuses hold the details.
    let is_bare = error.class() == Class::InStatus && !matches!(scope, Scope::Fatal);
    let code = if is_bare { Class::InStatus as i32 } else { error.code(call) };
    if !ending::cuts_clean_up_short(error.class()) || !matches!(scope, Scope::Call(..)) {
        return scope.invoke(code);
    }
    let outer = CODE_OF_LEAVING.replace(Some(code));
    let code = scope.invoke(code);
    CODE_OF_LEAVING.set(outer);
    code
}

thread_local! {
    /// The error that a handler of the program's is running for, if the leave alone has caused it.
    static CODE_OF_LEAVING: Cell<Option<i32>> = const { Cell::new(None) };
}

/// `MPI_Abort`. A handler that takes the leave for a failure ends only its part of the clean-up, as the fatal one does.
pub fn abort(status: i32) -> ! {
    if let Some(code) = CODE_OF_LEAVING.take() {
        Scope::Fatal.invoke(code);
    }
    ending::abort(status, format_args!("the program called MPI_Abort with code {status}"))
}
