//! Takes all that the console says on its standard error into its transcript.
//!
//! Whoever attaches to a detached job must see it. In a file, a line that the transcript had not counted would pass for
//! another writer's, and keep every rollback from cutting that file back.

use std::io::{self, BufRead, BufReader};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::thread::JoinHandle;

use rustix::fs::{FileType, fstat};

use crate::transcriber::Transcriber;

/// Dropping it gives the stream back, once all that was said is in the transcript.
pub struct StderrCapture {
    original: OwnedFd,
    thread: Option<JoinHandle<()>>,
}

impl StderrCapture {
    pub fn start(transcriber: &Arc<Transcriber>) -> io::Result<Self> {
        let ((reader, writer), transcriber) = (io::pipe()?, transcriber.clone());
        let original = io::stderr().as_fd().try_clone_to_owned()?;
        rustix::stdio::dup2_stderr(writer)?;
        let copy = move || {
            for line in BufReader::new(reader).split(b'\n').map_while(Result::ok) {
                transcriber
                    .say(String::from_utf8_lossy(&line).trim_start_matches("causeway: ").into());
            }
        };
        Ok(Self { original, thread: Some(causeway_process::thread::spawn(copy)) })
    }

    /// Elsewhere the console can speak even while nobody reads the job's output.
    pub fn start_if_in_file(transcriber: &Arc<Transcriber>) -> io::Result<Option<Self>> {
        let is_file =
            fstat(io::stderr()).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file());
        is_file.then(|| Self::start(transcriber)).transpose()
    }
}

impl Drop for StderrCapture {
    fn drop(&mut self) {
        if rustix::stdio::dup2_stderr(&self.original).is_ok() {
            self.thread.take().map(JoinHandle::join);
        }
    }
}
