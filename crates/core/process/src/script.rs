//! Names the fault of a script that was saved with Windows' line ends. The system says only "No such file".

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

/// As much as the kernel reads of a script's first line.
const FIRST_LINE_BYTES_MAX: u64 = 256;

/// Fails if `program` is a script whose interpreter's name ends in a carriage return.
pub fn check_line_ends(program: &Path) -> io::Result<()> {
    let mut start = Vec::new();
    // What cannot be read may still run, or fails in its own words.
    if program.is_file() {
        File::open(program)
            .and_then(|it| it.take(FIRST_LINE_BYTES_MAX).read_to_end(&mut start))
            .ok();
    }
    if !misnames_interpreter(&start) {
        return Ok(());
    }
    Err(io::Error::other(
        "its lines end in CRLF, as on Windows, so its #! line names no interpreter; convert it with dos2unix",
    ))
}

/// After an option, as in `#!/usr/bin/perl -w`, a carriage return may do no harm.
fn misnames_interpreter(script: &[u8]) -> bool {
    let line = script.split(|&byte| byte == b'\n').next().unwrap_or_default();
    let words = line.strip_prefix(b"#!").unwrap_or_default().split(|byte| b" \t".contains(byte));
    match Vec::from_iter(words.filter(|word| !word.is_empty()))[..] {
        [name] => name.ends_with(b"\r"),
        [env, name] => env.ends_with(b"/env") && !name.starts_with(b"-") && name.ends_with(b"\r"),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_carriage_return_in_the_interpreters_name_is_a_fault() {
        for script in ["#!/bin/sh\r\ntrue\r\n", "#! /usr/bin/env python3\r\n"] {
            assert!(misnames_interpreter(script.as_bytes()), "{script:?}");
        }
        for script in ["#!/bin/sh\ntrue\r\n", "#!/usr/bin/perl -w\r\n", "\x7fELF\r\n", ""] {
            assert!(!misnames_interpreter(script.as_bytes()), "{script:?}");
        }
    }
}
