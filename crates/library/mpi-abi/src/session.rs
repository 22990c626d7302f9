//! Sessions and their process sets.

use std::ffi::c_char;

use causeway_mpi::handler::{Kind, Scope, Slot};
use causeway_mpi::info::Info;
use causeway_mpi::lifecycle::{self, PROCESS_SETS};
use causeway_mpi::{Result, buffered, group};

use crate::argument::{Out, Text, items};
use crate::environment;
use crate::handler::HasHandler;
use crate::info::store;
use crate::table::Handled;

/// `MPI_Session`.
#[repr(transparent)]
#[derive(Clone, Copy)]
pub struct Session(i32);

impl Session {
    fn checked(self) -> Result<i32> {
        lifecycle::session(self.0).map(|_| self.0)
    }
}

impl HasHandler for Session {
    const KIND: Kind = Kind::Session;

    fn with_handler<R>(self, visit: impl FnOnce(&Slot, isize) -> R) -> Result<R> {
        Ok(visit(&lifecycle::session(self.0)?.handler, self.0 as isize))
    }
}

impl Handled for Session {
    fn scope(&self) -> Option<Scope> {
        self.with_handler(Slot::scope).ok()
    }
}

calls! {
    fn MPI_Session_init(hints: InfoHandle, handler: HandlerHandle, session: Out<Session>) {
        session.checked()?.set(Session(environment::start(|| lifecycle::open_session(hints, handler))?))
    }

    fn MPI_Session_finalize(session: InOut<Session>) on session {
        lifecycle::close_session(session.get()?.0)?;
        session.set(Session(lifecycle::SESSION_NULL))
    }

    fn MPI_Session_get_info(session: Session, hints: Out<InfoHandle>) on session {
        store(hints, lifecycle::session(session.0)?.hints.clone())
    }

    fn MPI_Session_get_num_psets(session: Session, _hints: InfoHandle, count: Out<i32>) on session {
        session.checked()?;
        count.set(PROCESS_SETS.len() as i32)
    }

    fn MPI_Session_get_nth_pset(session: Session, _hints: InfoHandle, position: i32, length: InOut<TextRoom>, name: Out<c_char>) on session {
        session.checked()?;
        let set = PROCESS_SETS.get(position as usize).ok_or_else(|| error!(Arg, "there is no process set {position}"))?;
        name.set_sized_text(set.0.as_bytes(), length)
    }

    fn MPI_Session_get_pset_info(session: Session, name: Text, hints: Out<InfoHandle>) on session {
        session.checked()?;
        let mut facts = Info::default();
        facts.set("mpi_size", lifecycle::process_set(name.bytes()?)?.size().to_string())?;
        store(hints, facts)
    }

    fn MPI_Group_from_session_pset(session: Session, name: Text, new: Out<GroupHandle>) on session {
        session.checked()?;
        new.checked()?.set(group::register(lifecycle::process_set(name.bytes()?)?))
    }

    fn MPI_Session_attach_buffer[c](session: Session, address: Attached, size: Count) on session {
        buffered::attach(session.checked()?, address, items(size)?)
    }

    fn MPI_Session_detach_buffer[c](session: Session, address: Detached, size: Out<Count>) on session {
        crate::point::detach(session.checked()?, address, size)
    }

    fn MPI_Session_iflush_buffer(session: Session, request: Out<RequestHandle>) on session {
        session.checked().and_then(|_| crate::point::start_flush(request))
    }

    fn MPI_Session_flush_buffer(session: Session) on session {
        buffered::flush(session.checked()?)
    }
}
