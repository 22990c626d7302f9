//! Gives `slurm.sbatch` the keepers' lists of the files that their ranks have changed.

use std::fs::{self, File};
use std::io::Write;

use causeway_wire::environment::CHANGES_VARIABLE;

pub fn pass_on(names: &[u8]) {
    let Some(list) = std::env::var_os(CHANGES_VARIABLE) else { return };
    if File::options().append(true).open(&list).and_then(|mut it| it.write_all(names)).is_err() {
        // A list with a gap must not pass for complete.
        let _ = fs::remove_file(list);
    }
}
