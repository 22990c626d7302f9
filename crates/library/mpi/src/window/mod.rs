//! One-sided communication, over messages.
//!
//! Each window has a `target` service, which the library's own thread runs while the program
//! computes. It carries out one origin's requests in the order in which they were made, and each
//! as a whole, which gives accumulates their order and atomicity. `access` makes those requests,
//! and `synchronise` holds the epochs. All of it is plain memory, so a window moves with its rank.

mod access;
mod memory;
mod request;
mod reunion;
mod synchronise;
mod target;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use causeway_wire::MemberId;
use rustc_hash::FxHashMap;

pub use self::access::{Action, TargetMemory};
pub use self::memory::{Flavour, Memory, Segment};
use self::synchronise::Epochs;
pub(crate) use self::synchronise::LOCK_EXCLUSIVE;
use self::target::Service;
use crate::attribute::{Attributes, Form, Value};
use crate::communicator::Channel;
use crate::engine::RequestId;
use crate::handle::{Table, locked};
use crate::handler::{self, Kind, Slot};
use crate::info::Info;
use crate::runtime::{self, Library};
use crate::{Buffer, Class, Communicator, Error, Name, Result, collective, communicator};

pub const NULL: i32 = 0x2000_0000;

pub struct Window {
    pub communicator: Arc<Communicator>,
    pub name: Name,
    hints: Mutex<Info>,
    pub handler: Slot,
    pub attributes: Attributes,
    /// `MPI_WIN_BASE`, `SIZE`, `DISP_UNIT`, `CREATE_FLAVOR` and `MODEL`.
    predefined: [Value; 5],
    memory: Memory,
    service: RequestId,
    shared: Arc<Mutex<Shared>>,
    epochs: Mutex<Epochs>,
}

/// What the program's calls and the window's tasks both use. It is locked after the library.
#[derive(Default)]
struct Shared {
    /// Each exposed stretch, after the displacement in bytes at which it starts.
    regions: Vec<(usize, Buffer)>,
    /// By target, its `MPI_Win_post`s that no access epoch has used yet.
    posts: FxHashMap<MemberId, u32>,
    /// By origin, its `MPI_Win_complete`s that no `MPI_Win_wait` has used yet.
    completions: FxHashMap<MemberId, u32>,
    /// By target, the numbers of the requests that are not yet sent or answered.
    open: FxHashMap<MemberId, BTreeSet<u64>>,
    requests: u64,
    open_bytes: usize,
    /// For the next synchronising call to report.
    error: Option<Error>,
    closed: bool,
    /// Its memory is the library's, and no death leaves that half changed.
    is_internal: bool,
}

impl Shared {
    /// Fails if the window's losses rule a request to `target` out. The dead may have left any of the
    /// program's memory half changed.
    fn check_reach(&self, communicator: &Communicator, target: MemberId) -> Result<()> {
        let is_lost = |member| communicator::fate(member).is_some();
        communicator.check_whole().or_else(|loss| {
            let is_spoilt = !self.is_internal && communicator.dead_member().is_some();
            if is_spoilt || is_lost(target) || is_lost(communicator.member()) {
                Err(loss)
            } else {
                Ok(())
            }
        })
    }
}

const DEFAULT_HINTS: [(&str, &str); 7] = [
    ("no_locks", "false"),
    ("accumulate_ordering", "rar,raw,war,waw"),
    ("accumulate_ops", "same_op_no_op"),
    ("same_size", "false"),
    ("same_disp_unit", "false"),
    ("alloc_shared_noncontig", "false"),
    ("mpi_accumulate_granularity", "0"),
];

static WINDOWS: Table<Arc<Window>> = Table::new(NULL, Class::Win);

impl Window {
    /// `bytes` is a view of `memory`. This sends nothing: a request that comes early waits until the service starts.
    pub fn new(
        parent: &Communicator,
        memory: Memory,
        bytes: Buffer,
        hints: &Info,
    ) -> Result<Window> {
        let communicator = parent.duplicate()?;
        let regions = (memory.flavour != Flavour::Dynamic).then_some((0, bytes));
        let shared = Arc::new(Mutex::new(Shared {
            regions: regions.into_iter().collect(),
            ..Shared::default()
        }));
        let mut library = runtime::lock()?;
        let service = library.engine().start(Service::new(
            context(&communicator),
            memory.own.unit,
            shared.clone(),
        ));
        library.engine().requests.abandon(service);
        const UNIFIED_MODEL: isize = 2;
        let window = Window {
            communicator,
            name: Name::default(),
            hints: Mutex::default(),
            handler: Slot::new(Kind::Window, handler::FATAL),
            attributes: Attributes::new(Kind::Window),
            predefined: [
                Value::new(Form::Pointer, memory.own.address as isize),
                Value::new(Form::Address, memory.own.size as isize),
                Value::new(Form::Integer, memory.own.unit as isize),
                Value::new(Form::Integer, memory.flavour as isize),
                Value::new(Form::Integer, UNIFIED_MODEL),
            ],
            memory,
            service,
            shared,
            epochs: Mutex::default(),
        };
        for (key, default) in DEFAULT_HINTS {
            locked(&window.hints).set(key, default)?;
        }
        window.set_hints(hints)?;
        Ok(window)
    }

