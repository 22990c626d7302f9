//! The origin's side: puts, gets and accumulates.

use std::sync::{Arc, Mutex};

use causeway_datatype::{Family, Reduction, Rounding};
use causeway_endpoint::{Mode, Pattern};
use causeway_wire::MemberId;

use super::request::{HEAD_BYTES, Request, Tag, Update};
use super::{Shared, Window, context};
use crate::engine::{Outcome, RequestId};
use crate::handle::locked;
use crate::handler::Scope;
use crate::runtime::{self, Library};
use crate::task::{Io, Task};
use crate::{Buffer, Communicator, Datatype, Error, PROC_NULL, Result, Status};

/// An access copies its data, here or at the target. Past this many bytes of such copies, the next
/// access waits for them to go.
const OPEN_BYTES_MAX: usize = 64 << 20;

/// The memory of a target that an access names.
pub struct TargetMemory {
    pub rank: i32,
    pub displacement: i64,
    pub count: usize,
    pub datatype: Datatype,
}

pub enum Action {
    Put(Buffer),
    Get(Buffer),
    /// With a `result`, it also fetches. With `MPI_NO_OP` there is no `data`.
    Accumulate {
        op: i32,
        data: Buffer,
        result: Option<Buffer>,
    },
    CompareAndSwap {
        data: Buffer,
        compare: Buffer,
        result: Buffer,
    },
}

impl Window {
    /// Starts an access that the next synchronising call completes.
    pub fn access(&self, place: TargetMemory, action: Action) -> Result<()> {
        let mut library = runtime::lock()?;
        let id = self.start(&mut library, place, action, None)?;
        library.engine().requests.abandon(id);
        Ok(())
    }

    /// Starts an access, and gives the handle of a request for its local completion.
    pub fn request(&self, handle: i32, place: TargetMemory, action: Action) -> Result<i32> {
        let scope = self.handler.scope(handle as isize);
        Ok(self.start(&mut runtime::lock()?, place, action, Some(scope))?.handle())
    }

    fn start(
        &self,
        library: &mut Library,
        place: TargetMemory,
        action: Action,
        scope: Option<Scope>,
    ) -> Result<RequestId> {
        if place.rank == PROC_NULL {
            return Ok(library.engine().requests.finished(Outcome::EMPTY));
        }
        let target = self.communicator.local.member(place.rank)?;
        let dynamic = self.memory.flavour == super::Flavour::Dynamic;
        ensure!(dynamic || place.displacement >= 0, Disp, "{} is negative", place.displacement);
        let room = place.count.saturating_mul(place.datatype.size());
        let (update, data, result) = match &action {
            Action::Put(data) => (Update::Replace, vec![data], None),
            Action::Get(result) => (Update::Leave, vec![], Some(result)),
            Action::Accumulate { op, data, result } => match reduction(*op, &place.datatype, room)?
            {
                Update::Leave if result.is_none() => {
                    return Err(error!(Op, "MPI_NO_OP needs a result buffer"));
                }
                Update::Leave => (Update::Leave, vec![], result.as_ref()),
                update => (update, vec![data], result.as_ref()),
            },
            Action::CompareAndSwap { data, compare, result } => {
                let family =
                    place.datatype.uniform().filter(|row| row.size() == room).map(|row| row.family);
                let comparable =
                    matches!(family, Some(Family::Integer | Family::Logical | Family::Byte));
                ensure!(comparable, Type, "only one integer, logical or byte can be compared");
                (Update::Swap, vec![compare, data], Some(result))
            }
        };
        // As with a message, the taking side may have more room than is used.
        let length = data.first().map_or(room, |data| data.len());
        let fits = length <= room && result.is_none_or(|result| length <= result.len());
        ensure!(
            fits,
            Truncate,
            "the {length} bytes of this access do not fit where they are to go"
        );
        self.open_access(library, target)?;
        if length == 0 {
            return Ok(library.engine().requests.finished(Outcome::EMPTY));
        }
        self.wait(library, |shared| shared.open_bytes <= OPEN_BYTES_MAX)?;
        let mut runs = Vec::new();
        place
            .datatype
            .walk(0..length, |run| runs.push((run.offset, run.length, run.count, run.stride)));
        let request = Request::Access {
            displacement: place.displacement,
            runs,
            update,
            fetch: result.is_some(),
        };
        let reply = result.map(|result| Reply::Data(result.slice(0, length)));
        let id =
            self.exchange(library, target, request.encode(&data), reply, Mode::Collective, scope);
        // A reply shows that the access is complete at the target too.
        if result.is_none() {
            self.await_flush(target);
        }
        Ok(id)
    }

    /// Sends a request that carries no data. The next synchronising call reports its failure.
    pub(super) fn signal(&self, library: &mut Library, target: MemberId, request: Request) {
        let reply = (request == Request::Flush).then_some(Reply::Verdict);
        // Nothing answers the end of an access epoch, so only its confirmation can show a cut.
        let mode = if request == Request::Complete { Mode::Untimed } else { Mode::Collective };
        let id = self.exchange(library, target, request.encode(&[]), reply, mode, None);
        library.engine().requests.abandon(id);
    }

