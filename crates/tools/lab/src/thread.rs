//! The supervisor's threads that stand for links and disks.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{io, thread};

pub fn start_hardware(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name(name.to_owned()).spawn(|| {
        // Real hardware does not slow down when the processors are busy. Only root may ask.
        let _ = rustix::process::setpriority_process(None, -10);
        work();
    })?;
    Ok(())
}

pub fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
