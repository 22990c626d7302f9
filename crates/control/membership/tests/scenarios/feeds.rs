//! What an agent believes.

use std::sync::Arc;

use causeway_membership::messages::{FromAgent, LinkEvent, Post, ToAgent};
use causeway_membership::{
    Bookmark, Event, Feed, Follower, Job, NodeEntry, Position, Rejection, Token,
};
use causeway_wire::Role;

use crate::bench::{JOB, host, node, seats, spec};

/// The opening of a feed, whose job has had these signals.
fn feed(lineage: u64, signals: &[i32]) -> LinkEvent<ToAgent> {
    let nodes = [0, 1].map(|domain| NodeEntry::from(&node(domain)));
    let mut job = Job::new(JOB, Token(0), spec(false), seats(), &nodes).unwrap();
    signals.iter().for_each(|&signal| job.apply(&Event::Signal(Token(1), signal)).unwrap());
    let position = Position { lineage, index: job.version() };
    LinkEvent::Message(ToAgent::Feed(Feed::All(position, vec![Arc::new(job)])))
}

/// Whether the opening of a feed was news.
fn read(follower: &mut Follower, feed: LinkEvent<ToAgent>) -> Result<bool, Rejection> {
    follower.handle_aggregator(host(0, Role::Relay), LinkEvent::Message(ToAgent::Welcome));
    follower.handle_aggregator(host(0, Role::Relay), feed);
    let output = follower.poll();
    output.rejected.first().map_or(Ok(output.is_changed), |&(_, rejection)| Err(rejection))
}

#[test]
fn an_agent_rejects_a_log_that_lacks_what_it_saw_also_after_a_restart() {
    let mut first = Follower::new(node(0), Bookmark::default());
    assert_eq!(read(&mut first, feed(1, &[10])), Ok(true));
    let mut restarted = Follower::new(node(0), first.bookmark());
    assert_eq!(read(&mut first, feed(1, &[])), Ok(false));
    assert_eq!(read(&mut restarted, feed(1, &[])), Err(Rejection::Behind));
    for mut follower in [first, restarted] {
        assert_eq!(read(&mut follower, feed(1, &[12, 12])), Err(Rejection::Forked(JOB)));
        assert_eq!(read(&mut follower, feed(2, &[10, 12])), Err(Rejection::Lineage));
        assert_eq!(read(&mut follower, feed(1, &[10, 12])), Ok(true));
        assert_eq!(follower.jobs().unwrap()[&JOB].version(), 3);
    }
}

#[test]
fn a_feed_that_only_names_its_jobs_is_reopened_unless_the_agent_has_them() {
    let mut follower = Follower::new(node(0), Bookmark::default());
    read(&mut follower, feed(1, &[10])).unwrap();
    let held = (JOB, follower.jobs().unwrap()[&JOB].mark());
    let mut restarted = Follower::new(node(0), follower.bookmark());
    let asks_again = |follower: &mut Follower, index, marks| {
        let named = Feed::Marks(Position { lineage: 1, index }, marks);
        for message in [ToAgent::Welcome, ToAgent::Feed(named)] {
            follower.handle_aggregator(host(0, Role::Relay), LinkEvent::Message(message));
        }
        matches!(follower.poll().to_aggregators[..], [Post::Send(_, FromAgent::Reopen)])
    };
    assert!(!asks_again(&mut follower, 5, vec![held]));
    assert!(asks_again(&mut follower, 6, vec![]));
    assert!(asks_again(&mut restarted, 5, vec![held]));
}

#[test]
fn an_agent_recalls_only_the_jobs_that_it_last_held_and_only_until_a_feed_opens() {
    let mut first = Follower::new(node(0), Bookmark::default());
    let [older, last] = [&[10][..], &[10, 12]].map(|signals| {
        read(&mut first, feed(1, signals)).unwrap();
        first.jobs().unwrap().clone()
    });
    let mut restarted = Follower::new(node(0), first.bookmark());
    restarted.recall(older);
    assert!(restarted.jobs().is_none());
    restarted.recall(last.clone());
    assert!(restarted.poll().is_changed && restarted.jobs() == Some(&last));

    assert_eq!(read(&mut restarted, feed(1, &[10, 12, 10])), Ok(true));
    restarted.recall(last);
    assert_eq!(restarted.jobs().unwrap()[&JOB].version(), 4);
}
