//! Takes a stopped rank's image as fast as memory allows, and packs it once the rank may run again.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::sync::Arc;

use memmap2::{Advice, MmapMut};

use crate::chunk::{Effort, HEAD_BYTES, PLAIN_BYTES_MAX, Packer};

/// Small enough that memory is given back while packing, and a whole number of chunks and huge pages.
const SEGMENT_BYTES: usize = 64 * PLAIN_BYTES_MAX;

/// An image that is partly in memory as it came, and partly packed into `output`.
pub struct Capture<W> {
    empty: Vec<MmapMut>,
    /// Each with the number of its bytes that are used.
    segments: VecDeque<(MmapMut, usize)>,
    segments_max: u64,
    packer: Packer,
    output: W,
}

impl<W: Write> Capture<W> {
    /// Gets memory for about `bytes`, within `memory_bytes_max`. The first touch of a page can take ten
    /// times as long as the copy to it, and so is made while the rank still runs.
    pub fn new(bytes: u64, memory_bytes_max: u64, output: W) -> io::Result<Self> {
        let segments_max = (memory_bytes_max / SEGMENT_BYTES as u64).max(1);
        let count = segments_max.min(bytes / SEGMENT_BYTES as u64);
        let empty = (0..count).map(|_| new_segment()).collect::<io::Result<Vec<_>>>()?;
        // A kernel that lacks this faults the pages in during the copy.
        empty.iter().for_each(|segment| drop(segment.advise(Advice::PopulateWrite)));
        let packer = Packer::new(Arc::default())?;
        Ok(Self { empty, segments: VecDeque::new(), segments_max, packer, output })
    }

    /// Reads all of `input`. What does not fit in memory is packed meanwhile, which is far slower.
    pub fn read(&mut self, mut input: impl Read) -> io::Result<()> {
        loop {
            let is_full = self.segments.len() as u64 >= self.segments_max;
            let segment = if is_full { self.pack_oldest()? } else { self.empty.pop() };
            let mut segment = segment.map_or_else(new_segment, Ok)?;
            let used = fill(&mut input, &mut segment)?;
            self.segments.push_back((segment, used));
            if used < SEGMENT_BYTES {
                return Ok(());
            }
        }
    }

    /// Packs the rest. The output then reads as one transfer.
    pub fn finish(mut self) -> io::Result<W> {
        self.empty.clear();
        while self.pack_oldest()?.is_some() {}
        self.output.write_all(&self.packer.pack(vec![0; HEAD_BYTES], Effort::None))?;
        Ok(self.output)
    }

    fn pack_oldest(&mut self) -> io::Result<Option<MmapMut>> {
        let Some((segment, used)) = self.segments.pop_front() else { return Ok(None) };
        for plain in segment[..used].chunks(PLAIN_BYTES_MAX) {
            let chunk = [&[0; HEAD_BYTES], plain].concat();
            self.output.write_all(&self.packer.pack(chunk, Effort::Compress))?;
        }
        Ok(Some(segment))
    }
}

fn new_segment() -> io::Result<MmapMut> {
    let segment = MmapMut::map_anon(SEGMENT_BYTES)?;
    // With small pages, the faults would take longer than the copy. A kernel may have no others.
    let _ = segment.advise(Advice::HugePage);
    Ok(segment)
}

/// Reads until `segment` is full or the input ends.
fn fill(input: &mut impl Read, segment: &mut [u8]) -> io::Result<usize> {
    let mut used = 0;
    while used < segment.len() {
        match input.read(&mut segment[used..]) {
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

    #[tokio::test]
    async fn an_image_reads_back_whatever_memory_its_capture_had() {
        for length in [0, 5000, SEGMENT_BYTES, 2 * SEGMENT_BYTES + 4097] {
            let image: Vec<u8> = (0..length).map(|at| (at / 999) as u8).collect();
            for (memory_bytes_max, segments_max) in [(0, 1), (u64::MAX, 3)] {
                let mut capture =
                    Capture::new(length as u64 / 2, memory_bytes_max, Vec::new()).unwrap();
                capture.read(&image[..]).unwrap();
                assert!(capture.segments.len() <= segments_max);
                let packed = capture.finish().unwrap();
                let mut packed = &packed[..];
                let plain = transfer::receive(&mut packed, Arc::default(), Vec::new(), u64::MAX);
                assert!(plain.await.unwrap() == image);
            }
        }
    }
}
