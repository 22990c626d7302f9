//! Info objects: ordered lists of hints.

use std::os::unix::ffi::OsStrExt;
use std::sync::{LazyLock, Mutex};

use crate::handle::{Table, locked};
use crate::{Class, Result};

pub const NULL: i32 = 0x1c00_0000;
pub const ENVIRONMENT: i32 = 0x5c00_0001;
pub const KEY_BYTES_MAX: usize = 255;
pub const VALUE_BYTES_MAX: usize = 1024;

/// Keys and values are bytes, since they may hold file names.
#[derive(Clone, Debug, Default)]
pub struct Info(Vec<(Vec<u8>, Vec<u8>)>);

static INFOS: Table<Info> = Table::new(NULL, Class::Info);
static ENVIRONMENT_INFO: LazyLock<Mutex<Info>> = LazyLock::new(|| {
    let arguments: Vec<_> = std::env::args_os().map(|word| word.as_bytes().to_vec()).collect();
    Mutex::new(Info::environment(&arguments))
});

impl Info {
    /// Describes how the program was started.
    pub fn environment(command_line: &[Vec<u8>]) -> Self {
        let mut info = Self::default();
        // What is too long for a value is left out.
        if let Some((command, arguments)) = command_line.split_first() {
            let _ = info.set("command", command);
            let _ = info.set("argv", arguments.join(&b' '));
        }
        if let Ok(directory) = std::env::current_dir() {
            let _ = info.set("wdir", directory.as_os_str().as_bytes());
        }
        info
    }

    pub fn get(&self, key: impl AsRef<[u8]>) -> Option<&[u8]> {
        self.entries().find(|entry| entry.0 == key.as_ref()).map(|entry| entry.1)
    }

    pub fn text(&self, key: &str) -> Option<&str> {
        str::from_utf8(self.get(key)?).ok()
    }

    pub fn entries(&self) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> {
        self.0.iter().map(|(key, value)| (key.as_slice(), value.as_slice()))
    }

    pub fn set(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<()> {
        let (key, value) = (check_key(key.as_ref())?, value.as_ref().to_vec());
        ensure!(value.len() <= VALUE_BYTES_MAX, InfoValue, "it passes {VALUE_BYTES_MAX} bytes");
        match self.0.iter_mut().find(|entry| entry.0 == key) {
            Some(entry) => entry.1 = value,
            None => self.0.push((key.to_vec(), value)),
        }
        Ok(())
    }

    pub fn delete(&mut self, key: &[u8]) -> Result<()> {
        let at = self.0.iter().position(|entry| entry.0 == key);
        self.0.remove(at.ok_or_else(|| error!(InfoNokey, "{}", key.escape_ascii()))?);
        Ok(())
    }
}

pub fn check_key(key: &[u8]) -> Result<&[u8]> {
    ensure!(
        (1..=KEY_BYTES_MAX).contains(&key.len()),
        InfoKey,
        "a key has 1 to {KEY_BYTES_MAX} bytes"
    );
    Ok(key)
}

pub fn register(info: Info) -> i32 {
    INFOS.insert(info)
}

pub fn with<R>(handle: i32, visit: impl FnOnce(&mut Info) -> R) -> Result<R> {
    match handle {
        ENVIRONMENT => Ok(visit(&mut locked(&ENVIRONMENT_INFO))),
        _ => INFOS.with(handle, visit),
    }
}

/// A copy of the hints that a call was given. The null handle gives none.
pub fn hints(handle: i32) -> Result<Info> {
    if handle == NULL { Ok(Info::default()) } else { with(handle, |info| info.clone()) }
}

pub fn free(handle: i32) -> Result<()> {
    INFOS.release(handle).map(drop)
}
