//! Waits for the disk of the undo journal, where going on without it could mislead `resume`.

use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Tries to change the file until that succeeds.
pub fn outwait<T>(path: &Path, mut change: impl FnMut() -> io::Result<T>) -> T {
    let mut has_told = false;
    loop {
        match change() {
            Ok(outcome) => return outcome,
            Err(error) if !std::mem::replace(&mut has_told, true) => {
                let path = path.display();
                let _ = writeln!(io::stderr(), "causeway: the job waits to write {path}: {error}");
            }
            Err(_) => std::thread::sleep(RETRY_DELAY),
        }
    }
}
