//! Lets a snapshot's image leave out the pages that a staged move has already sent to the node that fetches it.
//!
//! The supplier packs the image anew without them. The other node packs it anew with them, so what it keeps needs no pool.

use std::collections::HashMap;
use std::hash::Hash;
use std::io::{self, Cursor, Read, Write};
use std::sync::{Arc, Mutex, Weak};

use crate::chunk::{Effort, PLAIN_BYTES_MAX, Packer, Unpacker, last_chunk};
use crate::transfer::read_stored_chunk;

/// Finds values that others own, for as long as they do.
pub struct WeakMap<K, V>(Mutex<HashMap<K, Weak<V>>>);

impl<K, V> Default for WeakMap<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash, V> WeakMap<K, V> {
    pub fn insert(&self, key: K, value: &Arc<V>) {
        let mut all = self.0.lock().unwrap();
        all.retain(|_, value| value.strong_count() > 0);
        all.insert(key, Arc::downgrade(value));
    }

    pub fn get(&self, key: &K) -> Option<Arc<V>> {
        self.0.lock().unwrap().get(key)?.upgrade()
    }

    pub fn remove(&self, key: &K) -> Option<Arc<V>> {
        self.0.lock().unwrap().remove(key)?.upgrade()
    }
}

/// Reads the plain bytes of a transfer that was kept.
pub struct Unpacking<R> {
    input: Option<R>,
    unpacker: Unpacker,
    chunks: u64,
    plain: Cursor<Vec<u8>>,
}

impl<R: Read> Unpacking<R> {
    pub fn new(input: R) -> io::Result<Self> {
        let unpacker = Unpacker::new(Arc::default())?;
        Ok(Self { input: Some(input), unpacker, chunks: 0, plain: Cursor::default() })
    }
}

impl<R: Read> Read for Unpacking<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let is_spent = self.plain.position() == self.plain.get_ref().len() as u64;
        if let Some(input) = self.input.as_mut().filter(|_| is_spent) {
            let (head, body) = read_stored_chunk(input)?;
            self.plain = Cursor::new(self.unpacker.unpack(self.chunks, head, body)?);
            self.chunks += 1;
            self.input.take_if(|_| head.is_last());
        }
        self.plain.read(buffer)
    }
}

/// Writes plain bytes as a transfer that can be kept.
pub struct Packing<W> {
    output: W,
    packer: Packer,
    chunks: u64,
}

impl<W: Write> Packing<W> {
    pub fn new(output: W) -> io::Result<Self> {
        Ok(Self { output, packer: Packer::new(Arc::default())?, chunks: 0 })
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.output.write_all(&last_chunk(self.chunks)).map(|()| self.output)
    }
}

impl<W: Write> Write for Packing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        for plain in bytes.chunks(PLAIN_BYTES_MAX) {
            self.output.write_all(&self.packer.pack(self.chunks, plain, Effort::Fast))?;
            self.chunks += 1;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_packed_reads_back() {
        for length in [0, 5000, PLAIN_BYTES_MAX, 3 * PLAIN_BYTES_MAX + 1] {
            let plain = Vec::from_iter((0..length).map(|at| (at / 999) as u8));
            let (mut packing, mut read) = (Packing::new(Vec::new()).unwrap(), Vec::new());
            packing.write_all(&plain).unwrap();
            let packed = packing.finish().unwrap();
            Unpacking::new(&packed[..]).unwrap().read_to_end(&mut read).unwrap();
            assert!(read == plain);
            let torn = &packed[..packed.len() - 1];
            assert!(Unpacking::new(torn).unwrap().read_to_end(&mut read).is_err());
        }
    }
}
