//! Published port names. The job's oldest member keeps them, and they end when it leaves.

use std::collections::BTreeMap;
use std::sync::Mutex;

use causeway_endpoint::Label;
use causeway_wire::{MemberId, codec};
use serde::{Deserialize, Serialize};

use crate::communicator::Context;
use crate::engine::{Endpoint, Engine};
use crate::handle::locked;
use crate::listener::Listener;
use crate::task::{Io, Task};
use crate::{Result, Status, letter, runtime};

const NAME_BYTES_MAX: usize = 1024;
const NAMES_MAX: usize = 1 << 16;
const QUESTIONS: i32 = 0;
const ANSWERS: i32 = 1;

fn label(tag: i32) -> Label {
    letter::label(Context::of(&"names"), tag)
}

#[derive(Serialize, Deserialize)]
enum Question {
    Publish(Vec<u8>),
    Withdraw,
    Find,
}

fn oldest(endpoint: &Endpoint) -> Option<MemberId> {
    Some(endpoint.map()?.seats().first()?.member)
}

#[derive(Default)]
pub(crate) struct Server {
    started: bool,
}

impl Server {
    pub fn serve_if_first(&mut self, engine: &mut Engine) {
        if !self.started && oldest(engine.endpoint) == Some(engine.endpoint.member()) {
            self.started = true;
            let request = engine.start(Directory::default());
            engine.requests.abandon(request);
        }
    }
}

#[derive(Default)]
struct Directory {
    ports: BTreeMap<Vec<u8>, Vec<u8>>,
    listener: Listener,
}

impl Directory {
    fn answer(&mut self, (service, question): (Vec<u8>, Question)) -> Option<Vec<u8>> {
        match question {
            Question::Publish(_)
                if self.ports.contains_key(&service) || self.ports.len() >= NAMES_MAX =>
            {
                None
            }
            Question::Publish(port) => Some(self.ports.entry(service).or_insert(port).clone()),
            Question::Withdraw => self.ports.remove(&service),
            Question::Find => self.ports.get(&service).cloned(),
        }
    }
}

impl Task for Directory {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        loop {
            let note =
                letter::next_note(io, &mut self.listener, label(QUESTIONS), 3 * NAME_BYTES_MAX)?;
            let Some((asker, question)) = note else { return Some(Ok(Status::EMPTY)) };
            let answer = codec::decode(&question.bytes()).ok().and_then(|asked| self.answer(asked));
            letter::reply(io, asker, label(ANSWERS), &answer);
        }
    }
}

fn ask(service: &[u8], question: Question) -> Result<Option<Vec<u8>>> {
    // Answers carry no mark of their question, so threads take turns.
    static TURN: Mutex<()> = Mutex::new(());
    ensure!(service.len() <= NAME_BYTES_MAX, Name, "a name has at most {NAME_BYTES_MAX} bytes");
    let _turn = locked(&TURN);
    let server = oldest(runtime::lock()?.endpoint());
    let server = server.ok_or_else(|| error!(Other, "this joiner has not been admitted"))?;
    letter::send_note(server, label(QUESTIONS), &(service, question))?;
    letter::receive(server, label(ANSWERS))
}

pub fn publish(service: &[u8], port: &[u8]) -> Result<()> {
    ensure!(port.len() <= NAME_BYTES_MAX, Port, "a name has at most {NAME_BYTES_MAX} bytes");
    let published = ask(service, Question::Publish(port.to_vec()))?.is_some();
    ensure!(
        published,
        Service,
        "\"{}\" is taken, or the job has {NAMES_MAX} names",
        service.escape_ascii()
    );
    Ok(())
}

pub fn withdraw(service: &[u8]) -> Result<()> {
    let withdrawn = ask(service, Question::Withdraw)?.is_some();
    ensure!(withdrawn, Service, "\"{}\" is not published", service.escape_ascii());
    Ok(())
}

pub fn find(service: &[u8]) -> Result<Vec<u8>> {
    ask(service, Question::Find)?
        .ok_or_else(|| error!(Name, "\"{}\" is not published in this job", service.escape_ascii()))
}
