//! Gets the view ready for ranks that are about to start or arrive, and tells the agent what they will find.

use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_store::Shown;
use futures::future::{join, join_all};
use tokio::net::{UnixListener, UnixStream};

use super::{View, is_setting};
use crate::sight::Sight;

/// How long code that was fetched for a rank stays as the rank was promised. Its image may take minutes.
const HOLD_TIME: Duration = Duration::from_secs(600);

impl View {
    /// Answers the list of paths on each connection from the agent.
    pub async fn advise(self: Arc<Self>, listener: UnixListener) -> io::Result<()> {
        loop {
            tokio::spawn(self.clone().answer(listener.accept().await?.0));
        }
    }

    async fn answer(self: Arc<Self>, stream: UnixStream) -> io::Result<()> {
        let (mut reader, mut writer) = causeway_mesh::messages(stream);
        let paths: Vec<OsString> = reader.expect().await?;
        writer.send(&join_all(paths.iter().map(|path| self.prepare(path.as_ref()))).await).await
    }

    async fn prepare(&self, path: &Path) -> Shown {
        if is_setting(path) && self.own.find(path).is_ok() {
            return Shown::Own;
        }
        let way: Vec<_> =
            path.ancestors().skip(1).filter(|place| !self.is_waypoint(place)).collect();
        let (_, sight) =
            join(join_all(way.iter().map(|place| self.sight(place))), self.sight(path)).await;
        match sight {
            Ok(Sight::Code(_, cargo)) => {
                self.hold(path);
                match self.land(&cargo).await {
                    Some(_) => Shown::Code(cargo.content()),
                    None => Shown::Nothing,
                }
            }
            Ok(Sight::Target { output }) => Shown::Target { output },
            Ok(Sight::Directory { is_target: true, .. }) => Shown::Target { output: false },
            Ok(Sight::Withheld | Sight::Directory { .. }) => Shown::Own,
            Ok(Sight::Error(_)) if !self.hides_own(path) => Shown::Own,
            _ => Shown::Nothing,
        }
    }

    fn hold(&self, path: &Path) {
        let mut sights = self.sights.lock().unwrap();
        for place in path.ancestors().map(PathBuf::from) {
            sights
                .entry(place)
                .and_modify(|(_, until)| *until = (*until).max(Instant::now() + HOLD_TIME));
        }
    }
}
