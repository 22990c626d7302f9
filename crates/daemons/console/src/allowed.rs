//! The options of `run` and `set` by which the user says what Causeway cannot know.

use std::path::PathBuf;

use causeway_wire::Allowances;

use super::contacts::parse_destination;

#[derive(clap::Args)]
pub struct Allowed {
    /// Others change this file or directory while the job runs, and its result may depend on when it sees that. For a file that the job writes, it says that no other process does [also: $CAUSEWAY_FEED]
    #[arg(long, value_name = "PATH")]
    feed: Vec<PathBuf>,
    /// A replay may send again what the job has sent to this HOST[:PORT], socket or named pipe, or anywhere
    #[arg(long, value_name = "ADDRESS|all")]
    may_repeat: Vec<String>,
    /// Kill the commands that a rank leaves running, such as monitors, and still count the rank as successful
    #[arg(long)]
    kill_leftovers: bool,
}

impl Allowed {
    pub fn resolve(&self) -> anyhow::Result<Allowances> {
        let mut allowances =
            Allowances { kill_leftovers: self.kill_leftovers, ..Allowances::default() };
        // `mpiexec` has no `--feed`.
        let list = std::env::var_os("CAUSEWAY_FEED").unwrap_or_default();
        let listed = std::env::split_paths(&list).filter(|path| !path.as_os_str().is_empty());
        for path in self.feed.iter().cloned().chain(listed) {
            allowances.feeds.insert(std::path::absolute(path)?.into());
        }
        for text in &self.may_repeat {
            allowances.may_repeat.extend(parse_destination(text)?);
        }
        Ok(allowances)
    }
}
