//! From a call to its plan.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use causeway_collective::{Operands, Order, Plan, STRAND_BITS, Span, UNSLICED_BYTES_MAX};
use causeway_datatype::Rounding;
use causeway_endpoint::Label;
use causeway_history::rank as history;
use causeway_wire::{Epoch, MemberId, RankMap};
use smallvec::{SmallVec, smallvec};

use super::call::{Call, Reach, Root, Summary};
use super::flow::Flow;
use super::state::{Planner, Shape, hierarchy_of, node_of};
use crate::communicator::{Channel, Context};
use crate::op::Reducer;
use crate::{Buffer, Communicator, PROC_NULL, Result};

/// A ballot is one word after each value of a reduction: an epoch, for as long as all agree.
pub(super) const BALLOT_BYTES: usize = 8;

pub(super) const INPUT: usize = 0;
pub(super) const OUTPUT: usize = 1;

/// The copies of the input and the output that end in a ballot. They are the start of a plan's scratch.
#[inline]
pub(super) fn ballot_spans(plan: &mut Plan, bytes: usize) -> [Span; 2] {
    [plan.scratch(bytes), plan.scratch(bytes)]
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Manner {
    Blocking,
    Immediate,
    Persistent,
    /// The library's own call, in the background.
    Poll,
}

/// A call's place among those of its communicator.
#[derive(Clone, Copy)]
pub(super) struct Turn<'a> {
    pub manner: Manner,
    /// How many calls have been started in this manner, with this one.
    pub number: u64,
    pub label: Label,
    /// The context whose collective channels it uses.
    pub context: Context,
    /// What to plan from, if not the epoch that the communicator has agreed on.
    pub map: Option<&'a Arc<RankMap>>,
    /// That of the thread which started the call. Another may plan it.
    pub rounding: Rounding,
}

impl Turn<'static> {
    #[inline]
    pub fn next(communicator: &Communicator, manner: Manner) -> Self {
        // Each manner counts apart, since MPICH lets ranks differ on whether a non-blocking call comes
        // before a barrier.
        let channel = manner as usize;
        let sequence = &mut communicator.collective.lock().sequences[channel];
        *sequence += 1;
        // When the tags come round again, a request from the last lap may still be open.
        let context = match *sequence >> (i32::BITS - 1 - STRAND_BITS) {
            lap if lap == 0 || manner == Manner::Blocking => communicator.context,
            lap => Context::of(&(communicator.context, "lap", lap)),
        };
        let label = Label {
            context: context.channel(Channel::Collective) + channel as u64,
            tag: (*sequence << STRAND_BITS) as i32 & i32::MAX,
        };
        Turn {
            manner,
            number: *sequence,
            label,
            context,
            map: None,
            rounding: Rounding::of_thread(),
        }
    }
}

/// A call that is ready to run, as often as wanted.
#[derive(Clone)]
pub(super) struct Prepared {
    pub plan: Arc<Plan>,
    pub buffers: SmallVec<[Buffer; 2]>,
    pub reducer: Option<Reducer>,
    pub rounding: Rounding,
    /// Whether the plan works on copies of the input and output that end in a ballot.
    pub balloted: bool,
    pub manner: Manner,
    pub number: u64,
    /// The tag's low bits are left for the strand.
    pub label: Label,
    pub epoch: Epoch,
    pub summary: Summary,
    pub flow: Flow,
}

