//! The system's programs that a lab runs.

use std::env;
use std::ffi::OsStr;
use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};

/// A program, and the Debian package that has it.
#[derive(Clone, Copy)]
pub struct Tool(&'static str, &'static str);

pub const IP: Tool = Tool("ip", "iproute2");
pub const TC: Tool = Tool("tc", "iproute2");
pub const NFT: Tool = Tool("nft", "nftables");
pub const MKFS: Tool = Tool("mkfs.ext4", "e2fsprogs");
pub const MOUNT: Tool = Tool("mount", "mount");

impl Tool {
    /// An ordinary user's `PATH` lacks the system's folders.
    pub fn find(self) -> anyhow::Result<PathBuf> {
        let Self(name, package) = self;
        let path = env::var_os("PATH").unwrap_or_default();
        let folders = env::split_paths(&path).chain(["/usr/sbin", "/sbin"].map(PathBuf::from));
        let found = folders.map(|folder| folder.join(name)).find(|program| program.is_file());
        found.with_context(|| format!("the lab needs `{name}`; install the package {package}"))
    }

    pub fn run(self, arguments: &[impl AsRef<OsStr>], input: &str) -> anyhow::Result<()> {
        let mut command = Command::new(self.find()?);
        command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = command.spawn()?;
        let written = child.stdin.take().context("no pipe")?.write_all(input.as_bytes());
        let output = child.wait_with_output()?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{}` failed: {}", self.0, complaint.trim());
        Ok(written?)
    }
}
