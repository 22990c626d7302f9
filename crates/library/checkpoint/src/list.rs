//! A vector that does not use `malloc`, whose lock a stopped thread may hold.

use std::ops::{Deref, DerefMut, Range};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr::NonNull;

use rustix::mm::{self, MapFlags, MremapFlags, ProtFlags};

use crate::shared::sys::{self, Attempt, Errno, PAGE, syscall};
use crate::shared::text::Failure;

/// Its memory is an ordinary private mapping, so it travels in an image like any other. It never
/// drops its elements.
pub struct List<T> {
    start: NonNull<T>,
    length: usize,
    mapped_bytes: usize,
}

impl<T> List<T> {
    pub const fn new() -> Self {
        Self { start: NonNull::dangling(), length: 0, mapped_bytes: 0 }
    }

    pub fn push(&mut self, value: T) -> Result<(), Failure> {
        self.reserve(1)?;
        // SAFETY: there is room for one more.
        unsafe { self.start.add(self.length).write(value) };
        self.length += 1;
        Ok(())
    }

    /// Keeps the first of each run of elements that are the same.
    pub fn dedup_by(&mut self, is_same: impl Fn(&T, &T) -> bool) {
        let mut kept = self.length.min(1);
        for at in 1..self.length {
            if !is_same(&self[kept - 1], &self[at]) {
                self.swap(kept, at);
                kept += 1;
            }
        }
        self.length = kept;
    }

    /// Gives a value a place of its own, until [`List::reclaim`].
    pub fn leak(value: T) -> Result<*mut T, Failure> {
        let mut place = Self::new();
        place.push(value)?;
        Ok(std::mem::ManuallyDrop::new(place).as_mut_ptr())
    }

    /// # Safety
    /// The place must come from [`List::leak`], and must not be used again.
    pub unsafe fn reclaim(place: *mut T) -> T {
        // SAFETY: the caller vouches for the place, whose list is made again so that it is unmapped.
        unsafe {
            let start = NonNull::new_unchecked(place);
            let list = Self { start, length: 1, mapped_bytes: size_of::<T>() };
            list.start.read()
        }
    }

    /// Writes its length and its memory to a memfd.
    pub fn write(&self, file: BorrowedFd) -> Result<(), Errno> {
        let bytes = size_of_val::<[T]>(self);
        rustix::io::write(file, &bytes.to_ne_bytes())?;
        // SAFETY: the call only reads the elements.
        let written = unsafe { syscall!(libc::SYS_write, file.as_raw_fd(), self.as_ptr(), bytes) }?;
        if written == bytes { Ok(()) } else { Err(Errno(libc::ENOSPC)) }
    }

    /// # Safety
    /// [`List::write`] must have put a list of this type there, which holds no pointer.
    pub unsafe fn read(file: BorrowedFd) -> Option<Self> {
        let fill = |buffer: &mut [u8]| {
            (sys::fill(file.as_raw_fd(), buffer) == Ok(buffer.len())).then_some(())
        };
        let (mut list, mut bytes) = (Self::new(), [0; size_of::<usize>()]);
        fill(&mut bytes)?;
        let bytes = usize::from_ne_bytes(bytes);
        list.reserve(bytes.div_ceil(size_of::<T>())).ok()?;
        // SAFETY: there is so much room.
        fill(unsafe { std::slice::from_raw_parts_mut(list.start.as_ptr().cast(), bytes) })?;
        list.length = bytes / size_of::<T>();
        Some(list)
    }

    fn reserve(&mut self, more: usize) -> Result<(), Failure> {
        let needed = (self.length + more) * size_of::<T>();
        if needed <= self.mapped_bytes {
            return Ok(());
        }
        let bytes = needed.max(2 * self.mapped_bytes).next_multiple_of(PAGE);
        let (old, access) = (self.start.as_ptr().cast(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses the place, and this list owns the old mapping.
        let start = unsafe {
            match self.mapped_bytes {
                0 => mm::mmap_anonymous(std::ptr::null_mut(), bytes, access, MapFlags::PRIVATE),
                mapped => mm::mremap(old, mapped, bytes, MremapFlags::MAYMOVE),
            }
        };
        let start = start.or_cannot(format_args!("allocate {bytes} bytes"))?;
        self.start = NonNull::new(start.cast()).expect("the kernel maps nothing at zero");
        self.mapped_bytes = bytes;
        Ok(())
    }
}

impl List<u8> {
    /// Appends zeros without touching them, and says where they are.
    pub fn grow(&mut self, count: usize) -> Result<Range<usize>, Failure> {
        self.reserve(count)?;
        self.length += count;
        Ok(self.length - count..self.length)
    }

    /// Appends bytes, and says where they are.
    pub fn extend(&mut self, bytes: &[u8]) -> Result<Range<usize>, Failure> {
        let place = self.grow(bytes.len())?;
        self[place.clone()].copy_from_slice(bytes);
        Ok(place)
    }
}

impl<T> Deref for List<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        // SAFETY: the first `length` elements are initialised.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.length) }
    }
}

impl<T> DerefMut for List<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as above, and the borrow is exclusive.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.length) }
    }
}

impl<T> Drop for List<T> {
    fn drop(&mut self) {
        if self.mapped_bytes > 0 {
            // SAFETY: this list owns the mapping.
            let _ = unsafe { mm::munmap(self.start.as_ptr().cast(), self.mapped_bytes) };
        }
    }
}
