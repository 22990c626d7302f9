//! Both ends of `lab exec`: what a command takes from its caller, and how a host gives it back.

#![allow(unsafe_code)]

use std::ffi::OsString;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::{env, io, thread};

use anyhow::{Context, ensure};
use libc::{SIGCONT, SIGHUP, SIGINT, SIGQUIT, SIGSTOP, SIGTERM, SIGTSTP, SIGUSR1, SIGUSR2};
use rustix::fs::Mode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit, umask};
use signal_hook::iterator::Signals;

use crate::protocol::Invocation;

pub const LIMITS: [Resource; 8] = [
    Resource::As,
    Resource::Core,
    Resource::Cpu,
    Resource::Data,
    Resource::Fsize,
    Resource::Memlock,
    Resource::Nofile,
    Resource::Stack,
];

/// Describes `command` as this process would start it.
pub fn invocation(command: Vec<OsString>) -> anyhow::Result<Invocation> {
    let mask = umask(Mode::from_raw_mode(0o077));
    umask(mask);
    Ok(Invocation {
        command,
        directory: env::current_dir().context("the current directory is gone")?.into(),
        environment: env::vars_os().collect(),
        umask: mask.as_raw_mode(),
        limits: LIMITS.map(getrlimit).iter().map(|limit| (limit.current, limit.maximum)).collect(),
    })
}

/// From now on, signals for this process go to the command on the other end.
pub fn forward_signals(mut host: UnixStream) -> io::Result<()> {
    // The command starts with the default action, so passing a hang-up on would undo a `nohup`.
    let hangup = (!causeway_keeper::is_ignored(SIGHUP)).then_some(SIGHUP);
    let others = [SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGTSTP, SIGCONT];
    let mut signals = Signals::new(others.into_iter().chain(hangup))?;
    thread::spawn(move || {
        for signal in signals.forever() {
            // The command has no terminal, so only SIGSTOP is sure to stop it.
            let _ = host.write_all(&[if signal == SIGTSTP { SIGSTOP } else { signal } as u8]);
            if signal == SIGTSTP {
                let _ = signal_hook::low_level::raise(SIGSTOP);
            }
        }
    });
    Ok(())
}

pub fn command(invocation: Invocation, streams: [OwnedFd; 3]) -> anyhow::Result<Command> {
    let Invocation { command: words, directory, environment, umask: mask, limits } = invocation;
    let (program, arguments) = words.split_first().context("no command")?;
    ensure!(
        Path::new(&directory).is_dir(),
        "it has no directory {directory:?}; if that is in /tmp, `lab up --shared-files` shows it to every host"
    );
    let [input, output, errors] = streams;
    let mut command = Command::new(program);
    command.args(arguments).current_dir(directory).env_clear().envs(environment);
    command.stdin(input).stdout(output).stderr(errors);
    let inherit = move || {
        umask(Mode::from_raw_mode(mask));
        for (resource, &(current, maximum)) in LIMITS.into_iter().zip(&limits) {
            // A limit above the lab's own cannot be granted, and the lab's stays.
            let _ = setrlimit(resource, Rlimit { current, maximum });
        }
        Ok(())
    };
    // SAFETY: `inherit` allocates nothing and makes only system calls.
    unsafe { command.pre_exec(inherit) };
    Ok(command)
}
