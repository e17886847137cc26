//! Gives a shard's code to the nodes that it is about to move to, before any of them replaces a member.
//!
//! A member's stream begins only once it votes, and a move may replace every member within a second.

use crate::context::Context;
use crate::owner::Owner;
use crate::table::PARTS;
use crate::{CodeMessage, KeepTicket};
use lanternfall_model::{Micros, NodeId, SECOND};

const ROWS_PER_PAGE: usize = 256;
/// A move goes ahead once a page has had no answer for this long. Its joiner then gets the code as a member.
const PATIENCE: Micros = 2 * SECOND;

#[derive(Default)]
pub struct Joiners {
    nodes: Vec<NodeId>,
    /// The next part of the ledger's scripts.
    part: usize,
    /// The last page's number, those who have yet to answer it, and until when they may.
    number: u64,
    awaited: Vec<NodeId>,
    until: Micros,
}

impl Owner {
    /// Whether these nodes have the shard's code, or have had their time. Otherwise it is being sent to them.
    pub fn has_stocked(&mut self, nodes: Vec<NodeId>, cx: &mut Context) -> bool {
        if self.code.joiners.nodes != nodes {
            self.code.joiners = Joiners { nodes, ..Joiners::default() };
            self.send_next_page(cx);
        }
        self.code.joiners.awaited.is_empty() || cx.link.now >= self.code.joiners.until
    }

    fn send_next_page(&mut self, cx: &mut Context) {
        let (joiners, mut keys) = (&mut self.code.joiners, Vec::new());
        while keys.is_empty() && joiners.part < PARTS && !joiners.nodes.is_empty() {
            self.books.scripts.scan(&mut joiners.part, ROWS_PER_PAGE, |_, script| keys.extend(script.outlined()));
            keys.retain(|key| cx.code.touch(*key, cx.link.now));
        }
        if !keys.is_empty() {
            joiners.number = self.code.keeping.next_number();
            joiners.awaited = joiners.nodes.clone();
            joiners.until = cx.link.now + PATIENCE;
            let ticket = KeepTicket { shard: self.books.shard, reign: self.books.reign, number: joiners.number };
            joiners.nodes.iter().for_each(|to| cx.link.send(*to, CodeMessage::Keep(ticket, keys.clone()).into()));
        }
    }

    pub(super) fn note_joiner_kept(&mut self, from: NodeId, number: u64, cx: &mut Context) {
        let Joiners { awaited, number: last, .. } = &mut self.code.joiners;
        if number == *last && awaited.extract_if(.., |node| *node == from).count() > 0 && awaited.is_empty() {
            self.send_next_page(cx);
        }
    }
}
