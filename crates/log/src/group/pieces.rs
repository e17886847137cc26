//! An entry that is too large for one message goes in pieces, which the follower asks for one at a time.
//!
//! The network drops a channel that holds too much, so such an entry would otherwise never be saved, nor any after it.
//! Whenever raft-rs would send it, the owner sends an empty piece. That begins the asking, or renews it after a loss.

use super::Group;
use crate::{
    context::Context,
    membership::Replica,
    message::{Append, Body, Entry, EntryKind, Piece, Position},
};
use lanternfall_model::{MS, Micros, SECOND};

pub const WHOLE_BYTES_MAX: usize = 4 << 20;
const PIECE_BYTES: usize = 1 << 20;
const ASK_AGAIN: Micros = 300 * MS;
const ABANDONED: Micros = 10 * SECOND;

/// The start of an entry. Its position names it, whichever owner sends the rest.
pub struct Partial {
    position: Position,
    data: Vec<u8>,
    asked_at: Option<Micros>,
}

pub fn is_large(append: &Append) -> bool {
    append.entries.iter().any(|entry| entry.data.len() > WHOLE_BYTES_MAX)
}

/// An append's message. A large entry is always alone in its append.
pub fn body_of(mut append: Append) -> Body {
    if !is_large(&append) {
        return Body::Append(append);
    }
    let total = std::mem::take(&mut append.entries[0].data).len() as u64;
    Body::Piece(Box::new(Piece { append, total, offset: 0 }))
}

impl Group {
    pub(super) fn on_piece(&mut self, cx: &mut Context, from: Replica, Piece { append, total, offset }: Piece) {
        let [Entry { term, kind: EntryKind::Data, data }] = &append.entries[..] else { return };
        if !append.is_valid() {
            return;
        }
        let position = Position { term: *term, index: append.after.index + 1 };
        let has = |group: &Group, at: Position| group.raft.raft_log.match_term(at.index, at.term);
        if has(self, position) {
            return self.on_append(cx, from, Append { after: position, entries: Vec::new(), ..append });
        }
        // This tells the owner if the two logs part earlier.
        self.on_append(cx, from, Append { entries: Vec::new(), ..append });
        if self.raft.term != append.term || !has(self, append.after) {
            return;
        }
        let earlier = self.partial.take().filter(|partial| partial.position == position);
        let mut partial = earlier.unwrap_or(Partial { position, data: Vec::new(), asked_at: None });
        if offset == partial.data.len() as u64 && !data.is_empty() {
            partial.data.extend_from_slice(data);
            partial.asked_at = None;
        }
        if partial.data.len() as u64 == total {
            let entry = Entry { term: position.term, kind: EntryKind::Data, data: partial.data.into() };
            return self.on_append(cx, from, Append { entries: vec![entry], ..append });
        }
        if partial.asked_at.is_none_or(|at| cx.since(at) >= ASK_AGAIN) {
            partial.asked_at = Some(cx.now);
            self.send(cx, from, Body::WantPiece { after: append.after, offset: partial.data.len() as u64 });
        }
        self.partial = Some(partial);
    }

    pub(super) fn on_want_piece(&self, cx: &mut Context, from: Replica, after: Position, offset: u64) {
        let store = self.raft.store();
        if self.owner.is_none()
            || self.lapse.is_some()
            || !(store.base_index()..store.last()).contains(&after.index)
            || !self.raft.raft_log.match_term(after.index, after.term)
        {
            return;
        }
        let entry = store.entry(after.index + 1);
        let (total, first) = (entry.data.len(), entry.data.len().min(offset as usize));
        let entries = vec![Entry { data: entry.data.slice(first..total.min(first + PIECE_BYTES)), ..*entry }];
        let (commit, may_rejoin) = (self.committed(), self.may_rejoin(cx, from));
        let append = Append { term: self.raft.term, stamp: cx.now, after, commit, may_rejoin, entries };
        self.send(cx, from, Body::Piece(Box::new(Piece { append, total: total as u64, offset })));
    }

    pub(super) fn drop_abandoned_pieces(&mut self, cx: &Context) {
        self.partial.take_if(|partial| partial.asked_at.is_some_and(|at| cx.since(at) > ABANDONED));
    }
}
