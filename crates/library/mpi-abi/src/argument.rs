//! The types of C's arguments.
//!
//! A value of a pointer type comes only from a C caller, who by MPI's rules vouches that it is null or
//! valid for the call, or from another binding, which does. Null is checked here, so their methods are safe.

use std::ffi::{CStr, c_char};
use std::fmt::Display;
use std::sync::Arc;

pub use causeway_mpi::datatype::count as length;
use causeway_mpi::handler::Scope;
use causeway_mpi::{Buffer, Communicator, Datatype, Result, Status, communicator, datatype};

use crate::section::Section;
use crate::table::{Handled, Subject};

/// As [`length`], for the number of items in a list.
pub fn items(count: impl TryInto<usize> + Display + Copy) -> Result<usize> {
    count.try_into().map_err(|_| error!(Arg, "a list cannot have {count} items"))
}

#[cold]
fn null<T>() -> Result<T> {
    Err(error!(Arg, "a pointer argument is null"))
}

macro_rules! constructors {
    ($($type:ident$(<$item:ident>)?: |$address:ident| $field:expr;)*) => {$(
        impl$(<$item>)? $type$(<$item>)? {
            /// # Safety
            /// C could pass the address for this parameter.
            #[inline(always)]
            pub unsafe fn new($address: usize) -> Self {
                Self($field)
            }
        }
    )*};
}

constructors! {
    In<T>: |address| address as *const T;
    Out<T>: |address| address as *mut T;
    Text: |address| address as *const c_char;
    StatusOut: |address| Out(address as *mut Status);
    Address: |address| address;
}

/// `const T *`.
#[repr(transparent)]
#[derive(Clone, Copy)]
pub struct In<T>(*const T);

impl<T: Copy> In<T> {
    pub fn address(self) -> usize {
        self.0 as usize
    }

    pub fn get(self) -> Result<T> {
        Ok(self.slice(1)?[0])
    }

    pub fn slice(&self, count: usize) -> Result<&[T]> {
        match count {
            0 => Ok(&[]),
            _ if self.0.is_null() => null(),
            // SAFETY: the caller's array has as many items as the call's other arguments say.
            _ => Ok(unsafe { std::slice::from_raw_parts(self.0, count) }),
        }
    }
}

/// `T *`.
#[repr(transparent)]
#[derive(Clone, Copy)]
pub struct Out<T>(*mut T);

impl<T: Copy> Out<T> {
    pub fn address(self) -> usize {
        self.0 as usize
    }

    /// Fails if the pointer is null. For a call to check before it does what cannot be undone.
    pub fn checked(self) -> Result<Self> {
        if self.0.is_null() { null() } else { Ok(self) }
    }

    pub fn get(self) -> Result<T> {
        In(self.0).get()
    }

    pub fn set(self, value: T) -> Result<()> {
        self.fill([value])
    }

    /// For an argument that may be left out.
    #[inline(always)]
    pub fn set_if_given(self, value: T) {
        if !self.0.is_null() {
            // SAFETY: as in `fill`.
            unsafe { self.0.write_unaligned(value) };
        }
    }

    /// Stores a number that may be too large for C's type, in which case it is `MPI_UNDEFINED`.
    pub fn set_number(self, value: impl TryInto<T>) -> Result<()>
    where
        T: From<i16>,
    {
        self.set(value.try_into().unwrap_or(T::from(causeway_mpi::UNDEFINED as i16)))
    }

    /// Stores `values` from the start of an array.
    pub fn fill(self, values: impl IntoIterator<Item = T>) -> Result<()> {
        for (at, value) in values.into_iter().enumerate() {
            // SAFETY: the caller's array has room for all that MPI says the call stores.
            unsafe { self.checked()?.0.add(at).write_unaligned(value) };
        }
        Ok(())
    }

    /// Reads and changes an array in place.
    pub fn with<R>(self, count: usize, visit: impl FnOnce(&mut [T]) -> Result<R>) -> Result<R> {
        match count {
            0 => visit(&mut []),
            // SAFETY: as in `In::slice`, and nothing else uses the array during the call.
            _ => visit(unsafe { std::slice::from_raw_parts_mut(self.checked()?.0, count) }),
        }
    }
}

impl Out<c_char> {
    /// Stores as much of `text` as fits in `room` bytes with its terminator, and gives its length.
    pub fn set_text(self, text: &[u8], room: usize) -> Result<i32> {
        let text = &text[..text.len().min(room.saturating_sub(1))];
        self.fill(text.iter().chain(&[0]).take(room).map(|&byte| byte as c_char))?;
        Ok(text.len() as i32)
    }

    /// For calls whose `length` is the room on entry, and the room that is needed on return.
    pub fn set_sized_text(self, text: &[u8], length: Out<i32>) -> Result<()> {
        self.set_text(text, items(length.get()?)?)?;
        length.set(text.len() as i32 + 1)
    }
}

impl<T: Handled + Copy> Subject for Out<T> {
    fn subject(&self) -> impl Handled + use<T> {
        self.get().ok()
    }
}

/// `const char *`.
#[repr(transparent)]
#[derive(Clone, Copy)]
pub struct Text(*const c_char);

impl Text {
    pub fn is_null(self) -> bool {
        self.0.is_null()
    }

