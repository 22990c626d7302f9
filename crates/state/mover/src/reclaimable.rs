//! Memory for images, which the kernel may take back whenever a process needs it. So images never get a rank killed.
//!
//! Each block is given `MADV_FREE` as soon as it has been written. A page that is taken back reads as zeros, so one
//! byte of each page that was not zero shows whether it is still there. `journal/snapshot-levels.md` has the reasons.

#![allow(unsafe_code)]

use std::io;
use std::ops::Range;
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicU64, Ordering, fence};
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, Instant};

use causeway_checkpoint::carrier::PAGE;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

use crate::memory::available_bytes;

/// The block that is being written cannot be taken back, so it is a small part of its image.
const BLOCK_BYTES: usize = 256 << 10;
const HUGE_BLOCK_BYTES: usize = 2 << 20;
const HUGE_BLOCKS_MIN: u64 = 16;

/// Images may fill this many quarters of the memory that no process uses.
const QUARTERS_MAX: u64 = 3;
const LOOK_PERIOD: Duration = Duration::from_millis(200);
/// A node counts as short of memory for this long after the last sign of that.
const SHORTAGE_TIME: Duration = Duration::from_secs(60);

/// The witness of a page that has only zeros, and so loses nothing.
const ALL_ZEROS: u16 = u16::MAX;

/// A private anonymous mapping, aligned to its size.
struct Block {
    start: NonNull<u8>,
    bytes: usize,
}

// SAFETY: a block owns its mapping, and is written only through `&mut`.
unsafe impl Send for Block {}
// SAFETY: as above.
unsafe impl Sync for Block {}

impl Block {
    fn new(bytes: usize) -> io::Result<Self> {
        let (access, kind) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE);
        // SAFETY: the kernel chooses a free range.
        let wide = unsafe { mmap_anonymous(ptr::null_mut(), 2 * bytes, access, kind) }?;
        // The higher half adjoins the last block, so that the kernel counts them as one mapping.
        let lead = bytes - wide.addr() % bytes;
        let start = wide.wrapping_byte_add(lead);
        let block = Self { start: NonNull::new(start.cast()).expect("it is mapped"), bytes };
        for (spare, length) in [(wide, lead), (start.wrapping_byte_add(bytes), bytes - lead)] {
            if length > 0 {
                // SAFETY: these are the new mapping's two ends, which nothing uses.
                unsafe { munmap(spare, length) }?;
            }
        }
        // These only save time and room.
        let _ = [Advice::LinuxDontFork, Advice::LinuxDontDump].map(|it| block.advise(it));
        let _ = (bytes == HUGE_BLOCK_BYTES).then(|| block.advise(Advice::LinuxHugepage));
        // A kernel that could not take it back must not lend it.
        block.advise(Advice::LinuxFree).map(|()| block)
    }

    fn advise(&self, advice: Advice) -> io::Result<()> {
        // SAFETY: the range is this block's, and no reference into it outlives a call.
        Ok(unsafe { madvise(self.start.as_ptr().cast(), self.bytes, advice) }?)
    }

    fn write(&mut self, at: usize, bytes: &[u8]) {
        assert!(at + bytes.len() <= self.bytes);
        // SAFETY: the range is inside the block, which nobody else uses.
        unsafe { self.start.add(at).as_ptr().copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) }
    }

    fn read(&self, at: usize, buffer: &mut [u8]) {
        assert!(at + buffer.len() <= self.bytes);
        // SAFETY: the range is inside the block. The kernel may clear it meanwhile, and any bytes are valid.
        unsafe {
            buffer.as_mut_ptr().copy_from_nonoverlapping(self.start.add(at).as_ptr(), buffer.len())
        }
    }

    fn is_zero(&self, at: usize) -> bool {
        assert!(at < self.bytes);
        // SAFETY: as in `read`.
        unsafe { self.start.add(at).read_volatile() == 0 }
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        // SAFETY: the mapping is this block's.
        let _ = unsafe { munmap(self.start.as_ptr().cast(), self.bytes) };
    }
}

/// A node's memory for images. The next snapshot writes over the blocks of the last, since new pages take several times
/// as long to find and clear as to fill.
#[derive(Default)]
pub struct Pool {
    /// The small ones, and the huge.
    unused: Mutex<[Vec<Block>; 2]>,
    reserved_bytes: AtomicU64,
    last_look: Mutex<Option<(Instant, u64)>>,
    last_refusal: Mutex<Option<Instant>>,
    last_loss: Mutex<Option<Instant>>,
}

fn is_recent(time: &Mutex<Option<Instant>>) -> bool {
    time.lock().unwrap().is_some_and(|it| it.elapsed() < SHORTAGE_TIME)
}

impl Pool {
    /// Room for about so many bytes, if the node can spare it.
    pub fn reserve(self: &Arc<Self>, bytes: u64) -> Option<Region> {
        let (region, bytes_max) = (Region::new(self, bytes), self.bytes_max());
        if self.reserved_bytes.load(Ordering::Relaxed) <= bytes_max
            && region.state.write().unwrap().add_block(&region).is_ok()
        {
            return Some(region);
        }
        self.last_refusal.lock().unwrap().replace(Instant::now());
        None
    }

