//! Other nodes' fetches, which wait here until they may be answered.
//!
//! An object's own handlers run ahead of the log, and may have acted on more than is saved. So a script's fresh fetch waits
//! until the changes that its object has on arrival are saved. A fetch that the lease does not cover waits for the followers
//! to confirm the owner. If its asker polls them itself, it gets a provisional answer first (`replica/polls.rs`).

use crate::context::Link;
use crate::ledger::Row;
use crate::owner::books::Books;
use crate::replica::{Feeds, bytes_of};
use crate::{Fetch, PeerMessage, Reading, Wish};
use lanternfall_grid::Class;
use lanternfall_log::Electorate;
use lanternfall_model::{Micros, NodeId, limits};

/// Its sender has asked again by then.
pub const FETCH_LIFE: Micros = 2 * crate::resends::SILENCE;

pub struct Asker {
    pub node: NodeId,
    pub arrived: Micros,
    /// The lease lasts until the fetch's `sent_by`.
    pub is_leased: bool,
    /// Present while it is owed a provisional answer.
    pub electorate: Option<Electorate>,
}

struct Waiting {
    fetch: Fetch,
    asker: Asker,
    /// The answer must show this much.
    revision: u64,
}

#[derive(Default)]
pub struct Fetches(Vec<Waiting>);

impl Fetches {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn add(&mut self, fetch: Fetch, asker: Asker, books: &mut Books) {
        *books.wants_confirmation() |= !asker.is_leased;
        let revision_in = |row: Row| row.object.map(|object| object.revision);
        let is_unsaved = fetch.is_fresh && revision_in(books.saved_row(&fetch.id)) != revision_in(books.row(&fetch.id));
        let revision = if is_unsaved { books.revision_of(&fetch.id) } else { books.saved_revision() };
        self.0.push(Waiting { fetch, asker, revision });
    }

    /// Drops those that no lease has come for.
    pub fn expire(&mut self, now: Micros) {
        self.0.retain(|waiting| now < waiting.asker.arrived + FETCH_LIFE);
    }

    /// Needs the lease. Says whether it has left some for the next step.
    pub fn serve(&mut self, books: &Books, confirmed_at: Micros, feeds: &mut Feeds, link: &mut Link) -> bool {
        let (mut large_bytes, mut has_more) = (0, false);
        self.0.retain_mut(|Waiting { fetch, asker, revision }| {
            let is_confirmed = asker.is_leased || asker.arrived <= confirmed_at;
            if !is_confirmed && asker.electorate.is_none() {
                return true;
            }
            let is_awaited = link.now < asker.arrived + FETCH_LIFE;
            let is_settled = |goods| books.saved_row(&fetch.id).is_settled_up_to(*revision, goods);
            if *revision > books.saved_revision() || !fetch.settle.is_none_or(is_settled) {
                return is_awaited;
            }
            let electorate = asker.electorate.take().filter(|_| !is_confirmed).map(Box::new);
            let mut view = books.saved_view(&fetch.id);
            let (parts, steps) = feeds.shorten_fetched(&mut view, fetch.wish, link);
            let bytes = view.bytes() + bytes_of(&steps);
            if bytes >= limits::LARGE_BYTES && asker.node != link.me {
                // A large view is not worth sending twice.
                if !is_confirmed || link.is_full(asker.node, Class::Requests) {
                    return is_awaited;
                }
                if large_bytes >= link.capacities.step_bytes {
                    has_more = true;
                    return is_awaited;
                }
                large_bytes += bytes;
            }
            let leased = Reading { shard: books.shard, reign: books.reign, clock: link.now };
            let fetch = Fetch { wish: Wish::new(parts, fetch.wish.held()), ..fetch.clone() };
            let answer = match steps {
                Some(steps) => PeerMessage::FetchedChanges { fetch, view, steps, leased, electorate },
                None => PeerMessage::Fetched { fetch, view, leased, electorate },
            };
            if books.is_restoring {
                link.send(asker.node, PeerMessage::BeingRestored);
            }
            link.send(asker.node, answer);
            !is_confirmed
        });
        has_more
    }
}
