//! A set of connections that share a reading budget. A turn touches only those that have something to do.

use super::stream::Stream;
use lanternfall_model::{Map, prefetch};
use mio::event::Event;
use std::{collections::VecDeque, mem};

/// A connection's token with the poller, and its `LinkId`. None is used twice.
pub type StreamId = u64;

/// What a read costs at least, and what a step of a TLS handshake costs, in bytes' worth of work.
const READ_COST: usize = 2 << 10;
const HANDSHAKE_COST: usize = 32 << 10;

pub struct Member<T> {
    pub stream: Stream,
    pub tag: T,
    is_unread: bool,
    is_unflushed: bool,
}

pub struct Pool<T> {
    members: Map<StreamId, Member<T>>,
    /// Those that the kernel may hold bytes for, in the order of their turns.
    unread: VecDeque<StreamId>,
    /// Those with new input, or a failure, that the owner has not looked at.
    stirred: Vec<StreamId>,
    unflushed: Vec<StreamId>,
}

impl<T> Default for Pool<T> {
    fn default() -> Self {
        Pool { members: Map::default(), unread: VecDeque::new(), stirred: Vec::new(), unflushed: Vec::new() }
    }
}

impl<T> Pool<T> {
    /// The stream may come from another pool, in any state.
    pub fn insert(&mut self, stream: Stream, tag: T) -> StreamId {
        let id = stream.token().0 as StreamId;
        self.members.insert(id, Member { stream, tag, is_unread: true, is_unflushed: true });
        self.unread.push_back(id);
        self.stirred.push(id);
        self.unflushed.push(id);
        id
    }

    pub fn remove(&mut self, id: StreamId) -> Option<Member<T>> {
        self.members.remove(&id)
    }

    pub fn get(&mut self, id: StreamId) -> Option<&mut Member<T>> {
        self.members.get_mut(&id)
    }

    /// Begins to load the member into the processor's cache.
    pub fn warm(&self, id: StreamId) {
        self.members.get(&id).into_iter().for_each(prefetch);
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (StreamId, &Member<T>)> {
        self.members.iter().map(|(id, member)| (*id, member))
    }

    pub fn fail(&mut self, id: StreamId, reason: &str) {
        if let Some(member) = self.members.get_mut(&id) {
            member.stream.fail(reason);
            self.stirred.push(id);
        }
    }

    /// Says whether the event was for a member.
    pub fn note(&mut self, event: &Event) -> bool {
        let id = event.token().0 as StreamId;
        let Some(member) = self.members.get_mut(&id) else { return false };
        if member.stream.note(event) && !mem::replace(&mut member.is_unread, true) {
            self.unread.push_back(id);
        }
        if event.is_writable() && member.stream.has_output() && !mem::replace(&mut member.is_unflushed, true) {
            self.unflushed.push(id);
        }
        true
    }

    /// Reads round-robin until the sockets are empty or `budget` bytes are spent.
    pub fn read(&mut self, scratch: &mut [u8], mut budget: usize) {
        while budget > 0
            && let Some(id) = self.unread.pop_front()
        {
            let Some(member) = self.members.get_mut(&id) else { continue };
            let least_cost = if member.stream.is_shaking_hands() { HANDSHAKE_COST } else { READ_COST };
            let count;
            (count, member.is_unread) = member.stream.read(scratch);
            budget = budget.saturating_sub(count.max(least_cost));
            if member.is_unread {
                self.unread.push_back(id);
            }
            if member.stream.has_output() && !mem::replace(&mut member.is_unflushed, true) {
                self.unflushed.push(id);
            }
            self.stirred.push(id);
        }
    }

    /// The members to look at, some perhaps twice or gone.
    pub fn take_stirred(&mut self) -> Vec<StreamId> {
        mem::take(&mut self.stirred)
    }

    /// Whether the kernel has taken all that the member was given.
    pub fn has_room(&self, id: StreamId) -> bool {
        self.members.get(&id).is_some_and(|member| member.stream.backlog() == 0)
    }

    /// Sends a frame, unless the member is gone.
    pub fn send(&mut self, id: StreamId, frame: &[&[u8]]) {
        let Some(member) = self.members.get_mut(&id) else { return };
        member.stream.send_slices(frame);
        if member.stream.needs_flush() && !mem::replace(&mut member.is_unflushed, true) {
            self.unflushed.push(id);
        }
    }

    pub fn flush(&mut self) {
        for id in self.unflushed.drain(..) {
            let Some(member) = self.members.get_mut(&id) else { continue };
            member.is_unflushed = false;
            member.stream.flush();
            if member.stream.failure.is_some() {
                self.stirred.push(id);
            }
        }
    }

    pub fn has_work(&self) -> bool {
        !self.unread.is_empty() || !self.stirred.is_empty()
    }
}