    /// What images have now counts as available too.
    fn bytes_max(&self) -> u64 {
        let mut last = self.last_look.lock().unwrap();
        last.take_if(|(time, _)| time.elapsed() > LOOK_PERIOD);
        last.get_or_insert_with(|| (Instant::now(), available_bytes())).1 / 4 * QUARTERS_MAX
    }

    /// Whether the kernel has lately taken pages of an image back.
    pub fn is_losing_pages(&self) -> bool {
        is_recent(&self.last_loss)
    }

    pub fn is_short(&self) -> bool {
        self.is_losing_pages() || is_recent(&self.last_refusal)
    }

    /// Their pages are freed when they are dropped, which can take a while.
    pub fn take_unused(&self) -> impl Send + use<> {
        std::mem::take(&mut *self.unused.lock().unwrap())
    }
}

/// The bytes of one image or shard. They are only ever appended, and may be read meanwhile.
pub struct Region {
    pool: Arc<Pool>,
    block_bytes: usize,
    state: RwLock<State>,
}

#[derive(Default)]
struct State {
    /// The last may be still unused.
    blocks: Vec<Block>,
    length: usize,
    /// For each page that the kernel may take back, the place of a byte that was not zero.
    witnesses: Vec<u16>,
    reserved_bytes: u64,
    is_finished: bool,
}

impl State {
    /// Says whether the block is new.
    fn add_block(&mut self, region: &Region) -> io::Result<bool> {
        let used = region.with_unused(Vec::pop);
        let is_new = used.is_none();
        self.blocks.push(used.map_or_else(|| Block::new(region.block_bytes), Ok)?);
        Ok(is_new)
    }

    /// Lets the kernel have the block that was written last.
    fn lend(&mut self, block_bytes: usize) -> io::Result<()> {
        let first = self.witnesses.len() * PAGE;
        let Some(block) = self.blocks.get(first / block_bytes).filter(|_| first < self.length)
        else {
            return Ok(());
        };
        for page in (first..self.length).step_by(PAGE) {
            let mut places = 0..PAGE.min(self.length - page);
            let witness = places.find(|at| !block.is_zero(page % block_bytes + at));
            self.witnesses.push(witness.map_or(ALL_ZEROS, |at| at as u16));
        }
        block.advise(Advice::LinuxFree)
    }
}

impl Region {
    fn new(pool: &Arc<Pool>, bytes: u64) -> Self {
        let is_large = bytes >= HUGE_BLOCKS_MIN * HUGE_BLOCK_BYTES as u64;
        pool.reserved_bytes.fetch_add(bytes, Ordering::Relaxed);
        Self {
            pool: pool.clone(),
            block_bytes: if is_large { HUGE_BLOCK_BYTES } else { BLOCK_BYTES },
            state: State { reserved_bytes: bytes, ..State::default() }.into(),
        }
    }

    fn with_unused<T>(&self, work: impl FnOnce(&mut Vec<Block>) -> T) -> T {
        work(
            &mut self.pool.unused.lock().unwrap()
                [usize::from(self.block_bytes == HUGE_BLOCK_BYTES)],
        )
    }

    /// Has the kernel find and clear the pages for so many bytes now, and not while a rank stands still.
    pub fn fault_in(&self, bytes: u64) -> io::Result<()> {
        let mut state = self.state.write().unwrap();
        while ((state.blocks.len() * self.block_bytes) as u64) < bytes {
            if state.add_block(self)? {
                let block = state.blocks.last_mut().expect("one was added");
                (0..block.bytes).step_by(PAGE).for_each(|at| block.write(at, &[0]));
                block.advise(Advice::LinuxFree)?;
            }
        }
        Ok(())
    }

    pub fn append(&self, mut bytes: &[u8]) -> io::Result<()> {
        let mut state = self.state.write().unwrap();
        assert!(!state.is_finished, "a page that is written again would hide its loss");
        while !bytes.is_empty() {
            let (number, at) = (state.length / self.block_bytes, state.length % self.block_bytes);
            if number == state.blocks.len() {
                state.add_block(self)?;
            }
            let piece = bytes.split_off(..bytes.len().min(self.block_bytes - at));
            let piece = piece.expect("it is no longer than the rest");
            state.blocks[number].write(at, piece);
            state.length += piece.len();
            if at + piece.len() == self.block_bytes {
                state.lend(self.block_bytes)?;
            }
        }
        Ok(())
    }

    /// Gives back the room that it has not needed.
    pub fn finish(&self) -> io::Result<()> {
        let mut state = self.state.write().unwrap();
        let (length, needed) = (state.length as u64, state.length.div_ceil(self.block_bytes));
        self.with_unused(|unused| unused.extend(state.blocks.drain(needed..)));
        self.pool.reserved_bytes.fetch_add(length, Ordering::Relaxed);
        self.pool.reserved_bytes.fetch_sub(state.reserved_bytes, Ordering::Relaxed);
        (state.reserved_bytes, state.is_finished) = (length, true);
        state.lend(self.block_bytes)
    }

