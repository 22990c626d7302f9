//! MPI-IO.
//!
//! Each rank reads and writes the file itself, through its `view`. No file locks are taken, since a
//! lock would stop the rank from moving. The shared pointer and atomic mode use a window on its `keeper`.

mod aggregate;
mod descriptor;
mod keeper;
mod transfer;
mod view;

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex};

use self::descriptor::{Descriptor, failure};
pub(crate) use self::keeper::{are_any_open, handing_over, pause_shared_transfers};
pub use self::transfer::{Direction, Position, Transfer};
pub use self::view::{View, register_representation};
use crate::collective::{Call, agree};
use crate::engine::RequestId;
use crate::handle::{Table, locked};
use crate::handler::{self, Kind, Slot};
use crate::window::Window;
use crate::{Class, Communicator, Result, Status, collective, runtime};

/// `MPI_File` is a pointer in C. Ours holds a handle, or zero for `MPI_FILE_NULL`.
pub const NULL: i32 = 0;

const CREATE: i32 = 1;
const READ_ONLY: i32 = 2;
const WRITE_ONLY: i32 = 4;
const READ_WRITE: i32 = 8;
const DELETE_ON_CLOSE: i32 = 16;
const EXCLUSIVE: i32 = 64;
const APPEND: i32 = 128;
const SEQUENTIAL: i32 = 256;

pub struct File {
    pub mode: i32,
    path: PathBuf,
    descriptor: Descriptor,
    handler: Arc<Slot>,
    /// Its keeper's memory is the shared pointer, after the number of the view in which it last moved.
    /// Its communicator is the file's too.
    window: Window,
    /// One thread at a time may hold the window's lock.
    window_user: Mutex<()>,
    /// The barrier of the last `MPI_File_set_view`, until this rank has seen it end.
    view_barrier: Mutex<Option<RequestId>>,
    state: Mutex<State>,
}

struct State {
    view: Arc<View>,
    /// How many views have been set.
    views: u64,
    /// In elementary types.
    /// The individual pointer, in visible bytes. A short read can leave it inside an elementary type.
    pointer: u64,
    atomic: bool,
    /// Since the last sync, a collective call has had some ranks write the data of others.
    has_delegated: bool,
    /// The outcome of the split collective call that has begun.
    split: Option<Status>,
}

static FILES: Table<Arc<File>> = Table::new(0x1000_0000, Class::File);
/// `MPI_FILE_NULL`'s, which new files inherit.
static DEFAULT_HANDLER: LazyLock<Arc<Slot>> =
    LazyLock::new(|| Arc::new(Slot::new(Kind::File, handler::RETURN)));

pub fn open(parent: &Arc<Communicator>, name: &[u8], mode: i32) -> Result<i32> {
    parent.check_intra()?;
    let [most, not_least] = collective::maxima(parent, [mode as u64, !(mode as u64)])?;
    check_mode(mode, most == !not_least)?;
    // Rank 0 makes the file, and so the others need not race to.
    let path = path_of(name);
    let mut first = None;
    if mode & CREATE != 0 {
        first =
            agree(parent, (parent.rank == 0).then(|| Descriptor::open(path, mode)).transpose())?;
    }
    let descriptor = first.map_or_else(|| Descriptor::open(path, mode & !(CREATE | EXCLUSIVE)), Ok);
    let measure = |file: Descriptor| Ok((if mode & APPEND != 0 { file.size()? } else { 0 }, file));
    let (position, descriptor) = agree(parent, descriptor.and_then(measure))?;

    let view = Arc::new(View::of_bytes()?);
    let state = State {
        view,
        views: 0,
        pointer: position,
        atomic: false,
        has_delegated: false,
        split: None,
    };
    let file = File {
        mode,
        path: std::path::absolute(path).unwrap_or_else(|_| path.into()),
        descriptor,
        handler: Arc::new(Slot::clone(&DEFAULT_HANDLER)),
        window: Window::internal(parent, collective::words(&[0, position]))?,
        window_user: Mutex::default(),
        view_barrier: Mutex::default(),
        state: Mutex::new(state),
    };
    Ok(FILES.insert(Arc::new(file)))
}

fn check_mode(mode: i32, same: bool) -> Result<()> {
    ensure!(same, NotSame, "the ranks pass different access modes");
    let access = mode & (READ_ONLY | WRITE_ONLY | READ_WRITE);
    ensure!(access.count_ones() == 1, Amode, "exactly one of RDONLY, WRONLY and RDWR is needed");
    ensure!(
        access != READ_ONLY || mode & (CREATE | EXCLUSIVE) == 0,
        Amode,
        "RDONLY cannot create a file"
    );
    ensure!(access != READ_WRITE || mode & SEQUENTIAL == 0, Amode, "RDWR cannot be SEQUENTIAL");
    Ok(())
}

/// Drops a prefix that picks one of stock MPICH's file system drivers.
fn path_of(name: &[u8]) -> &Path {
    let prefixes = ["ufs:", "nfs:", "lustre:", "gpfs:", "xfs:", "panfs:", "pvfs2:"];
    let path = prefixes.iter().find_map(|prefix| name.strip_prefix(prefix.as_bytes()));
    Path::new(OsStr::from_bytes(path.unwrap_or(name)))
}

