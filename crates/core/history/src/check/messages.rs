//! Promises 1, 3 and 4: what each receiver got is what its senders sent.
//!
//! MPI matches the messages of one sender, context and tag in the order of their posting, with
//! receives in the order of theirs. So the two lists of payloads of such a *stream* must line up, and
//! what is left over must have come back.

use std::collections::BTreeMap;

use causeway_wire::MemberId;

use super::{Promise, Report};
use crate::read::{Member, Receive, Send};
use crate::{History, Operation, SendOutcome};

#[derive(Default)]
struct Stream<'a> {
    sends: Vec<&'a Send>,
    receives: Vec<&'a Receive>,
    returned: usize,
}

/// Sender, receiver, context.
type Channel = (MemberId, MemberId, u64);

/// A send, and the receive that is known to have taken it.
type Match<'a> = (&'a Send, &'a Receive);

pub fn check(history: &History, report: &mut Report) {
    let absent = Member::default();
    for ((from, to, context), streams) in channels(history, report) {
        let [sender, receiver] = [from, to].map(|id| history.members.get(&id).unwrap_or(&absent));
        let mut matches = Vec::new();
        for (tag, stream) in &streams {
            let ends = Ends { sender, receiver, stream };
            match ends.judge() {
                Ok(()) => matches.extend(ends.certain_matches()),
                Err((promise, how)) => report.broken(
                    promise,
                    format_args!("{from} to {to}, context {context}, tag {tag}: {how}"),
                ),
            }
        }
        if let Some((send, _)) = overtaker(matches) {
            report.broken(
                Promise::ExactlyOnceInOrder,
                format_args!(
                    "{from} to {to}, context {context}: a receive for any tag took a message with \
                     tag {} while an earlier one was unmatched",
                    send.to.tag
                ),
            );
        }
    }
}

fn channels<'a>(
    history: &'a History,
    report: &mut Report,
) -> BTreeMap<Channel, BTreeMap<i32, Stream<'a>>> {
    let mut channels: BTreeMap<Channel, BTreeMap<i32, Stream>> = BTreeMap::new();
    for (&id, member) in &history.members {
        for send in member.sends.iter().filter(|send| send.outcome != Some(SendOutcome::Cancelled))
        {
            let channel = channels.entry((id, send.to.peer, send.to.context)).or_default();
            channel.entry(send.to.tag).or_default().sends.push(send);
            report.counts.sent += 1;
            report.counts.unknown += u64::from(send.outcome == Some(SendOutcome::Unknown));
        }
        for to in &member.returns {
            let channel = channels.entry((id, to.peer, to.context)).or_default();
            channel.entry(to.tag).or_default().returned += 1;
            report.counts.returned += 1;
        }
        for receive in &member.receives {
            let channel =
                channels.entry((receive.from.peer, id, receive.from.context)).or_default();
            channel.entry(receive.from.tag).or_default().receives.push(receive);
            report.counts.received += 1;
        }
    }
    channels
}

/// A stream and its two members.
struct Ends<'a, 'b> {
    sender: &'a Member,
    receiver: &'a Member,
    stream: &'b Stream<'a>,
}

