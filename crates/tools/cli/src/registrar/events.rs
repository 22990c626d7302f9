//! Runs the cluster file's `on_event` program, once for each of the log's alarms.
//!
//! An alarm stays in the log until its program has ended. So a leader that falls may leave one to be told twice, with
//! the same `id`, and leaves none untold.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use causeway_membership::{Alarm, AlarmEvent, AlarmKind, Deliveries, WallTime};
use causeway_membership_driver::Client;
use causeway_mesh::EventSettings;
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::conditions::Conditions;
use crate::inspect::timestamp;

const PERIOD: Duration = Duration::from_secs(1);
/// A program that ends sooner gets the events in order. A slower one holds the next up for only this long.
const HEAD_START: Duration = Duration::from_secs(2);
const PROGRAM_TIME_MAX: Duration = Duration::from_secs(60);
/// A program that fails is run again after each of these.
const RETRY_PAUSES: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(30)];

type Program = (PathBuf, Vec<String>);

/// Never returns. The file is read anew each time, so `on_event` can be set while the registrars run.
pub async fn tell(
    client: impl Fn() -> Client,
    file: &Path,
    leads: impl Fn() -> bool,
    failures: &Cell<u64>,
) {
    let (mut settings, mut term) = (None, Term::default());
    loop {
        sleep(PERIOD).await;
        if !leads() {
            term.conditions = Conditions::default();
            continue;
        }
        // The mesh warns of a file that has become wrong, and the last good one holds meanwhile.
        settings = EventSettings::load(file).ok().or(settings);
        if let Some(EventSettings { on_event: Some(program), stall }) = &settings
            && let Err(error) = term.take_turn(&client(), program, *stall, failures).await
        {
            tracing::warn!("events wait: {error:#}");
        }
    }
}

#[derive(Default)]
struct Term {
    conditions: Conditions,
    deliveries: Deliveries,
    /// Each gives its alarm's number, and whether the program took it.
    programs: JoinSet<(u64, bool)>,
}

impl Term {
    async fn take_turn(
        &mut self,
        client: &Client,
        program: &Program,
        stall: Duration,
        failures: &Cell<u64>,
    ) -> anyhow::Result<()> {
        let mut alarms = client.alarms(AlarmEvent::Want).await?;
        for alarm in self.conditions.review(client, alarms.standing(), stall).await? {
            let event = AlarmEvent::Note(alarm);
            if !alarms.has_taken(&event) {
                alarms = client.alarms(event).await?;
            }
        }
        let mut ended = Vec::new();
        for (number, time, alarm) in self.deliveries.begin(&alarms) {
            let delivery = deliver(program.clone(), line(number, time, &alarm));
            self.programs.spawn(async move { (number, delivery.await) });
            let own_end = async {
                while let Some(Ok(end)) = self.programs.join_next().await {
                    ended.push(end);
                    if end.0 == number {
                        break;
                    }
                }
            };
            timeout(HEAD_START, own_end).await.ok();
        }
        ended.extend(std::iter::from_fn(|| self.programs.try_join_next()).flatten());
        for (number, is_taken) in ended {
            failures.set(failures.get() + u64::from(!is_taken));
            self.deliveries.end(number);
        }
        if let Some(told) = self.deliveries.told() {
            client.alarms(told).await?;
        }
        Ok(())
    }
}

fn line(number: u64, time: WallTime, alarm: &Alarm) -> String {
    let kind = match alarm.kind {
        AlarmKind::Loss => "loss",
        AlarmKind::FailedSnapshot => "failed_snapshot",
        AlarmKind::JobEnd => "job_end",
        AlarmKind::BudgetEnd => "budget_end",
        AlarmKind::Overrun => "overrun",
        AlarmKind::Cut => "cut",
        AlarmKind::Stall => "stall",
    };
    let json = serde_json::json!({
        "id": number,
        "time": timestamp(time),
        "event": format!("{kind}{}", if alarm.is_over { "_over" } else { "" }),
        "job": alarm.job.as_ref().map(|(_, name)| name),
        "job_id": alarm.job.as_ref().map(|(id, _)| id.to_string()),
        "domain": alarm.domain,
        "exit_code": alarm.exit_code,
        "text": alarm.text,
    });
    format!("{json}\n")
}

/// Whether the program took the line.
async fn deliver(program: Program, line: String) -> bool {
    let mut pauses = RETRY_PAUSES.into_iter();
    while let Err(error) = run(&program, &line).await {
        tracing::warn!("on_event: {} {error:#}, at {}", program.0.display(), line.trim_end());
        let Some(pause) = pauses.next() else { return false };
        sleep(pause).await;
    }
    true
}

async fn run((path, arguments): &Program, line: &str) -> anyhow::Result<()> {
    let mut command = tokio::process::Command::new(path);
    command
        .args(arguments)
        .current_dir("/")
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .process_group(0);
    let mut child = command.spawn().context("cannot be started")?;
    // The line fits a pipe, and the program need not read it.
    if let Some(mut input) = child.stdin.take() {
        input.write_all(line.as_bytes()).await.ok();
    }
    let Ok(status) = timeout(PROGRAM_TIME_MAX, child.wait()).await else {
        // It has not been waited for, so its number is still its own.
        let group = child.id().and_then(|id| Pid::from_raw(id as i32));
        group.into_iter().for_each(|group| _ = kill_process_group(group, Signal::KILL));
        anyhow::bail!("was killed after {} s", PROGRAM_TIME_MAX.as_secs());
    };
    let status = status?;
    ensure!(status.success(), "ended with {status}");
    Ok(())
}
