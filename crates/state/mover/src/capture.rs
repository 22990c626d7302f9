//! Takes a stopped rank's image as fast as memory allows, and packs it once the rank may run again.

use std::io::{self, Read, Write};
use std::sync::Arc;

use memmap2::{Advice, MmapMut, UncheckedAdvice};

use crate::chunk::{Effort, PLAIN_BYTES_MAX, Packer, last_chunk};
use crate::parallel::{HELPERS_MAX, map_in_order};
use crate::transfer::read_chunk;

/// A buffer has this much to spare, untouched, for the image's tables and for a rank that grows.
const SPARE_BYTES: u64 = 64 << 20;

/// Memory for a rank's image as it comes. The first touch of a page can take thirty times as long as the
/// copy to it, so a buffer is kept from one snapshot to the next. Meanwhile the kernel may take its pages.
pub struct Buffer(MmapMut);

impl Buffer {
    /// Gets memory for about `bytes`, within `bytes_max`, and touches it while the rank still runs.
    pub fn new(kept: Option<Buffer>, bytes: u64, bytes_max: u64) -> io::Result<Self> {
        let wanted = (bytes + SPARE_BYTES).min(bytes_max).max(PLAIN_BYTES_MAX as u64) as usize;
        let fits = |kept: &Buffer| (bytes.min(wanted as u64)..=bytes_max).contains(&kept.bytes());
        let memory = match kept.filter(fits) {
            Some(Buffer(memory)) => memory,
            None => MmapMut::map_anon(wanted)?,
        };
        // A kernel may lack either, and then faults small pages in during the copy.
        let _ = memory.advise(Advice::HugePage);
        let _ = memory.advise_range(Advice::PopulateWrite, 0, memory.len().min(bytes as usize));
        Ok(Self(memory))
    }

    fn bytes(&self) -> u64 {
        self.0.len() as u64
    }

    #[allow(unsafe_code)]
    fn lend_to_kernel(&mut self) {
        // SAFETY: nothing borrows the pages, and each is written again before it is read.
        let _ = unsafe { self.0.unchecked_advise(UncheckedAdvice::Free) };
    }
}

/// An image whose start is packed into `output`, and whose end is in the buffer as it came.
pub struct Capture<W> {
    buffer: Option<Buffer>,
    buffered_bytes: usize,
    /// So much of the image's start will not fit in the buffer.
    excess_bytes: u64,
    packed: Packed<W>,
}

struct Packed<W> {
    output: W,
    effort: Effort,
    chunks: u64,
}

impl<W: Write + Send> Capture<W> {
    /// For an image of about `bytes`. Without a buffer all of it is packed while the rank stands still, which
    /// makes the pause twice as long and saves a copy.
    pub fn new(bytes: u64, buffer: Option<Buffer>, effort: Effort, output: W) -> Self {
        let excess_bytes = buffer.as_ref().map_or(u64::MAX, |it| bytes.saturating_sub(it.bytes()));
        Self {
            buffer,
            buffered_bytes: 0,
            excess_bytes,
            packed: Packed { output, effort, chunks: 0 },
        }
    }

    pub fn read(&mut self, mut input: impl Read + Send) -> io::Result<()> {
        self.packed.add((&mut input).take(self.excess_bytes))?;
        let Some(Buffer(memory)) = &mut self.buffer else { return Ok(()) };
        loop {
            self.buffered_bytes = fill(&mut input, memory)?;
            if self.buffered_bytes < memory.len() {
                return Ok(());
            }
            self.packed.add(&memory[..])?;
        }
    }

    /// Packs the rest. The output then reads as one transfer.
    pub fn finish(mut self) -> io::Result<(W, Option<Buffer>)> {
        if let Some(buffer) = &mut self.buffer {
            let mut chunks = buffer.0[..self.buffered_bytes].chunks(PLAIN_BYTES_MAX);
            // The rank runs again, and helpers would take its cores.
            self.packed.add_chunks(0, || Ok(chunks.next()))?;
            buffer.lend_to_kernel();
        }
        self.packed.output.write_all(&last_chunk(self.packed.chunks))?;
        Ok((self.packed.output, self.buffer))
    }
}

impl<W: Write + Send> Packed<W> {
    fn add(&mut self, mut input: impl Read + Send) -> io::Result<()> {
        self.add_chunks(HELPERS_MAX, || read_chunk(&mut input))
    }

    fn add_chunks<T: AsRef<[u8]>>(
        &mut self,
        helpers_max: usize,
        source: impl FnMut() -> io::Result<Option<T>> + Send,
    ) -> io::Result<()> {
        let (first, effort) = (self.chunks, self.effort);
        let new_worker = || {
            let mut packer = Packer::new(Arc::default())?;
            Ok(move |number, plain: T| Ok(packer.pack(first + number, plain.as_ref(), effort)))
        };
        self.chunks +=
            map_in_order(helpers_max, source, new_worker, |chunk| self.output.write_all(&chunk))?;
        Ok(())
    }
}

/// Reads until `memory` is full or the input ends.
fn fill(input: &mut impl Read, memory: &mut [u8]) -> io::Result<usize> {
    let mut used = 0;
    while used < memory.len() {
        match input.read(&mut memory[used..]) {
            Ok(0) => break,
            Ok(count) => used += count,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(used)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transfer;

    #[test]
    fn an_image_reads_back_whatever_memory_its_capture_had() {
        let mut kept = None;
        for length in [0, 5000, 4 << 20, (9 << 20) + 4097] {
            let image: Vec<u8> = (0..length).map(|at| (at / 999) as u8).collect();
            for (expected, bytes_max) in
                [(length, u64::MAX), (length, 1 << 20), (0, 1 << 20), (0, 0)]
            {
                let buffer =
                    (bytes_max > 0).then(|| Buffer::new(kept.take(), expected, bytes_max).unwrap());
                assert!(buffer.iter().all(|buffer| buffer.bytes() <= bytes_max));
                let mut capture = Capture::new(expected, buffer, Effort::Fast, Vec::new());
                capture.read(&image[..]).unwrap();
                let (packed, buffer) = capture.finish().unwrap();
                kept = buffer.or(kept);
                let mut plain = Vec::new();
                transfer::unpack_stored(&packed[..], &mut plain).unwrap();
                assert!(plain == image);
            }
        }
    }
}