    pub fn bytes(&self) -> Result<&[u8]> {
        // SAFETY: a C string ends in a zero byte.
        if self.0.is_null() { null() } else { Ok(unsafe { CStr::from_ptr(self.0) }.to_bytes()) }
    }
}

impl In<Text> {
    /// The strings of an array that ends in a null pointer. A null array is empty.
    pub fn until_null(self) -> Result<Vec<Vec<u8>>> {
        if self.0.is_null() {
            return Ok(Vec::new());
        }
        // SAFETY: reading stops at the null pointer that ends the array.
        let texts = (0..).map(|at| unsafe { self.0.add(at).read() });
        texts.take_while(|text| !text.is_null()).map(|text| Ok(text.bytes()?.to_vec())).collect()
    }
}

/// `MPI_Status *`, which may be `MPI_STATUS_IGNORE` or `MPI_STATUSES_IGNORE`.
#[repr(transparent)]
#[derive(Clone, Copy)]
pub struct StatusOut(Out<Status>);

impl StatusOut {
    pub const IGNORE: usize = 1;

    /// Leaves the error field alone, as a call with one status must.
    pub fn set(self, status: Status) -> Result<()> {
        self.set_at(0, status, None)
    }

    #[inline]
    pub fn set_at(self, position: usize, status: Status, error: Option<i32>) -> Result<()> {
        if self.0.address() == Self::IGNORE {
            return Ok(());
        }
        let place = Out(self.0.checked()?.0.wrapping_add(position));
        let mut status = status;
        status.error = error.map_or_else(|| place.get().map(|old| old.error), Ok)?;
        place.set(status)
    }
}

/// `void *`: the start of a buffer, which a count and a datatype describe.
#[repr(transparent)]
#[derive(Clone, Copy)]
pub struct Address(usize);

impl Address {
    pub const IN_PLACE: usize = usize::MAX;

    /// No pointer has this top byte.
    const SECTION: usize = 0x80 << 56;

    /// # Safety
    /// The section outlives the call that gets the address.
    pub unsafe fn of_section(section: &Section) -> Self {
        Self(std::ptr::from_ref(section) as usize | Self::SECTION)
    }

    #[inline(always)]
    pub fn section(&self) -> Option<&Section> {
        // SAFETY: only `of_section` makes such a value.
        (self.0 >> 56 == Self::SECTION >> 56)
            .then(|| unsafe { &*((self.0 ^ Self::SECTION) as *const Section) })
    }

    /// It can be compared with another. It is the buffer's address only if that is no section.
    pub fn value(self) -> usize {
        self.0
    }

    pub fn is_in_place(self) -> bool {
        self.0 == Self::IN_PLACE
    }

    /// The program's memory, which it must leave alone until the operation is complete.
    #[inline(always)]
    pub fn buffer(self, count: impl Into<i64>, datatype: Type) -> Result<Buffer> {
        let count = length(count.into())?;
        if count == 0 && datatype.0 == Type::NULL {
            // MPICH allows this, and programs use it for empty messages.
            return Ok(Buffer::default());
        }
        self.buffer_at(0, count, &datatype.committed()?)
    }

    /// As [`Self::buffer`], starting `offset` bytes further on.
    #[inline(always)]
    pub fn buffer_at(self, offset: isize, count: usize, datatype: &Datatype) -> Result<Buffer> {
        let bytes =
            count.checked_mul(datatype.size()).filter(|&bytes| bytes <= isize::MAX as usize);
        let bytes = bytes.ok_or_else(|| error!(Count, "{count} items overflow an address"))?;
        if let Some(section) = self.section() {
            return section.buffer(offset, count, datatype);
        }
        let start = self.0.wrapping_add_signed(offset);
        if bytes > 0 {
            ensure!(!self.is_in_place(), Buffer, "MPI_IN_PLACE is not allowed here");
            // `MPI_BOTTOM` is null, and goes with a datatype that holds absolute addresses.
            ensure!(start != 0 || datatype.true_bounds().start != 0, Buffer, "the buffer is null");
        }
        // SAFETY: MPI requires the program to keep this memory valid until the operation completes.
        Ok(unsafe { Buffer::from_raw(start, count, datatype) })
    }
}

/// `MPI_Datatype`.
#[repr(transparent)]
#[derive(Clone, Copy)]
pub struct Type(pub i32);

impl Type {
    const NULL: i32 = 0x0c00_0000;

    #[inline(always)]
    pub fn committed(self) -> Result<Datatype> {
        datatype::committed(self.0)
    }
}

/// `MPI_Comm`.
#[repr(transparent)]
#[derive(Clone, Copy)]
pub struct Comm(pub i32);

impl Comm {
    pub fn get(self) -> Result<Arc<Communicator>> {
        communicator::get(self.0)
    }
}

impl Handled for Comm {
    fn scope(&self) -> Option<Scope> {
        communicator::scope(self.0)
    }
}

/// A pointer that goes to each call of one of the program's functions, and then to its destructor.
pub struct Closure {
    state: usize,
    destructor: Option<extern "C" fn(usize)>,
}

impl Closure {
    pub fn new(state: usize, destructor: Option<extern "C" fn(usize)>) -> Self {
        Self { state, destructor }
    }

    pub fn state(&self) -> usize {
        self.state
    }
}

impl Drop for Closure {
    fn drop(&mut self) {
        self.destructor.inspect(|destructor| destructor(self.state));
    }
}
