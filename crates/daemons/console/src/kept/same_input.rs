//! A batch script that runs again gives its job the same standard input again, from the first byte.

use std::io::{self, Read};

use anyhow::{Context, ensure};

use super::KeptJob;
use super::resuming::refusal;

impl KeptJob {
    /// Reads past what the job has had of it. As much of that as the job has saved must be as it was.
    pub fn pass_repeated_input(&self) -> anyhow::Result<()> {
        let pass = || {
            let (file, saved) = self.input()?;
            if saved.is_whole {
                return Ok(());
            }
            let mut input = crate::tenure::own(io::stdin())?;
            let passed = io::copy(&mut input.by_ref().take(saved.start), &mut io::sink())?;
            ensure!(
                passed == saved.start && hash(input.take(file.metadata()?.len()))? == hash(file)?,
                "its standard input does not begin as it did in the last allocation; submit \
                 `slurm.sbatch resume` with only the input that is new"
            );
            Ok(())
        };
        pass().with_context(|| refusal(&self.directory.path))
    }
}

fn hash(bytes: impl Read) -> io::Result<blake3::Hash> {
    Ok(blake3::Hasher::new().update_reader(bytes)?.finalize())
}
