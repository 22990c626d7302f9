//! The standard streams as blocking ones, whatever state they were inherited in.

use std::io::{self, IsTerminal, Read, Write};
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

/// Waits where a descriptor that another program has made non-blocking would fail.
pub struct Patient {
    stream: OwnedFd,
    /// A terminal that has hung up no longer says that it is one.
    is_terminal: bool,
}

impl Patient {
    pub fn new(stream: OwnedFd) -> Self {
        Self { is_terminal: stream.is_terminal(), stream }
    }

    /// Returns once a read is unlikely to wait.
    pub fn await_input(&self) {
        while poll(&mut [PollFd::new(&self.stream, PollFlags::IN)], None) == Err(Errno::INTR) {}
    }

    fn when_ready(
        &self,
        event: PollFlags,
        mut call: impl FnMut() -> Result<usize, Errno>,
    ) -> io::Result<usize> {
        loop {
            match call() {
                Err(Errno::AGAIN | Errno::INTR) => {
                    _ = poll(&mut [PollFd::new(&self.stream, event)], None)
                }
                // A job in the background of a terminal may read again once it is in front.
                Err(Errno::IO) if event == PollFlags::IN && self.is_terminal => {
                    std::thread::sleep(Duration::from_millis(200))
                }
                result => return Ok(result?),
            }
        }
    }
}

impl Read for Patient {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.when_ready(PollFlags::IN, || rustix::io::read(&self.stream, &mut *buffer))
    }
}

impl Write for Patient {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.when_ready(PollFlags::OUT, || rustix::io::write(&self.stream, bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rustix::pipe::{PipeFlags, pipe_with};

    use super::*;

    #[test]
    fn more_than_a_non_blocking_pipe_holds_gets_through() {
        let (reader, writer) = pipe_with(PipeFlags::NONBLOCK).unwrap();
        std::thread::spawn(|| Patient::new(writer).write_all(&[7; 1 << 20]));
        assert_eq!(io::copy(&mut Patient::new(reader), &mut io::sink()).unwrap(), 1 << 20);
    }
}
