//! Open MPI's C ABI, made from the table by the kinds of its parameters.
//!
//! A call that takes a function has an entry of its own. One that takes a Fortran status fails.

pub mod callbacks;
pub mod scalar;

use std::ffi::c_char;

use causeway_mpi::error::class_of;
use causeway_mpi::{Result, Status, handler};

use self::scalar::Scalar;
use crate::argument::{Address, Comm, In, Out, StatusOut, Text};
use crate::environment::VERSION_BYTES;
use crate::kind::*;
use crate::topology::{MPI_UNWEIGHTED, MPI_WEIGHTS_EMPTY};

/// Exports `$symbol` with Open MPI's types, under a private name.
macro_rules! open_mpi_call {
    ($symbol:expr, $call:ident($($argument:ident: $kind:ty),*)) => {
        #[allow(unused_imports, unused_mut, unused_variables)]
        const _: () = {
            use $crate::open_mpi::{Context, FromOpenMpi, conclude};

            #[unsafe(export_name = concat!("causeway_ompi_", $symbol))]
            unsafe extern "C-unwind" fn function($($argument: <$kind as FromOpenMpi>::Given),*) -> i32 {
                let mut context = Context::default();
                $(<$kind as FromOpenMpi>::note($argument, &mut context);)*
                let mut convert = || -> causeway_mpi::Result<i32> {
                    // SAFETY: by MPI's rules each argument is what its kind says.
                    $(let mut $argument = unsafe { <$kind as FromOpenMpi>::take($argument, &mut context) }?;)*
                    let code = $call($(<$kind as FromOpenMpi>::lend(&mut $argument)),*);
                    $(<$kind as FromOpenMpi>::give_back($argument)?;)*
                    Ok(code)
                };
                conclude($symbol, convert())
            }
        };
    };
}

#[inline(always)]
pub fn conclude(call: &str, outcome: Result<i32>) -> i32 {
    match outcome.unwrap_or_else(|error| handler::raise(call, &error, None)) {
        0 => 0,
        code => outer_code(code),
    }
}

/// Open MPI's programs compare a code with the classes, so they get the class.
pub fn outer_code(code: i32) -> i32 {
    ErrorCode::outward(class_of(code).unwrap_or(code))
}

/// What a call's arguments tell about each other.
#[derive(Default)]
pub struct Context {
    communicator: usize,
    length: usize,
}

/// How a kind of parameter gets from Open MPI's ABI to a body and back.
pub trait FromOpenMpi: Parameter {
    type Given: Copy;
    type Held;

    /// Runs for every argument before any is taken.
    #[inline(always)]
    fn note(_given: Self::Given, _context: &mut Context) {}

    /// # Safety
    /// `given` comes from the program, for a parameter of this kind.
    unsafe fn take(given: Self::Given, context: &mut Context) -> Result<Self::Held>;

    fn lend(held: &mut Self::Held) -> Self::Inner;

    #[inline(always)]
    fn give_back(_held: Self::Held) -> Result<()> {
        Ok(())
    }
}

/// Kinds that are converted only on the way in. The expression gives the inner form's bits.
macro_rules! inward {
    ($($(@[$($generics:tt)*])? $kind:ty, |$given:ident: $type:ty $(, $context:ident)?| $bits:expr;)*) => {$(
        impl<$($($generics)*)?> FromOpenMpi for $kind {
            type Given = $type;
            type Held = u64;

            #[inline(always)]
            unsafe fn take($given: $type, _context: &mut Context) -> Result<u64> {
                $(let $context = _context;)?
                Ok($bits as u64)
            }

            #[inline(always)]
            fn lend(held: &mut u64) -> Self::Inner {
                // SAFETY: these inner forms are numbers and pointers of at most 8 bytes.
                unsafe { std::mem::transmute_copy(held) }
            }
        }
    )*};
}

macro_rules! unchanged {
    ($($kind:ty),*) => {inward! { $($kind, |given: usize| given;)* }};
}

unchanged!(i32, i64, isize, usize, Logical, Narrow, ViewStart, AccessMode, Whence, ThreadLevel);
unchanged!(Text, Word, Location, State, Attached, Detached, Conversion, Arguments, ArgumentLists);
unchanged!(
    In<i32>,
    In<i64>,
    In<isize>,
    In<[i32; 3]>,
    In<List<i64>>,
    In<List<Narrow>>,
    In<List<Word>>
);
unchanged!(In<List<Logical>>, In<PerAxis<Logical>>, Out<PerAxis<Logical>>, Out<List<Index>>);
unchanged!(
    Out<i32>,
    Out<i64>,
    Out<u8>,
    Out<u64>,
    Out<isize>,
    Out<usize>,
    Out<c_char>,
    Out<Logical>
);
unchanged!(
    Out<Narrow>,
    Out<Index>,
    Out<Stored>,
    Out<AccessMode>,
    Out<Comparison>,
    Out<ThreadLevel>
);
unchanged!(InOut<i32>, InOut<i64>, InOut<TextRoom>);