    fn exchange(
        &self,
        library: &mut Library,
        target: MemberId,
        message: Buffer,
        reply: Option<Reply>,
        mode: Mode,
        scope: Option<Scope>,
    ) -> RequestId {
        let mut shared = locked(&self.shared);
        shared.requests += 1;
        let number = shared.requests;
        shared.open.entry(target).or_default().insert(number);
        shared.open_bytes += cost(&message, reply.as_ref());
        drop(shared);
        library.endpoint().profiler().accessed(target, message.len());
        let (communicator, shared) = (self.communicator.clone(), self.shared.clone());
        library.engine().start(Exchange {
            communicator,
            number,
            target,
            message,
            reply,
            mode,
            shared,
            scope,
            open: None,
            error: None,
            loss: None,
        })
    }
}

fn reduction(op: i32, datatype: &Datatype, bytes: usize) -> Result<Update> {
    let reduction = Reduction::predefined(op)
        .ok_or_else(|| error!(Op, "a window takes only predefined operations"))?;
    match (reduction, datatype.uniform()) {
        (Reduction::NoOp, _) => Ok(Update::Leave),
        (Reduction::Replace, _) => Ok(Update::Replace),
        _ if bytes == 0 => Ok(Update::Replace),
        (_, Some(row)) if reduction.kernel(row).is_some() => {
            Ok(Update::Reduce { op, datatype: row.handle, rounding: Rounding::of_thread() as u8 })
        }
        (_, Some(row)) => Err(error!(Op, "{reduction:?} is not defined for {}", row.name)),
        (_, None) => Err(error!(Type, "an accumulate takes data of one predefined type")),
    }
}

enum Reply {
    Data(Buffer),
    Verdict,
}

/// The memory that an open request takes on either side. Even the smallest takes a head's worth.
fn cost(message: &Buffer, reply: Option<&Reply>) -> usize {
    message.len().max(HEAD_BYTES) + if let Some(Reply::Data(room)) = reply { room.len() } else { 0 }
}

/// One request, until it is sent and any reply has come.
struct Exchange {
    communicator: Arc<Communicator>,
    number: u64,
    target: MemberId,
    message: Buffer,
    reply: Option<Reply>,
    mode: Mode,
    shared: Arc<Mutex<Shared>>,
    /// Where an error goes if the program holds the request. Otherwise the window keeps it.
    scope: Option<Scope>,
    /// The transfers that have not ended, once they are posted.
    open: Option<usize>,
    error: Option<Error>,
    /// The window has lost a member.
    loss: Option<Error>,
}

const SEND: u32 = 0;
const RECEIVE: u32 = 1;

impl Exchange {
    fn post(&self, io: &mut Io) -> usize {
        let context = context(&self.communicator);
        if let Some(reply) = &self.reply {
            let room = if let Reply::Data(room) = reply { room.clone() } else { Buffer::zeroed(1) };
            io.receive(RECEIVE, Pattern::exact(self.target, Tag::Reply.on(context)), room);
        }
        let head = self.message.len().min(HEAD_BYTES);
        let tail = self.message.len() - head;
        io.send(SEND, self.target, Tag::Head.on(context), self.message.slice(0, head), self.mode);
        if tail > 0 {
            io.send(
                SEND,
                self.target,
                Tag::Tail.on(context),
                self.message.slice(head, tail),
                self.mode,
            );
        }
        1 + usize::from(tail > 0) + usize::from(self.reply.is_some())
    }
}

impl Task for Exchange {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        // A target's replies pair with requests by their order, so once one is withdrawn none can be believed.
        let reach = locked(&self.shared).check_reach(&self.communicator, self.target);
        if let Err(error) = reach
            && self.loss.replace(error).is_none()
            && *self.open.get_or_insert(0) > 0
        {
            io.withdraw();
        }
        let mut open = self.open.unwrap_or_else(|| self.post(io));
        while let Some(ended) = io.ended() {
            open -= 1;
            let refused = |length| match self.reply {
                Some(Reply::Verdict) => ended.buffer.to_vec() != [0],
                _ => length == 0,
            };
            match ended.outcome {
                Ok(message) if ended.step == RECEIVE && refused(message.length) => {
                    self.error = Some(error!(
                        RmaRange,
                        "an access went outside the window of member {}", self.target
                    ));
                }
                Ok(_) => {}
                Err(failure) => self.error = Some(failure.into()),
            }
        }
        self.open = Some(open);
        if open > 0 {
            return None;
        }
        let mut shared = locked(&self.shared);
        shared.open_bytes -= cost(&self.message, self.reply.as_ref());
        shared.open.get_mut(&self.target)?.remove(&self.number);
        if shared.open[&self.target].is_empty() {
            shared.open.remove(&self.target);
        }
        Some(match (self.loss.take().or(self.error.take()), self.scope.take()) {
            (Some(error), Some(scope)) => Err(error.on(scope)),
            (error, _) => {
                shared.error = shared.error.take().or(error);
                Ok(Status::EMPTY)
            }
        })
    }

    fn describe(&self) -> Option<String> {
        Some(format!("a window of member {}", self.target))
    }
}
