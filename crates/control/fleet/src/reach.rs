//! Where clouds can write, or once could. The operator's commands use nothing from there.
//!
//! `run` hides a command's own files from the clouds, but not what a script finds beside them.

mod marks;

use std::collections::HashMap;
use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use causeway_files::links_on_the_way;
use causeway_membership::{Job, Life};
use causeway_membership_driver::Client;
use causeway_mesh::Mesh;
use causeway_wire::Lane;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep_until, timeout_at};

pub use self::marks::{Marks, mark_inside};
use super::file::Program;

/// An operator sends `()` to a console, and gets the directories that it serves.
const SERVICE: &str = "served-directories";

const ANSWER_WAIT: Duration = Duration::from_secs(2);

/// By then a silent console has been replaced, or its job is ending.
const CONSOLE_WAIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct CloudWritable {
    /// Names the job that serves each directory. A directory is known by device and inode, under any name.
    served: HashMap<(u64, u64), String>,
    marks: Marks,
}

impl CloudWritable {
    pub async fn of_jobs(client: &Client) -> anyhow::Result<Self> {
        let jobs = client.overview().await?.jobs;
        let served = try_join_all(jobs.iter().map(|view| served_by(client, &view.job))).await?;
        let mut reach = Self { marks: Marks::of(&client.mesh().cluster()), ..Self::default() };
        for (view, directories) in jobs.iter().zip(served) {
            directories.iter().for_each(|directory| reach.add(directory, &view.job.spec().name));
        }
        Ok(reach)
    }

    /// What this host does not have, it cannot run.
    pub(crate) fn add(&mut self, directory: &Path, job: &str) {
        self.served.extend(identity(directory).map(|identity| (identity, job.into())));
    }

    pub fn admit(&self, program: &Program) -> anyhow::Result<()> {
        for file in program.files() {
            let refusal = || format!("will not run {}", program.path.display());
            if let Some(objection) = self.objection(file).with_context(refusal)? {
                bail!("{}: {} is in {objection}", refusal(), file.display());
            }
        }
        Ok(())
    }

    fn objection(&self, path: &Path) -> io::Result<Option<String>> {
        Ok(directories_to(path)?.iter().find_map(|directory| {
            let (place, marks) = (directory.display(), self.marks.find(directory));
            match identity(directory).and_then(|identity| self.served.get(&identity)) {
                Some(job) => Some(format!(
                    "{place}, where the clouds can write for job {job:?}; move it elsewhere"
                )),
                None => (!marks.is_empty()).then(|| {
                    format!(
                        "{place}, where the clouds could write for an earlier job; check what it uses there, and remove {}",
                        Vec::from_iter(marks.iter().map(|mark| mark.to_string_lossy())).join(" and ")
                    )
                }),
            }
        }))
    }

    /// This process's search paths that lead into reach, each without those entries.
    pub fn search_paths(&self) -> Vec<(OsString, OsString)> {
        // Clouds get none of the home directory's dot files.
        let is_hidden = |entry: &Path| {
            let first = |home| Some(entry.strip_prefix(home).ok()?.iter().next()?.as_bytes());
            std::env::home_dir().and_then(first).is_some_and(|name| name.starts_with(b"."))
        };
        let is_exposed = |entry: &PathBuf| {
            entry.is_absolute() && !is_hidden(entry) && !matches!(self.objection(entry), Ok(None))
        };
        let narrow = |(name, list): (OsString, OsString)| {
            let is_search =
                name.as_bytes().ends_with(b"PATH") || name.as_bytes().starts_with(b"LD_");
            let entries = is_search.then(|| std::env::split_paths(&list))?;
            let (exposed, kept): (Vec<_>, Vec<_>) = entries.partition(is_exposed);
            let (variable, first) = (name.display(), exposed.first()?.display());
            eprintln!(
                "causeway: leaving {first} out of the command's {variable}, since clouds can write there"
            );
            Some((name, std::env::join_paths(kept).unwrap_or_default()))
        };
        std::env::vars_os().filter_map(narrow).collect()
    }
}

