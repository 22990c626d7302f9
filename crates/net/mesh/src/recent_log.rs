//! The latest lines of a daemon's log, which `causeway logs` fetches over the mesh.

use std::collections::VecDeque;
use std::io;

use causeway_wire::{HostId, Lane};
use parking_lot::Mutex;

use crate::{Mesh, Stream};

/// A stream carries one message, with the lines from oldest to newest.
const SERVICE: &str = "mesh.log";
const LINES_MAX: usize = 1000;
const LINE_BYTES_MAX: usize = 1024;

static LINES: Mutex<VecDeque<String>> = Mutex::new(VecDeque::new());

/// Keeps each write as one line of this process's recent log.
pub struct Recorder;

impl io::Write for Recorder {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let line = String::from_utf8_lossy(&bytes[..bytes.len().min(LINE_BYTES_MAX)]);
        let mut lines = LINES.lock();
        if lines.len() == LINES_MAX {
            lines.pop_front();
        }
        lines.push_back(line.trim_end().to_owned());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Gives the recent log to those who may see every job, since it names them all.
pub async fn serve(mesh: Mesh) {
    async fn answer(stream: Stream) -> io::Result<()> {
        let lines = LINES.lock().clone();
        stream.messages::<(), _>().1.send(&lines).await
    }
    let mut listener = mesh.listen_to_readers_too(SERVICE);
    loop {
        match listener.accept().await {
            stream if stream.peer().sees_all_jobs() => drop(tokio::spawn(answer(stream))),
            stream => stream.abort(),
        }
    }
}

/// It waits for as long as the host is silent.
pub async fn fetch(mesh: &Mesh, host: HostId) -> io::Result<Vec<String>> {
    let (mut reader, _writer) = mesh.connect(host, SERVICE, Lane::Control).messages::<_, ()>();
    reader.expect().await
}
