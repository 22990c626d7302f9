//! What a target keeps about all the ranks that one attempt brings: the memory that they need, what they
//! share, and the pages that have come ahead of them.
//!
//! While the ranks still run, each offers the keys of its pages. A page that two or more offer, or
//! that has long been unchanged, is fetched from one of them, and the images then only name it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, Write};
use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

use causeway_checkpoint::carrier::{Clocks, PAGE, Taken};
use causeway_wire::MemberId;
use tokio::sync::{OnceCell, watch};
use tokio::task::spawn_blocking;

use crate::Refusal;
use crate::copy_group::Standstill;
use crate::exchange::Exchange;
use crate::pages::{Key, Offer, Pool, Seed};
use crate::transfer::joined;

/// How long one rank waits for the others' offers. A later one shares nothing.
const OFFER_PATIENCE: Duration = Duration::from_secs(10);

/// Fewer pages than this do not repay a round trip.
const FETCHED_PAGES_MIN: usize = 256;

type Offers = BTreeMap<MemberId, Arc<Offer>>;

/// For each rank that offered, the positions in its offer of the pages that it is to supply.
type Shares = BTreeMap<MemberId, Vec<usize>>;

/// An agent makes one for each attempt, and drops it when that is decided.
pub struct Arrivals {
    expected: usize,
    needs: Mutex<BTreeMap<MemberId, u64>>,
    offers: watch::Sender<Offers>,
    shares: OnceCell<Shares>,
    supplied: watch::Sender<BTreeSet<MemberId>>,
    dates: Mutex<HashMap<Standstill, Clocks>>,
    pub(crate) pool: Arc<RwLock<Pool>>,
    pub(crate) exchange: Exchange,
}

impl Arrivals {
    /// `expected` is the number of ranks that the attempt brings to this node.
    pub fn new(expected: usize) -> Self {
        Self {
            expected,
            needs: Mutex::default(),
            offers: watch::Sender::default(),
            shares: OnceCell::new(),
            supplied: watch::Sender::default(),
            dates: Mutex::default(),
            pool: Arc::default(),
            exchange: Exchange::default(),
        }
    }

    /// The first image's `age` dates all of its `standstill`, so ranks that had one clock have one again. It must
    /// date no other: a rank that stopped later would leap ahead by the difference.
    pub(crate) fn date(&self, age: Duration, standstill: Option<Standstill>) -> Taken {
        let earlier = |now| now - age.as_nanos() as i64;
        let own = Clocks(Clocks::read().0.map(earlier));
        let at = standstill.map_or(own, |it| *self.dates.lock().unwrap().entry(it).or_insert(own));
        let (Clocks([then, _]), Clocks([now, _])) = (at, Clocks::read());
        Taken { at, age: age.min(Duration::from_nanos(now.abs_diff(then))) }
    }

    /// Counts one more rank against the node's `available` memory.
    pub(crate) fn reserve(
        &self,
        member: MemberId,
        bytes: u64,
        available: u64,
    ) -> Result<(), Refusal> {
        // By the time of a repeat, the others may have taken their memory already.
        if self.needs.lock().unwrap().insert(member, bytes).is_some() {
            return Ok(());
        }
        match self.needed() {
            needed if needed <= available => Ok(()),
            needed => Err(Refusal::new(format_args!(
                "the target has {} MB of memory free, and the ranks that would move there need {} MB",
                available / 1_000_000,
                needed.div_ceil(1_000_000)
            ))),
        }
    }

    fn needed(&self) -> u64 {
        self.needs.lock().unwrap().values().fold(0, |sum, &bytes| sum.saturating_add(bytes))
    }

    /// Waits for every rank's offer, and gives this one's share, unless there is nothing to share.
    pub(crate) async fn offer(
        &self,
        member: MemberId,
        offer: Arc<Offer>,
        available: u64,
    ) -> Option<&[usize]> {
        self.offers.send_modify(|offers| drop(offers.insert(member, offer)));
        let divide = async || {
            let mut offers = self.offers.subscribe();
            let all = offers.wait_for(|offers| offers.len() >= self.expected);
            drop(tokio::time::timeout(OFFER_PATIENCE, all).await);
            let offers = self.offers.send_replace(BTreeMap::new());
            // The pool must leave the ranks their room.
            let pages_max = available.saturating_sub(self.needed()) as usize / 2 / PAGE;
            joined(spawn_blocking(move || divide(&offers, pages_max))).await
        };
        self.shares.get_or_init(divide).await.get(&member).map(Vec::as_slice)
    }