pub fn close(handle: i32) -> Result<()> {
    let file = get(handle)?;
    let flushed = agree(file.communicator(), file.descriptor.flush()).and(file.await_view());
    let deleted = match file.mode & DELETE_ON_CLOSE {
        0 => Ok(()),
        _ => file.on_first_rank(|| delete(file.path.as_os_str().as_bytes())),
    };
    let closed = file.window.close();
    FILES.release(handle)?;
    flushed.and(deleted).and(closed)
}

pub fn delete(name: &[u8]) -> Result<()> {
    std::fs::remove_file(path_of(name)).map_err(|cause| failure("delete", path_of(name), &cause))
}

pub fn get(handle: i32) -> Result<Arc<File>> {
    ensure!(handle != NULL, File, "the handle is null");
    FILES.get(handle)
}

pub fn handler(handle: i32) -> Result<Arc<Slot>> {
    if handle == NULL { Ok(DEFAULT_HANDLER.clone()) } else { Ok(get(handle)?.handler.clone()) }
}

impl File {
    pub fn communicator(&self) -> &Arc<Communicator> {
        &self.window.communicator
    }

    /// Runs `action` on rank 0. All ranks return after it, with its outcome.
    fn on_first_rank(&self, action: impl FnOnce() -> Result<()>) -> Result<()> {
        agree(self.communicator(), if self.communicator().rank == 0 { action() } else { Ok(()) })
    }

    fn check_writable(&self) -> Result<()> {
        ensure!(
            self.mode & READ_ONLY == 0,
            ReadOnly,
            "{} was opened for reading",
            self.path.display()
        );
        Ok(())
    }

    fn check_seekable(&self) -> Result<()> {
        ensure!(
            self.mode & SEQUENTIAL == 0,
            UnsupportedOperation,
            "the file was opened as SEQUENTIAL"
        );
        Ok(())
    }

    pub fn size(&self) -> Result<u64> {
        self.await_view().and_then(|()| self.descriptor.size())
    }

    /// `MPI_File_set_size` or, if the file may only `grow`, `MPI_File_preallocate`.
    pub fn resize(&self, size: i64, grow: bool) -> Result<()> {
        let size = u64::try_from(size).map_err(|_| error!(Arg, "a size of {size} is negative"));
        let ready = self.check_writable().and(self.check_seekable()).and(self.descriptor.publish());
        let size = agree(self.communicator(), ready.and(size))?;
        self.on_first_rank(|| self.descriptor.resize(size, grow))
    }

    /// A served file needs no sync to show others' writes. The kernel would also run a node's one by one,
    /// at a round trip each.
    pub fn sync(&self) -> Result<()> {
        let descriptor = &self.descriptor;
        let synced = if descriptor.is_served() { descriptor.flush() } else { descriptor.sync() };
        // This rank's data is safe only when whoever wrote it has synced too.
        let has_delegated = std::mem::take(&mut locked(&self.state).has_delegated);
        if has_delegated { agree(self.communicator(), synced) } else { synced }
    }

    pub fn is_atomic(&self) -> bool {
        locked(&self.state).atomic
    }

    pub fn set_atomic(&self, atomic: bool) -> Result<()> {
        let same = collective::maximum(self.communicator(), atomic.into())? == u64::from(atomic);
        let same = if same {
            self.descriptor.publish()
        } else {
            Err(error!(NotSame, "the ranks pass different flags"))
        };
        agree(self.communicator(), same)?;
        locked(&self.state).atomic = atomic;
        Ok(())
    }

    pub fn view(&self) -> Arc<View> {
        locked(&self.state).view.clone()
    }

    /// `make` gets the displacement, with `MPI_DISPLACEMENT_CURRENT` resolved.
    pub fn set_view(
        &self,
        displacement: i64,
        make: impl FnOnce(u64) -> Result<View>,
    ) -> Result<()> {
        const CURRENT: i64 = -54278278;
        let displacement = match displacement {
            CURRENT if self.mode & SEQUENTIAL != 0 => {
                collective::barrier(self.communicator())?;
                self.shared_position().and_then(|position| self.view().byte_offset(position))
            }
            _ => u64::try_from(displacement)
                .map_err(|_| error!(Arg, "a displacement of {displacement} is negative")),
        };
        let checked = |view: View| view.check_order(self.mode & READ_ONLY == 0).map(|()| view);
        let view = displacement.and_then(make).and_then(checked);
        // HDF5 sets a view twice for each write, and a collective call follows each. So this barrier
        // crosses the wide area together with that call.
        let earlier = self.await_view();
        let barrier =
            collective::start(&mut runtime::lock()?.engine(), self.communicator(), Call::Barrier)?;
        *locked(&self.view_barrier) = Some(barrier);
        let mut state = locked(&self.state);
        state.views += 1;
        (state.view, state.pointer) = (Arc::new(earlier.and(view)?), 0);
        Ok(())
    }

    /// Goes before each use of the file or its shared pointer, which must follow every rank's under the last view.
    fn await_view(&self) -> Result<()> {
        let mut pending = locked(&self.view_barrier);
        let Some(barrier) = pending.take() else { return Ok(()) };
        runtime::lock()?.wait(barrier).into_result().map(drop)
    }

    pub fn begin_split(&self, transfer: impl FnOnce() -> Result<Status>) -> Result<()> {
        ensure!(locked(&self.state).split.is_none(), Io, "a split collective call has not ended");
        let status = transfer()?;
        locked(&self.state).split = Some(status);
        Ok(())
    }

    pub fn end_split(&self) -> Result<Status> {
        locked(&self.state)
            .split
            .take()
            .ok_or_else(|| error!(Io, "no split collective call has begun"))
    }
}
