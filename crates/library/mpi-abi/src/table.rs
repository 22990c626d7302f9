//! Turns the description of a call into its exported symbols.

use std::panic::{AssertUnwindSafe, catch_unwind};

use causeway_mpi::handler::{self, Scope};
use causeway_mpi::{Result, returned};

use crate::call_site;

/// A table of calls. This entry exports `MPI_Send`, `PMPI_Send`, `MPI_Send_c` and `PMPI_Send_c`:
///
/// ```text
/// fn MPI_Send[c](buffer: Address, count: Count, ..., comm: Comm) on comm { ... }
/// ```
///
/// - The body gives a `Result<()>`. An error or a panic goes to the handler of the argument after
///   `on`, which is a [`Handled`]; without one it goes to the world's.
/// - With `[c]` the body is compiled twice. `Count` and `Displacement` are `int` in the classic call,
///   and `MPI_Count` and `MPI_Aint` in the large one. `LARGE` tells which it is.
macro_rules! calls {
    ($(
        $(#[$meta:meta])* fn $name:ident $([$large:ident])? ($($arguments:tt)*) $(on $object:ident)? $body:block
    )*) => {$(
        calls!(@sizes [$($large)?] $name ($($arguments)*) [$($object)?] $body);
    )*};
    (@sizes [] $name:ident $($rest:tt)*) => {
        calls!(@one i32, i32, stringify!($name), $($rest)*);
    };
    (@sizes [c] $name:ident $($rest:tt)*) => {
        calls!(@sizes [] $name $($rest)*);
        calls!(@one i64, isize, concat!(stringify!($name), "_c"), $($rest)*);
    };
    (@one $count:ty, $displacement:ty, $symbol:expr,
        ($($argument:ident: $type:ty),* $(,)?) [$($object:ident)?] $body:block
    ) => {
        #[allow(dead_code)]
        const _: () = {
            type Count = $count;
            type Displacement = $displacement;
            const LARGE: bool = size_of::<Count>() == 8;

            #[inline(never)]
            extern "C-unwind" fn call($($argument: $type),*) -> i32 {
                let _object: Option<&dyn $crate::table::Handled> = None;
                $(
                    let object = $crate::table::Subject::subject(&$object);
                    let _object: Option<&dyn $crate::table::Handled> = Some(&object);
                )?
                $crate::table::enter($symbol, _object, move || $body)
            }
            twins!($symbol, fn($($argument: $type),*) -> i32 { call($($argument),*) });
        };
    };
}

/// Exports a function under a name and under its profiling name. Neither calls the other, because a
/// profiler replaces the first. By itself, this is for the few calls that do not return a code.
macro_rules! twins {
    ($symbol:expr, fn($($argument:ident: $type:ty),*) -> $result:ty $body:block) => {
        const _: () = {
            #[unsafe(export_name = $symbol)]
            extern "C-unwind" fn standard($($argument: $type),*) -> $result $body
            #[unsafe(export_name = concat!("P", $symbol))]
            extern "C-unwind" fn profiled($($argument: $type),*) -> $result $body
        };
    };
}

/// Exports calls that only fail, with their own name, so that programs which mention them load.
/// The names also go in a section, where `causeway doctor` finds them.
macro_rules! absent {
    ($($name:ident)*) => {$(
        twins!(stringify!($name), fn() -> i32 { $crate::table::refuse(stringify!($name)) });
        const _: () = {
            const TEXT: &str = concat!(stringify!($name), " ");
            #[used]
            #[unsafe(link_section = "causeway_absent")]
            static NAME: [u8; TEXT.len()] = *TEXT.as_bytes().first_chunk().unwrap();
        };
    )*};
}

/// Exports variables. A program may define one too, and the loader then gives the library that one.
macro_rules! data {
    ($($name:ident: $type:ty = $value:expr;)*) => {$(
        #[unsafe(no_mangle)]
        #[allow(non_upper_case_globals)]
        static mut $name: $type = $value;
    )*};
}

/// A handle whose object has an error handler.
pub trait Handled {
    /// `None` if the handle is not valid.
    fn scope(&self) -> Option<Scope>;
}

/// An argument that names such a handle, directly or through a pointer that the call may overwrite.
pub trait Subject {
    fn subject(&self) -> impl Handled + use<Self>;
}

impl<T: Handled + Copy> Subject for T {
    fn subject(&self) -> impl Handled + use<T> {
        *self
    }
}

impl<T: Handled> Handled for Option<T> {
    fn scope(&self) -> Option<Scope> {
        self.as_ref()?.scope()
    }
}

/// Error handlers run outside `catch_unwind` and with no lock held, so they may throw or jump.
#[inline(always)]
pub fn enter(call: &str, object: Option<&dyn Handled>, body: impl FnOnce() -> Result<()>) -> i32 {
    match catch_unwind(AssertUnwindSafe(body)) {
        Ok(Ok(())) if returned::are_waiting() => report_late_errors(call),
        Ok(Ok(())) => 0,
        Ok(Err(error)) => handler::raise(call, &error, object.and_then(Handled::scope)),
        // The library's state may be half changed, so no handler may let the program go on.
        Err(_) => {
            handler::raise(call, &error!(Intern, "this is a bug in Causeway"), Some(Scope::Fatal))
        }
    }
}

/// A handler's own MPI calls must not start on the next error, whose text would replace the one that it
/// reads. Only the stack tells whether one is running, since it may have left by `longjmp`.
#[cold]
#[inline(never)]
fn report_late_errors(call: &str) -> i32 {
    if call_site::frames_of(report_late_errors as *const () as usize) > 1 {
        return 0;
    }
    // A tail call would take this function's frame off the stack.
    std::hint::black_box(returned::report_at(call))
}

#[cold]
pub fn refuse(call: &str) -> i32 {
    handler::raise(call, &error!(UnsupportedOperation, "Causeway does not implement {call}"), None)
}
