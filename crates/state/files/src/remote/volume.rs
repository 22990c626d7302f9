//! One mounted directory, as a set of parts that each serve one kind of request.
//!
//! All parts share the [`InodeCache`]. Each owns whatever else it needs, and uses only parts that [`Volume::new`]
//! makes before it. The volume's own methods, in [`super::attributes`], route the requests about attributes.

use std::path::PathBuf;
use std::sync::Arc;

use super::entries::Entries;
use super::inode_cache::InodeCache;
use super::leases::LeaseClient;
use super::listing::OpenDirectories;
use super::locks::LockClient;
use super::lookup::Lookups;
use super::mappings::Mappings;
use super::naming::NameCalls;
use super::numbers::Numbers;
use super::opening::Opens;
use super::reader::Reader;
use super::reading::Reads;
use super::self_calls::SelfCalls;
use super::session::Session;
use super::special::Specials;
use super::unlocked::Unlocked;
use super::writing::Writes;

pub struct Volume {
    pub cache: Arc<InodeCache>,
    pub lookups: Arc<Lookups>,
    pub reads: Arc<Reads>,
    pub mappings: Arc<Mappings>,
    pub writes: Arc<Writes>,
    pub opens: Arc<Opens>,
    pub numbers: Arc<Numbers>,
    pub naming: Arc<NameCalls>,
    pub unlocked: Arc<Unlocked>,
    pub entries: Arc<Entries>,
    pub locks: Arc<LockClient>,
    pub listings: Arc<OpenDirectories>,
}

/// The node's own directories that a volume knows of.
#[derive(Default)]
pub struct NodeDirectories {
    /// The directories that are mounted on top of the volume.
    pub local: Vec<PathBuf>,
    /// Where the volume's root can be read without the mount, if the node has that.
    pub beneath: Option<PathBuf>,
    /// For what is too large for memory.
    pub spill: PathBuf,
}

impl Volume {
    /// `index` is the volume's position among the mount's file systems.
    pub fn new(
        root: PathBuf,
        NodeDirectories { local, beneath, spill }: NodeDirectories,
        session: Arc<Session>,
        reader: Reader,
        runtime: tokio::runtime::Handle,
        (self_calls, index): (SelfCalls, usize),
    ) -> Arc<Self> {
        let cache = InodeCache::new(root, local, session, runtime, self_calls);
        let lookups = Lookups::new(cache.clone());
        let reads = Reads::new(cache.clone(), reader);
        let mappings = Mappings::new(cache.clone(), reads.clone(), index, spill);
        let leases = LeaseClient::new(cache.clone());
        let writes = Writes::new(cache.clone(), mappings.clone(), leases.clone());
        let opens = Opens::new(cache.clone(), mappings.clone(), leases.clone());
        let numbers = Numbers::new(cache.clone());
        let naming = NameCalls::new(cache.clone(), lookups.clone(), numbers.clone());
        let unlocked = Unlocked::new(cache.clone(), lookups.clone(), opens.clone(), naming.clone());
        let specials = Specials::new(cache.clone(), beneath);
        let entries =
            Entries::new(cache.clone(), lookups.clone(), unlocked.clone(), specials.clone());
        let locks = LockClient::new(cache.clone());
        let listings = OpenDirectories::new(cache.clone());
        Arc::new(Self {
            cache,
            lookups,
            reads,
            mappings,
            writes,
            opens,
            numbers,
            naming,
            unlocked,
            entries,
            locks,
            listings,
        })
    }
}