impl<'a> Ends<'a, '_> {
    /// Whether no later message of the stream may be received without this one.
    fn binding(&self, send: &Send) -> bool {
        match send.outcome {
            Some(outcome) => outcome == SendOutcome::Completed,
            None => self.sender.finished,
        }
    }

    /// Whether a message may have gone to a receive before this one that has no record. The
    /// receiver's death leaves it open, and the sender's fails it if the payload had yet to come.
    fn may_follow_a_gap(&self, at: usize) -> bool {
        let unrecorded_before = |at: usize| {
            let operation = self.stream.receives[at].operation;
            self.receiver.unrecorded.partition_point(|&unrecorded| unrecorded < operation)
        };
        match (self.sender.finished, self.receiver.finished) {
            (_, false) => unrecorded_before(at) > 0,
            (false, true) => unrecorded_before(at) > at.checked_sub(1).map_or(0, unrecorded_before),
            (true, true) => false,
        }
    }

    fn judge(&self) -> Result<(), (Promise, String)> {
        let Stream { sends, receives, returned } = self.stream;
        // Each is a number of sends that the receives so far may have used up. There is more than one
        // only if a message of unknown outcome has the same payload as another.
        let mut positions = vec![0];
        let mut following = Vec::new();
        for at in 0..receives.len() {
            positions.iter().for_each(|&position| self.advance(position, at, &mut following));
            following.sort_unstable();
            following.dedup();
            if following.is_empty() {
                return Err((Promise::ExactlyOnceInOrder, self.diagnose(positions[0], at)));
            }
            std::mem::swap(&mut positions, &mut following);
            following.clear();
        }

        let leftovers = positions.iter().map(|&position| &sends[position..]);
        let owed = leftovers.filter(|leftover| leftover.len() >= *returned).map(|leftover| {
            leftover.iter().filter(|send| self.binding(send)).count().saturating_sub(*returned)
        });
        let tally =
            format!("{} sent, {} received, {returned} returned", sends.len(), receives.len());
        match (owed.min(), self.receiver.left_in()) {
            (None, _) => Err((Promise::DeliveredOrReturned, format!("{tally}, so one was both"))),
            (Some(0), _) => Ok(()),
            _ if !self.sender.finished || !self.receiver.finished => Ok(()),
            // With its sender gone too, a message is returned to the job's report.
            (_, Some(left))
                if self.sender.left_in().is_some_and(|sender_left| sender_left <= left) =>
            {
                Ok(())
            }
            (_, Some(_)) => {
                Err((Promise::DeliveredOrReturned, format!("{tally}, so one was neither")))
            }
            (_, None) => Err((
                Promise::ExactlyOnceInOrder,
                format!("{tally}, so one was lost, or the program never asked for it"),
            )),
        }
    }

    /// Adds the positions that the receive with this `number` can lead to from `position`.
    fn advance(&self, position: usize, number: usize, following: &mut Vec<usize>) {
        let (receive, may_skip) = (self.stream.receives[number], self.may_follow_a_gap(number));
        let mut found = false;
        for (at, send) in self.stream.sends.iter().enumerate().skip(position) {
            let binding = self.binding(send) && !may_skip;
            // Of a row of sends that may be skipped, the first that fits leaves the most choices.
            if fits(send, receive) && (binding || !found) {
                following.push(at + 1);
                found = true;
            }
            if binding || (found && may_skip) {
                return;
            }
        }
        // A killed sender may have sent more than its file shows.
        if !found && !self.sender.finished {
            following.push(self.stream.sends.len());
        }
    }

    fn diagnose(&self, position: usize, at: usize) -> String {
        let (earlier, later) = self.stream.sends.split_at(position);
        let receive = self.stream.receives[at];
        let how = if later.iter().any(|send| fits(send, receive)) {
            "came before an earlier message"
        } else if earlier.iter().any(|send| fits(send, receive)) {
            "repeats an earlier message, or came late"
        } else {
            "was never sent, or was damaged"
        };
        format!("received message number {} {how}", at + 1)
    }

    /// The start of the stream, as far as it can be lined up in only one way.
    fn certain_matches(&self) -> impl Iterator<Item = Match<'a>> {
        let pairs = self.stream.sends.iter().copied().zip(self.stream.receives.iter().copied());
        let is_certain = |at: usize, send| self.binding(send) && !self.may_follow_a_gap(at);
        pairs.enumerate().map_while(move |(at, pair)| is_certain(at, pair.0).then_some(pair))
    }
}

fn fits(send: &Send, receive: &Receive) -> bool {
    receive.payload.is_none_or(|payload| payload == send.payload)
}

/// A receive for any tag must take the earliest message that no earlier receive took.
fn overtaker(mut matches: Vec<Match>) -> Option<Match> {
    matches.sort_by_key(|(send, _)| send.operation);
    let mut latest = Operation(0);
    matches.into_iter().find(|(_, receive)| {
        latest = latest.max(receive.operation);
        receive.any_tag && receive.operation < latest
    })
}