impl Prepared {
    #[inline]
    pub fn new(communicator: &Communicator, call: Call, turn: Turn) -> Result<Prepared> {
        let Turn { manner, number, label, map, rounding, .. } = turn;
        let inter = communicator.remote.is_some();
        let summary = call.summary(history::recording() && !inter);
        let flow = Flow::of(&call, communicator.rank);
        let mut agreed = communicator.collective.lock();
        let planner = agreed.planner(map);
        let epoch = planner.map.epoch();
        let (mut balloted, mut combining) = (false, None);
        let (plan, buffers) = match call {
            Call::Barrier => {
                balloted = true;
                (
                    shaped(planner, communicator, Shape::Barrier),
                    smallvec![Buffer::default(), Buffer::default()],
                )
            }
            Call::Broadcast { root, data } => (
                shaped(planner, communicator, Shape::Broadcast { root, bytes: data.len() }),
                smallvec![data],
            ),
            Call::Allgather { input, all, blocks } => {
                let shape =
                    Shape::Allgather { input_bytes: input.as_ref().map(Buffer::len), blocks };
                (shaped(planner, communicator, shape), smallvec![input.unwrap_or_default(), all])
            }
            Call::Reduce { reach, input, output, reducer } => {
                let (mut in_place, mut item_bytes) = (input.is_none(), reducer.item_bytes);
                let input = input.unwrap_or_else(|| output.clone());
                let mut bytes = if inter && reach == Reach::One(Root::Here) {
                    output.len()
                } else {
                    input.len()
                };
                // As in MPICH, the program's operation gets whole vectors. It may take them for records.
                if reducer.calls_program() {
                    item_bytes = item_bytes.max(bytes);
                }
                balloted = manner == Manner::Blocking
                    && !inter
                    && reach == Reach::All
                    && bytes < UNSLICED_BYTES_MAX;
                if balloted {
                    bytes += BALLOT_BYTES;
                    (in_place, item_bytes) = (false, bytes);
                }
                let shape = Shape::Reduce {
                    reach,
                    bytes,
                    item_bytes,
                    order: reducer.order,
                    in_place,
                    balloted,
                };
                combining = Some(reducer);
                (shaped(planner, communicator, shape), smallvec![input, output])
            }
            Call::Exchange { sends, receives, in_place, .. } => {
                let all = sends.iter().chain(&receives);
                let pieces: Vec<_> = all.map(|(rank, buffer)| (*rank, buffer.len())).collect();
                for &(rank, _) in pieces.iter().filter(|&&(rank, _)| rank != PROC_NULL) {
                    communicator.peers().member(rank)?;
                }
                let shape = Shape::Exchange { pieces, sends: sends.len(), in_place };
                let buffers = sends.into_iter().chain(receives).map(|(_, buffer)| buffer);
                (shaped(planner, communicator, shape), SmallVec::from_vec(buffers.collect()))
            }
        };
        if balloted && manner == Manner::Blocking {
            agreed.calls_without_ballot = 0;
        }
        Ok(Prepared {
            number,
            plan,
            buffers,
            reducer: combining,
            rounding,
            balloted,
            manner,
            label,
            epoch,
            summary,
            flow,
        })
    }
}

fn shaped(planner: &mut Planner, communicator: &Communicator, shape: Shape) -> Arc<Plan> {
    planner.plan(&shape, |planner| {
        let mut plan = Plan::default();
        let (me, local) = (communicator.member(), &communicator.local);
        match (&shape, &communicator.remote) {
            (Shape::Barrier, _) => {
                let [input, output] = ballot_spans(&mut plan, BALLOT_BYTES);
                let operands = Operands { input, item_bytes: BALLOT_BYTES, order: Order::Any };
                plan.allreduce(planner.hierarchy(communicator), operands, output);
            }
            (Shape::Allgather { input_bytes, blocks }, _) => {
                return allgather(planner, communicator, *input_bytes, blocks);
            }
            (&Shape::Exchange { ref pieces, sends, in_place }, _) => {
                return exchange(communicator, pieces.split_at(sends), in_place);
            }
            (&Shape::Broadcast { root, bytes }, None) => {
                plan.broadcast(
                    planner.hierarchy(communicator),
                    rank_of(root, communicator),
                    Span::given(0, bytes),
                );
            }
            (&Shape::Broadcast { root, bytes }, Some(_)) => {
                if let Some((others, root)) = rooted(communicator, root) {
                    let hierarchy =
                        hierarchy_of(&planner.map, others.iter().copied().chain([root]), me);
                    plan.broadcast(&hierarchy, others.len(), Span::given(0, bytes));
                }
            }
            (
                &Shape::Reduce { ref reach, bytes, item_bytes, order, in_place, balloted },
                remote,
            ) => {
                let [input, output] = match balloted {
                    true => ballot_spans(&mut plan, bytes),
                    false => [INPUT, OUTPUT].map(|index| Span::given(index, bytes)),
                };
                let input = if in_place { output } else { input };
                let operands = Operands { input, item_bytes, order };
                match (reach, remote) {
                    (Reach::All, None) => {
                        plan.allreduce(planner.hierarchy(communicator), operands, output)
                    }
                    (&Reach::One(root), None) => {
                        plan.reduce(
                            planner.hierarchy(communicator),
                            rank_of(root, communicator),
                            operands,
                            output,
                        );
                    }
                    (Reach::Scatter(lengths), None) => {
                        let output = output.part(0..lengths[communicator.rank]);
                        plan.reduce_scatter(
                            planner.hierarchy(communicator),
                            operands,
                            lengths,
                            output,
                        );
                    }
                    (&Reach::Scan { inclusive }, _) => {
                        plan.scan(planner.hierarchy(communicator), operands, inclusive, output);
                    }
                    (&Reach::One(root), Some(_)) => {
                        if let Some((others, root)) = rooted(communicator, root) {
                            let hierarchy = hierarchy_of(
                                &planner.map,
                                others.iter().copied().chain([root]),
                                me,
                            );
                            plan.reduce(
                                &hierarchy.with_contributors(others.len()),
                                others.len(),
                                operands,
                                output,
                            );
                        }
                    }
                    // Each side's reduction reaches both sides, and is kept by the other.
                    (Reach::All | Reach::Scatter(_), Some(remote)) => {
                        let kept = match reach {
                            Reach::Scatter(lengths) => {
                                let start = lengths[..communicator.rank].iter().sum();
                                start..start + lengths[communicator.rank]
                            }
                            _ => 0..bytes,
                        };
                        let mut turns = [(local, remote, 0..0), (remote, local, kept)];
                        turns.sort_by_key(|(givers, ..)| givers.members()[0]);
                        for (givers, takers, kept) in turns {
                            let hierarchy =
                                hierarchy_of(&planner.map, givers.iter().chain(takers.iter()), me);
                            plan.allreduce_part(
                                &hierarchy.with_contributors(givers.size()),
                                operands,
                                kept,
                                output,
                            );
                        }
                    }
                }
            }
        }
        plan
    })
}

