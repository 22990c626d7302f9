//! A vector that does not use `malloc`, whose lock a stopped thread may hold.

use std::ops::{Deref, DerefMut, Range};
use std::ptr::NonNull;

use rustix::mm::{self, MapFlags, MremapFlags, ProtFlags};

use crate::shared::sys::{Attempt, PAGE};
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
