//! The registrar commands.

use std::process::ExitCode;

use crate::Globals;

#[derive(clap::Subcommand)]
pub enum Command {}

pub fn execute(command: Command, _globals: &Globals) -> anyhow::Result<ExitCode> {
    match command {}
}