/// The log has only some of a job's directories, and that must do for one that is ending with no console.
async fn served_by(client: &Client, job: &Job) -> anyhow::Result<Vec<PathBuf>> {
    let (spec, began) = (job.spec(), Instant::now());
    let working = spec.programs.iter().map(|program| PathBuf::from(&program.directory));
    let logged = working.chain(spec.settings.history.clone());
    let mut console = job.console();
    while began.elapsed() < CONSOLE_WAIT {
        let (mut reader, mut writer) =
            client.mesh().connect(console, SERVICE, Lane::Control).messages();
        let until = Instant::now() + ANSWER_WAIT;
        let asked = async { writer.send(&()).await.and(reader.expect().await) };
        if let Ok(Ok::<Vec<OsString>, _>(served)) = timeout_at(until, asked).await {
            return Ok(logged.chain(served.into_iter().map(PathBuf::from)).collect());
        }
        let jobs = client.overview().await?.jobs;
        match jobs.iter().find(|it| it.job.id() == job.id() && it.job.life() == Life::Running) {
            Some(view) => console = view.job.console(),
            None => return Ok(logged.collect()),
        }
        sleep_until(until).await;
    }
    bail!(
        "the console of job {:?} does not say where its clouds can write, so no start or stop command is run; \
         see `causeway status`",
        spec.name
    )
}

/// A console's side: it tells operators of its directories.
pub fn announce(mesh: &Mesh, directories: Vec<OsString>) {
    let mut listener = mesh.listen(SERVICE);
    tokio::spawn(async move {
        loop {
            let (stream, directories) = (listener.accept().await, directories.clone());
            if !stream.peer().commands_all_jobs() {
                stream.abort();
                continue;
            }
            tokio::spawn(async move {
                let (mut reader, mut writer) = stream.messages();
                let () = reader.expect().await?;
                writer.send(&directories).await
            });
        }
    });
}

/// Whether whoever writes in `directory` can change what `path` is, or what lies beside it.
pub fn leads_through(path: &Path, directory: &Path) -> io::Result<bool> {
    Ok(directories_to(path)?.iter().any(|step| identity(step) == identity(directory)))
}

/// What a file is under any name: its device and inode.
pub fn identity(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|status| (status.dev(), status.ino()))
}

/// The directories that hold a path, or a link on the way to it, as far as the path exists.
fn directories_to(path: &Path) -> io::Result<Vec<PathBuf>> {
    let path = std::path::absolute(path)?;
    let existing = path.ancestors().find(|step| step.exists()).ok_or(io::ErrorKind::NotFound)?;
    let links =
        links_on_the_way(existing)?.into_iter().filter_map(|(link, _)| Some(link.parent()?.into()));
    let ends: Vec<PathBuf> = links.chain([existing.canonicalize()?]).collect();
    Ok(ends.iter().flat_map(|end| end.ancestors()).map(Into::into).collect())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_command_is_refused_if_any_link_on_its_way_is_served_or_was() {
        let top = tempfile::tempdir().unwrap();
        let at = |name: &str| top.path().join(name);
        std::fs::create_dir(at("job")).unwrap();
        std::fs::write(at("stop"), "").unwrap();
        symlink("../stop", at("job/middle")).unwrap();
        symlink("job/middle", at("first")).unwrap();
        let admits = |reach: &CloudWritable, name, argument: &str| {
            let arguments = vec![format!("--log={}", at(argument).display())];
            reach.admit(&Program { path: at(name), arguments }).is_ok()
        };
        let (mut running, ended) = (CloudWritable::default(), CloudWritable::default());
        running.add(&at("job"), "j");
        assert!(admits(&ended, "first", "job/absent"));

        mark_inside(&at("job")).unwrap();

        for reach in [running, ended] {
            assert!(admits(&reach, "stop", "absent"));
            assert!(!admits(&reach, "first", "absent"));
            assert!(!admits(&reach, "stop", "job/absent"));
        }
    }
}
