//! Passes each shared object from the new copy that has made it to the others, by its key.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Mutex;

use causeway_checkpoint::carrier::{OFFER, send_descriptor};
use rustix::net::SendFlags;

use crate::source::ImageSocket;

/// Dropping it ends the wait of each copy that has asked.
#[derive(Default)]
pub struct Exchange(Mutex<HashMap<u64, Handover>>);

#[derive(Default)]
struct Handover {
    /// With the number of copies that have yet to take it. It is not kept after those, since it may be large.
    object: Option<(OwnedFd, u64)>,
    askers: Vec<OwnedFd>,
}

impl Exchange {
    /// Reads the rest of a request that began with `kind`.
    pub async fn serve(&self, kind: u8, socket: &ImageSocket) -> io::Result<()> {
        let words = socket.read_up_to(2 * size_of::<u64>() as u64).await?;
        let (&[key, takers], Some(file)) = (words.as_chunks().0, socket.read_descriptor().await?)
        else {
            return Err(io::ErrorKind::UnexpectedEof.into());
        };
        let (key, mut handovers) = (u64::from_le_bytes(key), self.0.lock().unwrap());
        let Handover { object, askers } = handovers.entry(key).or_default();
        match kind {
            OFFER => *object = Some((file, u64::from_le_bytes(takers))),
            _ => askers.push(file),
        }
        let Some((object, takers)) = object else { return Ok(()) };
        for asker in askers.drain(..) {
            // One that gets nothing says so itself.
            let _ = send_descriptor(asker.as_fd(), object.as_fd(), SendFlags::DONTWAIT);
            *takers = takers.saturating_sub(1);
        }
        if *takers == 0 {
            handovers.remove(&key);
        }
        Ok(())
    }
}
