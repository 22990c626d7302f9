//! Reads, writes and the two file pointers.

use super::aggregate::{Access, Plan};
use super::{File, View, WRITE_ONLY, agree};
use crate::datatype::pack::Representation;
use crate::handle::locked;
use crate::{Buffer, Datatype, Result, Status, collective};

/// Scattered data is packed, and its runs are listed, this much at a time.
const CHUNK_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Read,
    Write,
}

#[derive(Clone, Copy)]
pub enum Position {
    At(i64),
    Individual,
    Shared,
    /// The shared pointer, in the order of ranks.
    Ordered,
}

pub struct Transfer {
    pub direction: Direction,
    pub position: Position,
    pub is_collective: bool,
    /// Whether the call may wait for other ranks.
    pub is_blocking: bool,
    pub data: Buffer,
    pub datatype: Datatype,
}

impl File {
    pub fn transfer(&self, transfer: Transfer) -> Result<Status> {
        let Transfer { direction, position, is_collective, is_blocking, data, datatype } = transfer;
        let together = is_collective && is_blocking;
        causeway_endpoint::file_trips::note_transfer(together);
        let is_shared = matches!(position, Position::Shared);
        let _stays = is_shared.then(|| self.begin_shared_transfer()).transpose()?;
        let view = self.view();
        let converts = view.representation == Representation::External32;
        let stored = match direction {
            _ if !converts => data.clone(),
            Direction::Write => Buffer::from_vec(datatype.to_external(&data.bytes())),
            Direction::Read => Buffer::zeroed(
                data.len().checked_div(datatype.size()).unwrap_or(0) * datatype.external_size(),
            ),
        };
        let units = self.check_access(direction).and(view.units(stored.len()));
        let visible = self
            .advance(position, &view, units)
            .and_then(|start| view.range(start, stored.len()))
            .map(|range| range.start);
        // As in MPICH, a plain read that meets the file's end leaves the pointer there.
        let stops_at_end = matches!(position, Position::Individual)
            && if is_collective { self.communicator().size() == 1 } else { is_blocking }
            && datatype.is_packed()
            && !view.has_gaps();
        let mut bytes = if together && !self.is_atomic() {
            self.move_together(direction, &view, visible, &stored)?
        } else if self.is_atomic() && self.communicator().size() > 1 {
            // A rank that has yet to set the view may need the lock first.
            self.await_view()?;
            self.at_keeper(|_| self.move_bytes(direction, &view, visible?, &stored))?
        } else {
            self.move_bytes(direction, &view, visible?, &stored)?
        };
        if stops_at_end {
            let pointer = &mut locked(&self.state).pointer;
            *pointer = pointer.saturating_sub((stored.len() - bytes) as u64);
        }
        if converts && bytes > 0 {
            bytes = datatype.native_prefix(bytes);
            if direction == Direction::Read {
                data.write(0, &datatype.from_external(&stored.bytes())[..bytes]);
            }
        }
        let mut status = Status::EMPTY;
        status.set_bytes(bytes);
        Ok(status)
    }

    fn check_access(&self, direction: Direction) -> Result<()> {
        ensure!(
            direction == Direction::Write || self.mode & WRITE_ONLY == 0,
            Access,
            "the file was opened for writing only"
        );
        if direction == Direction::Write { self.check_writable() } else { Ok(()) }
    }

    /// Moves a pointer on by `units`, and gives the visible byte at which it was. An ordered call is
    /// collective, and so goes through even where this rank's arguments are bad.
    fn advance(&self, position: Position, view: &View, units: Result<u64>) -> Result<u64> {
        let start = match position {
            Position::At(offset) => self.check_seekable().and(units).and(offset_of(0, offset)),
            Position::Individual => {
                let bytes = view.bytes_before(self.check_seekable().and(units)?);
                let pointer = &mut locked(&self.state).pointer;
                return Ok(std::mem::replace(pointer, pointer.saturating_add(bytes)));
            }
            Position::Shared => {
                units.and_then(|units| self.update_shared(|old| Ok(old.saturating_add(units))))
            }
            Position::Ordered => {
                let communicator = self.communicator();
                let all = collective::allgather_words(communicator, [units.clone().unwrap_or(0)])?;
                let sum = |ranks: usize| all[..ranks].as_flattened().iter().sum::<u64>();
                let start = match communicator.rank {
                    0 => {
                        self.update_shared(|old| Ok(old.saturating_add(sum(communicator.size()))))?
                    }
                    _ => 0,
                };
                units.and(Ok(collective::maximum(communicator, start)? + sum(communicator.rank)))
            }
        };
        start.map(|position| view.bytes_before(position))
    }

    pub fn position(&self) -> Result<u64> {
        self.check_seekable()?;
        let state = locked(&self.state);
        Ok(state.view.position_of(state.pointer))
    }

    pub fn shared_position(&self) -> Result<u64> {
        self.update_shared(Ok)
    }

    pub fn seek(&self, offset: i64, whence: i32) -> Result<()> {
        let position = self.sought(self.position()?, offset, whence)?;
        let state = &mut *locked(&self.state);
        state.pointer = state.view.bytes_before(position);
        Ok(())
    }

    pub fn seek_shared(&self, offset: i64, whence: i32) -> Result<()> {
        agree(self.communicator(), self.check_seekable())?;
        self.on_first_rank(|| self.update_shared(|old| self.sought(old, offset, whence)).map(drop))
    }

    fn sought(&self, current: u64, offset: i64, whence: i32) -> Result<u64> {
        match whence {
            600 => offset_of(0, offset),
            602 => offset_of(current, offset),
            604 => offset_of(self.view().end(self.size()?), offset),
            _ => Err(error!(Arg, "{whence} is not an MPI_SEEK constant")),
        }
    }

    fn move_bytes(
        &self,
        direction: Direction,
        view: &View,
        visible: usize,
        data: &Buffer,
    ) -> Result<usize> {
        self.await_view()?;
        for start in (0..data.len()).step_by(CHUNK_BYTES) {
            let chunk = data.slice(start, CHUNK_BYTES.min(data.len() - start));
            let runs = view.runs(visible + start..visible + start + chunk.len());
            if direction == Direction::Write {
                self.descriptor.write(&runs, &chunk.bytes())?;
                continue;
            }
            let read = chunk.modify(|bytes| self.descriptor.read(&runs, bytes))?;
            if read < chunk.len() {
                return Ok(start + read);
            }
        }
        Ok(data.len())
    }

    /// A rank whose arguments are bad takes part with no data, so that the others do not wait for ever.
    fn move_together(
        &self,
        direction: Direction,
        view: &View,
        visible: Result<usize>,
        data: &Buffer,
    ) -> Result<usize> {
        let given = visible.as_ref().map_or((0, Buffer::default()), |&start| (start, data.clone()));
        let (communicator, descriptor) = (self.communicator(), &self.descriptor);
        let access = Access { communicator, descriptor, view, visible: given.0, data: &given.1 };
        let moved = match (Plan::agree(&access, direction)?, direction) {
            (None, _) => return self.move_bytes(direction, view, visible?, data),
            (Some(plan), Direction::Read) => access.read(&plan),
            (Some(plan), Direction::Write) => {
                locked(&self.state).has_delegated = true;
                access.write(&plan).map(|()| data.len())
            }
        };
        visible.and(moved)
    }
}

fn offset_of(base: u64, offset: i64) -> Result<u64> {
    base.checked_add_signed(offset)
        .ok_or_else(|| error!(Arg, "an offset of {offset} is before the file's start"))
}