fn weights(address: usize) -> usize {
    match address {
        2 => std::ptr::from_ref(MPI_UNWEIGHTED) as usize,
        3 => std::ptr::from_ref(MPI_WEIGHTS_EMPTY) as usize,
        _ => address,
    }
}

fn unconverted(what: &str) -> Result<usize> {
    Err(error!(
        UnsupportedOperation,
        "Causeway does not yet take {what} from a program that was built with Open MPI"
    ))
}

inward! {
    @[K: Parameter] OnlyC<K>, |given: usize| given;
    Address, |given: usize| if given == 1 { Address::IN_PLACE } else { given };
    In<Weights>, |given: usize| weights(given);
    Out<Weights>, |given: usize| weights(given);
    Length<i32>, |given: i32, context| { context.length = given.max(0) as usize; given };
    Length<i64>, |given: i64, context| { context.length = given.max(0) as usize; given };
    SpawnCodes, |given: usize| if given == 0 { 0 } else { unconverted("an array of error codes")? };
    @[F: Copy] Option<F>, |given: usize| given;
    In<Status>, |_given: usize| unconverted("a Fortran status")?;
    Out<Status>, |_given: usize| unconverted("a Fortran status")?;
}

impl<K: Scalar> FromOpenMpi for K {
    type Given = K::Outer;
    type Held = u64;

    #[inline(always)]
    fn note(given: K::Outer, context: &mut Context) {
        K::note_communicator(given, &mut context.communicator);
    }

    #[inline(always)]
    unsafe fn take(given: K::Outer, _: &mut Context) -> Result<u64> {
        // SAFETY: the caller vouches for the handle.
        Ok(u64::from(unsafe { K::inward(given) } as u32))
    }

    #[inline(always)]
    fn lend(held: &mut u64) -> K::Inner {
        // SAFETY: a scalar's inner form is a number of at most 8 bytes.
        unsafe { std::mem::transmute_copy(held) }
    }
}

/// No handle or constant has this value, so a copy that keeps it was not stored to.
const UNSET: i32 = i32::MIN + 1;

/// The inner copy of a program's array. A short one is on the stack, and has room for an `MPI_File`.
pub struct Copied<K: Scalar> {
    place: Out<K::Outer>,
    count: usize,
    short: Aligned,
    long: Vec<i32>,
}

#[repr(align(8))]
struct Aligned([i32; 16]);

impl<K: Scalar> Copied<K> {
    #[inline(always)]
    unsafe fn new(address: usize, count: usize, is_read: bool) -> Result<Self> {
        // SAFETY: the caller vouches for the address.
        let (place, source) = unsafe { (Out::new(address), In::<K::Outer>::new(address)) };
        let long = if count > 16 { vec![0; count] } else { Vec::new() };
        let mut copy = Self { place, count, short: Aligned([0; 16]), long };
        if is_read {
            for (inner, &outer) in copy.items().iter_mut().zip(source.slice(count)?) {
                // SAFETY: and for the handles.
                *inner = unsafe { K::inward(outer) };
            }
        } else {
            copy.items().fill(UNSET);
        }
        Ok(copy)
    }

    #[inline(always)]
    fn items(&mut self) -> &mut [i32] {
        if self.long.is_empty() { &mut self.short.0[..self.count] } else { &mut self.long }
    }

    #[inline(always)]
    fn store(mut self) -> Result<()> {
        let place = self.place;
        place.fill(
            self.items()
                .iter()
                .take_while(|&&inner| inner != UNSET)
                .map(|&inner| K::outward(inner)),
        )
    }
}

impl Context {
    fn communicator(&self) -> Result<std::sync::Arc<causeway_mpi::Communicator>> {
        // SAFETY: the program passed it as a communicator.
        Comm(unsafe { Comm::inward(self.communicator) }).get()
    }

    /// The numbers of sources and destinations.
    fn neighbours(&self) -> Result<(usize, usize)> {
        let communicator = self.communicator()?;
        let Some(topology) = &communicator.topology else { return Ok((0, 0)) };
        topology.neighbours(communicator.rank).map(|(from, to)| (from.len(), to.len()))
    }
}

macro_rules! copied {
    ($($kind:ty, $pointer:ident, read: $is_read:literal, write: $is_written:literal, |$context:pat_param| $count:expr;)*) => {$(
        impl<K: Scalar> FromOpenMpi for $kind {
            type Given = usize;
            type Held = Copied<K>;

            #[inline(always)]
            unsafe fn take(given: usize, $context: &mut Context) -> Result<Copied<K>> {
                // An array that the call does not read may be null.
                let count = if given == 0 { 0 } else { $count };
                // SAFETY: the caller vouches for the array.
                unsafe { Copied::new(given, count, $is_read) }
            }

            #[inline(always)]
            fn lend(held: &mut Copied<K>) -> Self::Inner {
                let address = if held.place.address() == 0 { 0 } else { held.items().as_mut_ptr() as usize };
                // SAFETY: the copy outlives the call.
                unsafe { $pointer::new(address) }
            }

            #[inline(always)]
            fn give_back(held: Copied<K>) -> Result<()> {
                if $is_written { held.store() } else { Ok(()) }
            }
        }
    )*};
}

