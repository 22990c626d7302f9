//! Finds the communicator that carried a message, when news of the message comes after its send.
//!
//! The program may have freed the communicator by then, and a partitioned message has a context of its
//! own. So an elastic job keeps a note of both kinds for as long as such news can come.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};

use crate::Communicator;
use crate::communicator::{self, Channel, Context, Properties};
use crate::engine::Engine;
use crate::handle::locked;
use crate::handler::Scope;

/// Fewer notes than this are not worth a search for those that can go.
const PRUNED_NOTES_MIN: usize = 64;

pub(crate) struct Carrier {
    /// The null handle, if it has been freed.
    pub handle: i32,
    pub scope: Scope,
}

struct Note {
    properties: Arc<Properties>,
    /// Whatever can still send in this context.
    sender: Weak<dyn Any + Send + Sync>,
}

struct Notes {
    by_context: BTreeMap<u64, Note>,
    /// How many the last search kept.
    kept: usize,
}

static NOTES: Mutex<Notes> = Mutex::new(Notes { by_context: BTreeMap::new(), kept: 0 });

/// Notes that messages which `sender` sends in `context` belong to `communicator`.
pub(crate) fn note(
    engine: &mut Engine,
    context: u64,
    communicator: &Communicator,
    sender: &Arc<impl Any + Send + Sync>,
) {
    if !engine.endpoint.settings().elastic {
        return;
    }
    engine.advance();
    let mut notes = locked(&NOTES);
    if notes.by_context.len() >= PRUNED_NOTES_MIN.max(2 * notes.kept) {
        let unsettled: BTreeSet<_> =
            engine.endpoint.unsettled().map(|it| it.label.context).collect();
        let is_needed = |context: &u64, note: &mut Note| {
            note.sender.strong_count() > 0 || unsettled.contains(context)
        };
        notes.by_context.retain(is_needed);
        notes.kept = notes.by_context.len();
    }
    let (properties, sender) = (communicator.properties.clone(), Arc::downgrade(sender));
    notes.by_context.insert(context, Note { properties, sender });
}

/// `None` for a message of the library's own, whose call fails by itself.
pub(crate) fn of(context: u64) -> Option<Carrier> {
    if Channel::is_internal(context) {
        return None;
    }
    let noted = locked(&NOTES).by_context.get(&context).map(|note| note.properties.clone());
    let live = || Some(communicator::find(Context::of_point_channel(context)?)?.properties.clone());
    let Some(properties) = noted.or_else(live) else {
        return Some(Carrier { handle: communicator::NULL, scope: Scope::unattached() });
    };
    Some(Carrier { handle: properties.live_handle(), scope: Scope::Of(properties) })
}
