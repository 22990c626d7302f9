//! Memory seen as packed bytes, and the copy kernels behind that view.
#![allow(unsafe_code)]

use std::borrow::Cow;
use std::cell::UnsafeCell;
use std::ptr;
use std::sync::Arc;

use crate::{Datatype, Runs};

/// A view of packed bytes, in the program's memory or in memory of its own.
///
/// Like the pointer that it stands for, a buffer may be cloned and written through any clone.
/// MPI forbids a program to touch memory that an operation is using, and the library gives each
/// stretch to one operation at a time. Slices from [`Buffer::contiguous`] and closures given to
/// [`Buffer::modify`] must not be held across a write through another view of the same bytes.
#[derive(Clone, Debug, Default)]
pub struct Buffer {
    /// Of the first byte if contiguous, and otherwise of the first item.
    address: usize,
    length: usize,
    /// The type, and the packed offset at which this view starts.
    scattered: Option<(Datatype, usize)>,
    owner: Option<Arc<Allocation>>,
}

#[derive(Debug)]
struct Allocation(#[expect(dead_code, reason = "held only to be freed last")] UnsafeCell<Vec<u8>>);

// SAFETY: nothing reads or writes the vector itself; its bytes follow the rule stated on `Buffer`.
unsafe impl Sync for Allocation {}

/// Two scattered views exchange data through this much stack, which stays in the first cache.
const BOUNCE_BYTES: usize = 8192;

impl Buffer {
    /// `count` items at `address`, which is zero for `MPI_BOTTOM`.
    ///
    /// # Safety
    /// Whichever bytes are read or written through this view or one made from it must be valid
    /// for that at the time, and not be used otherwise meanwhile.
    #[inline]
    pub unsafe fn from_raw(address: usize, count: usize, datatype: &Datatype) -> Buffer {
        let layout = &datatype.description().layout;
        let length = layout.size.saturating_mul(count);
        if length == 0
            || layout.is_contiguous() && (count == 1 || datatype.extent() == layout.size as i64)
        {
            let address = address.wrapping_add(layout.offset as usize);
            return Buffer { address, length, scattered: None, owner: None };
        }
        Buffer { address, length, scattered: Some((datatype.clone(), 0)), owner: None }
    }

    pub fn from_vec(mut bytes: Vec<u8>) -> Buffer {
        let (address, length) = (bytes.as_mut_ptr() as usize, bytes.len());
        let owner = Some(Arc::new(Allocation(UnsafeCell::new(bytes))));
        Buffer { address, length, scattered: None, owner }
    }

    pub fn zeroed(length: usize) -> Buffer {
        if length == 0 { Buffer::default() } else { Buffer::from_vec(vec![0; length]) }
    }

    /// Memory of its own for `count` items, gaps and all, and the address that a program would
    /// pass for it.
    pub fn laid_out(count: usize, datatype: &Datatype) -> (Buffer, usize) {
        let item = datatype.true_bounds();
        // A function may copy an item's padding too. Bounds that lie far from the data are no padding.
        let (lower, reach) = (datatype.lower_bound(), datatype.extent().abs());
        let item = lower.clamp(item.start - reach, item.start)
            ..(lower + datatype.extent()).clamp(item.end, item.end + reach);
        let last = datatype.extent().strict_mul(count.saturating_sub(1) as i64);
        // Rounding down keeps the first item as aligned as the allocation.
        let low = item.start.strict_add(last.min(0)) & !15;
        let storage = Buffer::zeroed(item.end.strict_add(last.max(0)).strict_sub(low) as usize);
        let address = storage.address.wrapping_sub(low as usize);
        // SAFETY: the storage covers the true bounds of all the items, and the view keeps it alive.
        let view = unsafe { Buffer::from_raw(address, count, datatype) };
        (Buffer { owner: storage.owner, ..view }, address)
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    #[inline]
    fn check(&self, offset: usize, length: usize) {
        assert!(offset <= self.length && length <= self.length - offset, "outside the buffer");
    }

    /// A view of some of these packed bytes.
    #[inline]
    pub fn slice(&self, offset: usize, length: usize) -> Buffer {
        self.check(offset, length);
        let mut view = Buffer { length, ..self.clone() };
        match &mut view.scattered {
            Some((_, start)) => *start += offset,
            None => view.address = view.address.wrapping_add(offset),
        }
        view
    }

    /// Whether the first `length` bytes end within a basic element. A contiguous view does not know.
    pub fn splits_an_element(&self, length: usize) -> bool {
        self.scattered
            .as_ref()
            .is_some_and(|(datatype, start)| datatype.element_count(start + length).is_none())
    }

    /// Whether both are the very same stretch of memory.
    pub fn is_same_memory(&self, other: &Buffer) -> bool {
        let contiguous = self.scattered.is_none() && other.scattered.is_none();
        contiguous
            && self.length > 0
            && (self.address, self.length) == (other.address, other.length)
    }

    /// The bytes in place, if they lie together.
    #[inline]
    pub fn contiguous(&self) -> Option<&[u8]> {
        self.contiguous_part(0, self.length)
    }

    /// As [`Buffer::contiguous`] of a slice, without making one.
    #[inline]
    pub fn contiguous_part(&self, offset: usize, length: usize) -> Option<&[u8]> {
        // SAFETY: the constructor's contract covers these bytes.
        self.place(offset, length).map(|place| unsafe { &*place })
    }

    /// As [`Buffer::contiguous`], for a buffer that is to be written.
    #[inline]
    pub fn contiguous_mut(&mut self) -> Option<&mut [u8]> {
        // SAFETY: the constructor's contract covers these bytes, and nothing else uses them.
        self.place(0, self.length).map(|place| unsafe { &mut *place })
    }

    /// Changes some bytes in place, if they lie together.
    #[inline]
    pub fn modify_contiguous<T>(
        &self,
        offset: usize,
        length: usize,
        change: impl FnOnce(&mut [u8]) -> T,
    ) -> Option<T> {
        // SAFETY: the constructor's contract covers these bytes, and nothing else uses them.
        self.place(offset, length).map(|place| change(unsafe { &mut *place }))
    }

    #[inline]
    fn place(&self, offset: usize, length: usize) -> Option<*mut [u8]> {
        self.check(offset, length);
        let start = match self.scattered {
            _ if length == 0 => ptr::dangling_mut(),
            Some(_) => return None,
            None => self.address.wrapping_add(offset) as *mut u8,
        };
        Some(ptr::slice_from_raw_parts_mut(start, length))
    }

    /// The packed bytes, copied only if they are scattered.
    #[inline]
    pub fn bytes(&self) -> Cow<'_, [u8]> {
        self.contiguous().map_or_else(|| Cow::Owned(self.to_vec()), Cow::Borrowed)
    }

    pub fn to_vec(&self) -> Vec<u8> {
        self.contiguous().map(<[u8]>::to_vec).unwrap_or_else(|| {
            let mut bytes = vec![0; self.length];
            self.read(0, &mut bytes);
            bytes
        })
    }

    /// Changes the packed bytes: in place if they lie together, and otherwise through a copy.
    #[inline]
    pub fn modify<T>(&self, change: impl FnOnce(&mut [u8]) -> T) -> T {
        if let Some(place) = self.place(0, self.length) {
            // SAFETY: the constructor's contract covers these bytes, and nothing else uses them.
            return change(unsafe { &mut *place });
        }
        let mut bytes = self.to_vec();
        let result = change(&mut bytes);
        self.write(0, &bytes);
        result
    }

    /// Packs the bytes from `offset` on, until `into` is full.
    #[inline]
    pub fn read(&self, offset: usize, into: &mut [u8]) {
        // SAFETY: `into` is valid for writes of its length.
        unsafe { self.transfer::<true>(offset, into.as_mut_ptr(), into.len()) }
    }

    /// Unpacks `from` to the bytes from `offset` on.
    #[inline]
    pub fn write(&self, offset: usize, from: &[u8]) {
        // SAFETY: `from` is valid for its length, and unpacking only reads it.
        unsafe { self.transfer::<false>(offset, from.as_ptr().cast_mut(), from.len()) }
    }

    /// Copies all of `source` to the start of this buffer.
    pub fn copy_from(&self, source: &Buffer) {
        if source.scattered.is_none() {
            // SAFETY: a contiguous buffer is valid for its length, and unpacking only reads it.
            unsafe { self.transfer::<false>(0, source.address as *mut u8, source.length) }
        } else if self.scattered.is_none() {
            self.slice(0, source.length).modify(|bytes| source.read(0, bytes));
        } else {
            let mut bounce = [0; BOUNCE_BYTES];
            for offset in (0..source.length).step_by(BOUNCE_BYTES) {
                let piece = &mut bounce[..BOUNCE_BYTES.min(source.length - offset)];
                source.read(offset, piece);
                self.write(offset, piece);
            }
        }
    }

    /// # Safety
    /// `packed` must be valid for `length` bytes: for writes if `PACK`, otherwise for reads.
    #[inline]
    unsafe fn transfer<const PACK: bool>(&self, offset: usize, mut packed: *mut u8, length: usize) {
        self.check(offset, length);
        match &self.scattered {
            _ if length == 0 => {}
            // SAFETY: `check` keeps the range inside the view, and the caller vouches for `packed`.
            None => unsafe {
                copy::<PACK>(self.address.wrapping_add(offset) as *mut u8, packed, length)
            },
            Some((datatype, start)) => {
                datatype.walk(start + offset..start + offset + length, |runs| {
                    // SAFETY: the walk yields `length` bytes in all, each of them a byte of this view.
                    packed = unsafe { copy_runs::<PACK>(self.address, runs, packed) };
                })
            }
        }
    }
}

/// # Safety
/// Both pointers must be valid for `length` bytes.
#[inline(always)]
unsafe fn copy<const PACK: bool>(memory: *mut u8, packed: *mut u8, length: usize) {
    let (from, to) = if PACK { (memory, packed) } else { (packed, memory) };
    // SAFETY: the caller's promise. Programs do pass overlapping buffers, so this is a move.
    unsafe { ptr::copy(from, to, length) }
}

/// Returns the packed position after the runs.
///
/// # Safety
/// The runs, counted from `address`, must be valid, and `packed` too for their total length.
#[inline(always)]
unsafe fn copy_runs<const PACK: bool>(address: usize, runs: Runs, mut packed: *mut u8) -> *mut u8 {
    let mut memory = address.wrapping_add(runs.offset as usize) as *mut u8;
    // A length that the compiler can see turns each copy into a move or two, with no call.
    macro_rules! copy_each {
        ($length:expr) => {
            for _ in 0..runs.count {
                // SAFETY: the caller's promise, for one run.
                unsafe { copy::<PACK>(memory, packed, $length) };
                memory = memory.wrapping_offset(runs.stride as isize);
                packed = packed.wrapping_add($length);
            }
        };
    }
    match runs.length {
        1 => copy_each!(1),
        4 => copy_each!(4),
        8 => copy_each!(8),
        12 => copy_each!(12),
        16 => copy_each!(16),
        24 => copy_each!(24),
        32 => copy_each!(32),
        length => copy_each!(length),
    }
    packed
}