copied! {
    In<K>, In, read: true, write: false, |_| 1;
    Out<K>, Out, read: false, write: true, |_| 1;
    InOut<K>, Out, read: true, write: true, |_| 1;
    In<List<K>>, In, read: true, write: false, |context| context.length;
    Out<List<K>>, Out, read: false, write: true, |context| context.length;
    InOut<List<K>>, Out, read: true, write: true, |context| context.length;
    In<PerPeer<K>>, In, read: true, write: false, |context| context.communicator()?.peers().size();
    In<PerSource<K>>, In, read: true, write: false, |context| context.neighbours()?.0;
    In<PerDestination<K>>, In, read: true, write: false, |context| context.neighbours()?.1;
}

#[repr(C)]
#[derive(Clone, Copy)]
pub struct OuterStatus {
    source: i32,
    tag: i32,
    error: i32,
    cancelled: i32,
    bytes: usize,
}

impl OuterStatus {
    fn inner(self) -> Status {
        // SAFETY: a rank is a number.
        let mut status = Status::new(unsafe { Rank::inward(self.source) }, self.tag, self.bytes);
        status.set_cancelled(self.cancelled != 0);
        // SAFETY: so is a code.
        status.error = unsafe { ErrorCode::inward(self.error) };
        status
    }

    fn update(&mut self, status: &Status) {
        if status.source == UNSET {
            return;
        }
        (self.source, self.tag) = (Rank::outward(status.source), status.tag);
        (self.cancelled, self.bytes) = (status.cancelled().into(), status.bytes());
        if status.error != UNSET {
            self.error = outer_code(status.error);
        }
    }
}

fn unset_status() -> Status {
    let mut status = Status::new(UNSET, 0, 0);
    status.error = UNSET;
    status
}

macro_rules! statuses {
    ($($kind:ty as $held:ty, $pointer:ident, |$place:pat_param, $context:pat_param| $copy:expr;)*) => {$(
        impl FromOpenMpi for $kind {
            type Given = Out<OuterStatus>;
            /// `None` for `MPI_STATUS_IGNORE`, which is null.
            type Held = Option<(Out<OuterStatus>, $held)>;

            #[inline(always)]
            unsafe fn take(given: Out<OuterStatus>, $context: &mut Context) -> Result<Self::Held> {
                let $place = given;
                Ok(if given.address() == 0 { None } else { Some((given, $copy)) })
            }

            #[inline(always)]
            fn lend(held: &mut Self::Held) -> Self::Inner {
                let address = held.as_mut().map_or(StatusOut::IGNORE, |(_, copy)| copy.as_mut_ptr() as usize);
                // SAFETY: the copy outlives the call.
                unsafe { $pointer::new(address) }
            }

            #[inline(always)]
            fn give_back(held: Self::Held) -> Result<()> {
                let Some((place, copy)) = held else { return Ok(()) };
                place.with(copy.len(), |outer| {
                    outer.iter_mut().zip(&copy).for_each(|(outer, inner)| outer.update(inner));
                    Ok(())
                })
            }
        }
    )*};
}

statuses! {
    StatusOut as [Status; 1], StatusOut, |_, _| [unset_status()];
    List<StatusOut> as Vec<Status>, StatusOut, |_, context| vec![unset_status(); context.length];
    InOut<Status> as [Status; 1], Out, |place, _| [place.get()?.inner()];
}

/// Texts for which Open MPI's programs have less room than MPICH's.
macro_rules! shorter_texts {
    ($($kind:ty: $bytes:literal;)*) => {$(
        impl FromOpenMpi for Out<$kind> {
            type Given = Out<c_char>;
            type Held = (Out<c_char>, Vec<u8>);

            unsafe fn take(given: Out<c_char>, _: &mut Context) -> Result<Self::Held> {
                Ok((given, vec![b' '; VERSION_BYTES]))
            }

            fn lend((_, copy): &mut Self::Held) -> Out<c_char> {
                // SAFETY: the copy outlives the call.
                unsafe { Out::new(copy.as_mut_ptr() as usize) }
            }

            fn give_back((place, copy): Self::Held) -> Result<()> {
                let Some(end) = copy.iter().position(|&byte| byte == 0) else { return Ok(()) };
                ensure!(end < $bytes, Truncate, "the text has {end} bytes, and Open MPI has room for {}", $bytes - 1);
                place.set_text(&copy[..end], $bytes).map(drop)
            }
        }
    )*};
}

shorter_texts! {
    ErrorText: 256;
    InfoKey: 36;
    ObjectName: 64;
    VersionText: 256;
}
