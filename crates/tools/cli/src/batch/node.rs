//! The task of a step: keeps an agent on one node of an allocation.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use causeway_process::own::OwnDirectory;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::signals::{self, Caught};

/// The lines that end it. They say whether the job may still need the agent's state.
pub const KEEP: &str = "keep";
pub const CLEAR: &str = "clear";

const PREFIX: &str = "causeway-";
/// The file in a state directory that says which node of which cluster it is for.
const OWNER: &str = "slurm-node";
/// It holds Unix sockets, whose paths are short.
const PATH_BYTES_MAX: usize = 80;

#[derive(clap::Args)]
pub struct Options {
    domain: String,
    /// What the agent's name adds to its node's
    suffix: String,
    /// Goes into the name of a new state directory
    label: String,
    /// The node that `batch` is on, and its process there
    first_node: Option<String>,
    batch: Option<u32>,
    #[arg(long, env = "SLURMD_NODENAME")]
    node: String,
}

pub async fn keep_agent(options: Options) -> anyhow::Result<()> {
    let mut caught = Caught::new(&[])?;
    let state = options.find_state()?;
    // Slurm may signal only this step, and ranks outside the allocation must hear of it through `run`.
    let batch = options.batch.filter(|_| options.first_node.as_ref() == Some(&options.node));
    let forward = async {
        loop {
            let number = caught.next().await;
            batch.into_iter().for_each(|pid| signals::send(pid, number));
        }
    };
    let (mut lines, mut agent) =
        (BufReader::new(tokio::io::stdin()).lines(), options.start(&state)?);
    let restart = async {
        // One that was refused its options stays down.
        while !matches!(agent.wait().await?.code(), Some(1 | 2)) {
            tokio::time::sleep(super::RETRY_DELAY).await;
            agent = options.start(&state)?;
        }
        std::io::Result::Ok(())
    };
    let order = tokio::select! {
        Ok(Some(order)) = lines.next_line() => order,
        Err(error) = restart => return Err(error).context("cannot start the agent again"),
        never = forward => never,
    };
    agent.kill().await.ok();
    if order == CLEAR && !has_shelved_images(&state) {
        fs::remove_dir_all(&state).with_context(|| format!("cannot remove {}", state.display()))?;
    }
    Ok(())
}

/// They may be an earlier job's.
fn has_shelved_images(state: &Path) -> bool {
    match state.join("shelf").read_dir() {
        Ok(mut all) => {
            all.any(|it| it.and_then(|it| it.file_type()).map_or(true, |it| it.is_dir()))
        }
        Err(error) => error.kind() != std::io::ErrorKind::NotFound,
    }
}

impl Options {
    fn name(&self) -> String {
        format!("{}{}", self.node, self.suffix)
    }

    /// The agent outlasts Slurm's SIGTERM, since the job's images are fetched from it after that.
    fn start(&self, state: &Path) -> std::io::Result<tokio::process::Child> {
        let mut agent = crate::run::own_program();
        agent
            .args(["agent", "--domain", &self.domain, "--name", &self.name(), "--state"])
            .arg(state);
        signals::ignore_requests_to_end(agent.stdin(std::process::Stdio::null()));
        tokio::process::Command::from(agent).spawn()
    }

    /// The directory that this node's last agent has left, with any images in it, or else a new one.
    fn find_state(&self) -> anyhow::Result<PathBuf> {
        let cluster =
            std::env::var_os("CAUSEWAY_CLUSTER").context("CAUSEWAY_CLUSTER is not set")?;
        let node = format!("{}/{} of ", self.domain, self.name());
        let owner = [node.as_bytes(), fs::canonicalize(cluster)?.as_os_str().as_bytes()].concat();
        let parents = [std::env::temp_dir(), "/tmp".into()].into_iter();
        let parents =
            parents.flat_map(|it| fs::create_dir_all(&it).and_then(|()| it.canonicalize()));
        let parents = Vec::from_iter(parents);

        let is_left = |it: &OwnDirectory| {
            it.read_trusted(OWNER).is_ok_and(|found| found == owner)
                && fs::File::open(it.join("lock")).is_ok_and(|lock| lock.try_lock_shared().is_ok())
        };
        let mut earlier = parents.iter().flat_map(|parent| OwnDirectory::all_in(parent, PREFIX));
        if let Some((path, _)) = earlier.find(|(_, it)| is_left(it)) {
            return Ok(path);
        }
        let prefix = format!("{PREFIX}{}.", self.label);
        let mut made = parents.iter().flat_map(|it| super::record::private_directory(it, &prefix));
        let state = made.find(|it| it.path().as_os_str().len() <= PATH_BYTES_MAX);
        let state =
            state.with_context(|| format!("{} cannot write in $TMPDIR or /tmp", self.name()))?;
        super::record::publish(state.path(), OWNER, &owner[..])?;
        Ok(state.keep())
    }
}
