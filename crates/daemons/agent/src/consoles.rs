//! Starts the consoles of detached jobs on a node at home. They owe the agent nothing afterwards.

use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::process::Stdio;

use anyhow::ensure;
use causeway_mesh::Stream;
use causeway_wire::Role;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::console::Variables;

/// A command sends an [`Invocation`], and gets an [`Outcome`].
pub const SERVICE: &str = "start-console";

/// How to run `causeway console`.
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
    let directory = Path::new(&invocation.directory).display();
    let refusal = |error| Outcome {
        answer: Vec::new(),
        complaint: format!("cannot enter {directory}: {error}"),
    };
    Ok(writer.send(&start(&invocation).await.unwrap_or_else(refusal)).await?)
}

async fn start(invocation: &Invocation) -> io::Result<Outcome> {
    let mut command = tokio::process::Command::new("/proc/self/exe");
    command.arg0("causeway").arg("console").current_dir(&invocation.directory);
    command.env_clear().envs(invocation.environment.iter().cloned());
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let streams = child.stdin.take().zip(child.stdout.take()).zip(child.stderr.take());
    let ((mut input, mut output), mut errors) = streams.expect("they are piped");
    tokio::spawn(async move { child.wait().await });
    input.write_all(&invocation.input).await?;
    drop(input);
    let (mut answer, mut complaint) = (Vec::new(), Vec::new());
    tokio::try_join!(output.read_to_end(&mut answer), errors.read_to_end(&mut complaint))?;
    Ok(Outcome { answer, complaint: String::from_utf8_lossy(&complaint).into() })
}