    /// Gives no bytes only at the end. It fails if the kernel has taken any of them back.
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let (state, offset) = (self.state.read().unwrap(), offset as usize);
        let (number, at) = (offset / self.block_bytes, offset % self.block_bytes);
        let count =
            buffer.len().min(state.length.saturating_sub(offset)).min(self.block_bytes - at);
        if count > 0 {
            state.blocks[number].read(at, &mut buffer[..count]);
            // A page never comes back, so one that is there after the copy was there during it.
            fence(Ordering::SeqCst);
            self.check(&state, offset / PAGE..(offset + count).div_ceil(PAGE))?;
        }
        Ok(count)
    }

    pub fn is_whole(&self) -> bool {
        self.check(&self.state.read().unwrap(), 0..usize::MAX).is_ok()
    }

    fn check(&self, state: &State, pages: Range<usize>) -> io::Result<()> {
        let is_lost = |page: usize| {
            let (start, witness) = (page * PAGE, state.witnesses[page]);
            let block = &state.blocks[start / self.block_bytes];
            witness != ALL_ZEROS && block.is_zero(start % self.block_bytes + usize::from(witness))
        };
        if (pages.start..pages.end.min(state.witnesses.len())).any(is_lost) {
            self.pool.last_loss.lock().unwrap().replace(Instant::now());
            let cause = "its node was short of memory, and took the image's back";
            return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
        }
        Ok(())
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        let mut state = std::mem::take(self.state.get_mut().unwrap());
        self.pool.reserved_bytes.fetch_sub(state.reserved_bytes, Ordering::Relaxed);
        if state.lend(self.block_bytes).is_ok() {
            self.with_unused(|unused| unused.append(&mut state.blocks));
        }
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    impl Region {
        /// As the kernel does when it is short of memory. It takes only what it has been lent.
        pub fn reclaim(&self, block: usize) {
            self.state.read().unwrap().blocks[block].advise(Advice::LinuxDontNeed).unwrap();
        }
    }

    fn read_all(region: &Region) -> io::Result<Vec<u8>> {
        let (mut all, mut buffer) = (Vec::new(), [0; 3 * PAGE + 5]);
        while let count @ 1.. = region.read_at(&mut buffer, all.len() as u64)? {
            all.extend(&buffer[..count]);
        }
        Ok(all)
    }

    /// With pages that are all zeros, and pages that have one byte that is not.
    fn sample(length: usize) -> Vec<u8> {
        let byte = |at: usize| match at / PAGE % 3 {
            0 => u8::from(at % PAGE == at / PAGE % PAGE),
            1 => 0,
            _ => at as u8,
        };
        (0..length).map(byte).collect()
    }

    #[test]
    fn bytes_read_back_from_used_blocks_and_past_any_estimate() {
        let pool = Arc::<Pool>::default();
        for (estimate, length) in
            [(1 << 20, 900_001), (0, 3 << 18), (1 << 20, 0), (64 << 20, 5 << 20)]
        {
            let (region, bytes) = (pool.reserve(estimate).unwrap(), sample(length));
            region.fault_in(estimate / 8).unwrap();
            bytes.chunks(100_003).for_each(|piece| region.append(piece).unwrap());
            assert!(read_all(&region).unwrap() == bytes);
            region.finish().unwrap();
            assert!(read_all(&region).unwrap() == bytes && region.is_whole());
            assert_eq!(pool.reserved_bytes.load(Ordering::Relaxed), length as u64);
        }
        assert_eq!(pool.unused.lock().unwrap().each_ref().map(Vec::len), [4, 4]);
        assert!(!pool.is_short() && pool.reserve(1 << 60).is_none() && pool.is_short());
    }

    #[test]
    fn pages_that_were_taken_back_are_never_read_as_zeros() {
        for block in 0..3 {
            let pool = Arc::<Pool>::default();
            let region = pool.reserve(0).unwrap();
            region.append(&sample(2 * BLOCK_BYTES + 2 * PAGE + 9)).unwrap();
            region.finish().unwrap();
            region.reclaim(block);
            assert!(read_all(&region).is_err() && !region.is_whole() && pool.is_losing_pages());
        }
    }

    /// With no swap, the kernel can page out only what it may drop.
    #[test]
    fn the_kernel_can_take_all_but_the_block_that_is_being_written() {
        let region = Arc::<Pool>::default().reserve(0).unwrap();
        region.append(&vec![1; 4 * BLOCK_BYTES + PAGE]).unwrap();
        let state = region.state.read().unwrap();
        state.blocks.iter().for_each(|block| block.advise(Advice::LinuxPageOut).unwrap());
        let lost =
            |block: &Block| (0..BLOCK_BYTES).step_by(PAGE).filter(|&at| block.is_zero(at)).count();
        // A few pages may wait in another processor's batch.
        assert!(state.blocks[..4].iter().map(lost).sum::<usize>() > 2 * BLOCK_BYTES / PAGE);
        assert!(!state.blocks[4].is_zero(0));
    }
}