    /// Where a rank's share is written to.
    pub(crate) fn intake(&self, seed: Seed) -> impl Write + Send + 'static {
        Intake { seed, pool: self.pool.clone() }
    }

    /// Waits until every share has come, and says which pages of `offer` the pool holds.
    pub(crate) async fn held(&self, member: MemberId, offer: Arc<Offer>) -> Vec<usize> {
        self.supplied.send_modify(|supplied| _ = supplied.insert(member));
        let suppliers = self.shares.get().map_or(0, Shares::len);
        drop(self.supplied.subscribe().wait_for(|supplied| supplied.len() >= suppliers).await);
        let pool = self.pool.clone();
        joined(spawn_blocking(move || {
            let (pool, keys) = (pool.read().unwrap(), &offer.keys);
            (0..keys.len()).filter(|&position| pool.get(keys[position]).is_some()).collect()
        }))
        .await
    }
}

/// Deals the pages out in runs, so that every source sends some and they still compress.
fn divide(offers: &Offers, pages_max: usize) -> Shares {
    let mut keys: Vec<Key> = offers.values().flat_map(|offer| offer.keys.iter().copied()).collect();
    keys.sort_unstable();
    let repeated = keys.chunk_by(Key::eq).filter(|same| same.len() > 1);
    let mut holders: HashMap<Key, usize> =
        repeated.take(pages_max).map(|same| (same[0], same.len())).collect();
    for &key in offers.values().flat_map(|offer| offer.keys.iter().take(offer.settled)) {
        if holders.len() < pages_max {
            holders.entry(key).or_insert(1);
        }
    }
    if holders.len() < FETCHED_PAGES_MIN {
        return Shares::new();
    }
    let fair = holders.len().div_ceil(offers.len());
    let share = |keys: &[Key], holders: &mut HashMap<Key, usize>| {
        let mut share = Vec::new();
        for (position, key) in keys.iter().enumerate() {
            match holders.get_mut(key) {
                Some(left) if *left > 1 && share.len() >= fair => *left -= 1,
                Some(_) => {
                    holders.remove(key);
                    share.push(position);
                }
                None => {}
            }
        }
        share
    };
    offers.iter().map(|(&member, offer)| (member, share(&offer.keys, &mut holders))).collect()
}

struct Intake {
    seed: Seed,
    pool: Arc<RwLock<Pool>>,
}

impl Write for Intake {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (pages, []) = bytes.as_chunks() else { return Err(io::ErrorKind::InvalidData.into()) };
        let mut pool = self.pool.write().unwrap();
        pages.iter().for_each(|page| pool.insert(self.seed.key(page), page));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn offers(ranges: &[Range<u64>]) -> Offers {
        let offer =
            |range: &Range<u64>| Offer { keys: range.clone().map(Key).collect(), settled: 0 };
        (0..).map(MemberId).zip(ranges.iter().map(offer).map(Arc::new)).collect()
    }

    #[test]
    fn each_common_page_has_one_supplier_and_no_other_page_has_any() {
        let offers = offers(&[0..1000, 500..2000, 500..1200, 5000..6000]);
        let shares = divide(&offers, usize::MAX);
        let supplied = shares
            .iter()
            .flat_map(|(member, share)| share.iter().map(|&at| offers[member].keys[at]));
        let mut supplied: Vec<_> = supplied.map(|key| key.0).collect();
        supplied.sort_unstable();
        assert_eq!(supplied, Vec::from_iter(500..1200));
        assert!(shares.values().all(|share| share.len() <= 350));
    }

    #[test]
    fn settled_pages_come_too_as_far_as_memory_allows() {
        let mut offers = offers(&[0..1000, 900..2000]);
        Arc::get_mut(offers.get_mut(&MemberId(0)).unwrap()).unwrap().settled = 500;
        let fetched = |pages_max| divide(&offers, pages_max).values().map(Vec::len).sum::<usize>();
        assert_eq!((fetched(usize::MAX), fetched(300)), (600, 300));
    }

    #[test]
    fn little_in_common_or_little_memory_means_no_sharing() {
        assert!(divide(&offers(&[0..1000, 990..2000]), usize::MAX).is_empty());
        assert!(divide(&offers(&[0..1000, 0..1000]), 10).is_empty());
    }

    #[test]
    fn an_image_dates_only_those_that_stopped_with_it() {
        let (arrivals, hour) = (Arrivals::new(5), Duration::from_secs(3600));
        let date = |age, id: Option<u64>| arrivals.date(age, id.map(Standstill)).at.0;
        let (began, first) = (Clocks::read().0, date(hour, Some(1)));
        assert!(first < began && date(hour, None) < began);
        assert_eq!(date(Duration::ZERO, Some(1)), first);
        assert!([Some(2), None].into_iter().all(|id| date(Duration::ZERO, id) >= began));
    }

    #[test]
    fn the_ranks_of_one_attempt_add_up_and_a_repeat_does_not() {
        let arrivals = Arrivals::new(2);
        assert!(arrivals.reserve(MemberId(0), 60, 100).is_ok());
        assert!(arrivals.reserve(MemberId(0), 60, 100).is_ok());
        assert!(arrivals.reserve(MemberId(1), 60, 100).is_err());
    }
}
