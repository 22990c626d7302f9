//! A job's standard input that is given again from its first byte: by a batch script that runs again, or after a lost `run`.

use std::io::{self, Read, Seek};

use anyhow::{Context, ensure};

use super::KeptJob;
use super::resuming::refusal;

impl KeptJob {
    /// If it `is_repeated`, reads past what the job has had of it. As much of that as the job knows must be as it was.
    pub fn take_input(&mut self, is_repeated: bool) -> anyhow::Result<()> {
        let mut pass = || {
            let (file, saved) = self.input()?;
            ensure!(
                is_repeated || saved.lost.is_none(),
                "the standard input that it was reading went with its `run`; give all of it again, \
                 from its first byte, to `resume --same-input`"
            );
            if saved.is_whole || !is_repeated {
                return Ok(());
            }
            let mut input = crate::primary::own(io::stdin())?;
            if let Some(trace) = saved.lost {
                let mut copy = tempfile::tempfile_in(self.invocation().journal()?)?;
                let is_same = trace.matches(input, saved.start, &copy)?;
                ensure!(is_same, "its standard input does not begin as the job's did");
                return Ok(copy.rewind().map(|()| self.repeated_input = Some(copy))?);
            }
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
