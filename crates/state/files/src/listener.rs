//! A socket in the agent's state directory, and its [abstract twin](causeway_wire::socket).

use std::io;
use std::path::Path;
use std::time::Duration;

use causeway_wire::socket::{Stem, has_own_user};
use tokio::net::{UnixListener, UnixStream};

/// The named socket comes first.
pub struct Listener([UnixListener; 2]);

impl Listener {
    /// Listens in place of whoever did before.
    pub fn bind(socket: &Path) -> io::Result<Self> {
        let _ = std::fs::remove_file(socket);
        let named = UnixListener::bind(socket).map_err(|error| {
            io::Error::other(format!("cannot listen at {}: {error}", socket.display()))
        })?;
        let twin = UnixListener::from_std(Stem::twin(socket).listen(rand::random())?)?;
        Ok(Self([named, twin]))
    }

    /// Waits for a process of this user, and outlasts a shortage of descriptors.
    pub async fn accept(&self) -> UnixStream {
        loop {
            let calls = self.0.iter().map(|listener| Box::pin(listener.accept()));
            let (accepted, index, _) = futures::future::select_all(calls).await;
            match accepted {
                Ok((stream, _)) if index == 0 || has_own_user(&stream) => return stream,
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!("cannot accept a local connection: {error}");
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            }
        }
    }
}

/// Connects to `socket` by the path `route`, or else to its twin.
pub fn connect(socket: &Path, route: &Path) -> io::Result<UnixStream> {
    let stream = causeway_wire::socket::connect(socket, route)?;
    stream.set_nonblocking(true)?;
    UnixStream::from_std(stream)
}
