//! A guard for streams that carry images.

use causeway_mesh::Stream;

/// Drops what an abandoned transfer has queued, which would otherwise still cross the link.
pub struct Unfinished(Option<Stream>);

impl Unfinished {
    pub fn new(stream: &Stream) -> Self {
        Self(Some(stream.clone()))
    }

    pub fn finish(mut self) {
        self.0 = None;
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        self.0.iter().for_each(Stream::abort);
    }
}