fn rank_of(root: Root, communicator: &Communicator) -> usize {
    if let Root::There(rank) = root { rank } else { communicator.rank }
}

/// Those who take part in a rooted call on an intercommunicator: one whole side, and the root.
fn rooted(communicator: &Communicator, root: Root) -> Option<(&[MemberId], MemberId)> {
    match root {
        Root::Here => Some((communicator.peers().members(), communicator.member())),
        Root::There(rank) => {
            Some((communicator.local.members(), communicator.peers().members()[rank]))
        }
        Root::Beside => None,
    }
}

fn allgather(
    planner: &mut Planner,
    communicator: &Communicator,
    input_bytes: Option<usize>,
    blocks: &[Range<usize>],
) -> Plan {
    let mut plan = Plan::default();
    let blocks: Vec<Span> =
        blocks.iter().map(|block| Span::given(OUTPUT, block.end).part(block.clone())).collect();
    let input = input_bytes.map(|bytes| Span::given(INPUT, bytes));
    let (Some(remote), Some(input)) = (&communicator.remote, input) else {
        let input = input.unwrap_or(blocks[communicator.rank]);
        plan.allgather(planner.hierarchy(communicator), input, &blocks);
        return plan;
    };
    let (me, domain) = (communicator.member(), |member| node_of(&planner.map, member).domain());
    let neighbours = communicator.local.iter().filter(|&member| domain(member) == domain(me));
    let mut domains = BTreeSet::new();
    let leaders: Vec<_> = remote.iter().filter(|&member| domains.insert(domain(member))).collect();
    let blocks: Vec<_> = remote.iter().zip(blocks).collect();
    plan.allgather_across(&hierarchy_of(&planner.map, neighbours, me), &leaders, input, &blocks);
    plan
}

/// Each piece is a rank that exists, or `MPI_PROC_NULL`, and a length.
type Pieces<'a> = &'a [(i32, usize)];

fn exchange(
    communicator: &Communicator,
    (sends, receives): (Pieces, Pieces),
    in_place: bool,
) -> Plan {
    let spans = |pieces: Pieces, first: usize| -> Vec<_> {
        let members = communicator.peers().members();
        let pieces = (first..).zip(pieces).filter(|(_, (rank, _))| *rank != PROC_NULL);
        pieces
            .map(|(index, &(rank, bytes))| (members[rank as usize], Span::given(index, bytes)))
            .collect()
    };
    let mut plan = Plan::default();
    let (receives, mut sends) = (spans(receives, sends.len()), spans(sends, 0));
    if in_place {
        sends.iter_mut().for_each(|(_, span)| *span = plan.save(*span));
    }
    plan.direct(communicator.member(), &sends, &receives);
    plan
}