    /// A window on `bytes` of the library's own.
    pub(crate) fn internal(parent: &Communicator, bytes: Buffer) -> Result<Window> {
        let segment = Segment { address: 0, size: bytes.len() as _, unit: 1 };
        let memory = Memory::given(Flavour::Allocated, segment);
        let window = Self::new(parent, memory, bytes, &Info::default())?;
        locked(&window.shared).is_internal = true;
        Ok(window)
    }

    /// The value of `MPI_WIN_BASE` and its kin. Fortran's keys are one more than C's.
    pub fn predefined_attribute(&self, key: i32) -> Option<Value> {
        const FIRST_KEY: i32 = 0x6600_0001;
        self.predefined.get(key.wrapping_sub(FIRST_KEY) as u32 as usize / 2).cloned()
    }

    /// No hint changes what a window does, but the standard ones are kept.
    pub fn set_hints(&self, given: &Info) -> Result<()> {
        let mut known = DEFAULT_HINTS.iter().filter_map(|(key, _)| Some((key, given.get(key)?)));
        known.try_for_each(|(key, value)| locked(&self.hints).set(key, value))
    }

    pub fn hints(&self) -> Info {
        locked(&self.hints).clone()
    }

    pub fn attach(&self, address: usize, bytes: Buffer) -> Result<()> {
        ensure!(self.memory.flavour == Flavour::Dynamic, RmaFlavor, "the window is not dynamic");
        let regions = &mut locked(&self.shared).regions;
        regions.insert(regions.partition_point(|region| region.0 <= address), (address, bytes));
        Ok(())
    }

    pub fn detach(&self, address: usize) -> Result<()> {
        ensure!(self.memory.flavour == Flavour::Dynamic, RmaFlavor, "the window is not dynamic");
        // The library's lock keeps the service from being in the middle of a request.
        let _library = runtime::lock()?;
        let regions = &mut locked(&self.shared).regions;
        let found = regions.binary_search_by_key(&address, |region| region.0);
        regions.remove(found.map_err(|_| error!(Base, "nothing is attached at {address:#x}"))?);
        Ok(())
    }

    /// The memory of `rank` that this process can load and store. `None` asks for the first with any.
    pub fn segment(&self, rank: Option<i32>) -> Result<Segment> {
        let Memory { flavour, own, neighbours, .. } = &self.memory;
        ensure!(*flavour != Flavour::Dynamic, RmaFlavor, "a dynamic window has no segments");
        let Some(rank) = rank else {
            return Ok(neighbours
                .iter()
                .chain([own])
                .copied()
                .find(|segment| segment.size > 0)
                .unwrap_or_default());
        };
        let is_own = self.communicator.local.member(rank)? == self.communicator.member();
        Ok(neighbours.get(rank as usize).copied().or(is_own.then_some(*own)).unwrap_or_default())
    }

    /// Stops the service. The ranks must have met since their last accesses. After a loss they cannot, so
    /// the service stays for the slower ones, without the program's memory.
    pub fn close(&self) -> Result<()> {
        let mut library = runtime::lock()?;
        if !self.communicator.has_lost_a_member() {
            locked(&self.shared).closed = true;
            library.engine().nudge(self.service);
            return Ok(());
        }
        let mut shared = locked(&self.shared);
        if !shared.is_internal {
            shared.regions.clear();
        }
        drop(shared);
        // The caller has reported the loss. Until its accesses have ended, they may write to the program's memory.
        self.wait(&mut library, |shared| shared.open.is_empty())
    }

    /// Drives progress until `ready`, or until the window has lost a member and its requests have ended.
    fn wait(
        &self,
        library: &mut Library,
        mut ready: impl FnMut(&mut Shared) -> bool,
    ) -> Result<()> {
        library.wait_until(|_| {
            let mut shared = locked(&self.shared);
            match ready(&mut shared) {
                true => Some(Ok(())),
                false if !shared.open.is_empty() => None,
                false => self.communicator.check_whole().err().map(Err),
            }
        })
    }
}

fn context(communicator: &Communicator) -> u64 {
    communicator.context.channel(Channel::Window)
}

pub fn register(window: Window) -> i32 {
    WINDOWS.insert(Arc::new(window))
}

pub fn get(handle: i32) -> Result<Arc<Window>> {
    WINDOWS.get(handle)
}

/// The inner error is that of a window which has lost a member, and is freed all the same.
pub fn free(handle: i32) -> Result<Result<()>> {
    let window = get(handle)?;
    if window.communicator.check_whole().is_ok() {
        locked(&window.epochs).check_idle()?;
    }
    // An attribute's delete function may free the memory, so all access must have ended first.
    let met = collective::barrier(&window.communicator);
    if met.is_err() {
        window.close()?;
    }
    window.attributes.clear(handle)?;
    window.close()?;
    WINDOWS.release(handle)?;
    Ok(met.map_err(|error| error.on(window.handler.scope(handle as isize))))
}
