//! Starts the consoles of detached jobs on a node at home. They owe the agent nothing afterwards.

use std::ffi::OsString;
use std::io;
use std::process::Stdio;

use anyhow::ensure;
use causeway_mesh::Stream;
use causeway_wire::{Role, codec};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::console::Variables;

/// A command sends an [`Invocation`], and gets an [`Outcome`].
pub const SERVICE: &str = "start-console";

/// How to run `causeway console`, which reads this from its standard input.
///
/// It takes the environment and the directory on only once it is loaded, since either may lead the
/// loader to a library that a cloud has written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invocation {
    pub environment: Variables,
    pub directory: OsString,
    pub input: Vec<u8>,
}

/// What it wrote before it closed its two output streams. With no answer, it has failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub answer: Vec<u8>,
    pub complaint: String,
}

pub async fn serve(stream: Stream) -> anyhow::Result<()> {
    ensure!(stream.peer().role() == Role::Operator, "{:?} may not start a console", stream.peer());
    let (mut reader, mut writer) = stream.messages();
    let invocation: Invocation = reader.expect().await?;
    let refusal = |error| Outcome {
        answer: Vec::new(),
        complaint: format!("cannot start a console: {error}"),
    };
    Ok(writer.send(&start(&invocation).await.unwrap_or_else(refusal)).await?)
}

async fn start(invocation: &Invocation) -> io::Result<Outcome> {
    let mut command = tokio::process::Command::new("/proc/self/exe");
    command.arg0("causeway").arg("console").current_dir("/");
    let read_early = invocation.environment.iter().filter(|(name, _)| name == "CAUSEWAY_LOG");
    command.env_clear().envs(read_early.cloned());
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let streams = child.stdin.take().zip(child.stdout.take()).zip(child.stderr.take());
    let ((mut input, mut output), mut errors) = streams.expect("they are piped");
    tokio::spawn(async move { child.wait().await });
    input.write_all(&codec::frame(invocation)).await?;
    drop(input);
    let (mut answer, mut complaint) = (Vec::new(), Vec::new());
    tokio::try_join!(output.read_to_end(&mut answer), errors.read_to_end(&mut complaint))?;
    Ok(Outcome { answer, complaint: String::from_utf8_lossy(&complaint).into() })
}
