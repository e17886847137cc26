//! One client's side of the protocol, with no I/O.

use crate::{Call, Peek};
use lanternfall_model::protocol::{Key, ObjectView, Outcome};
use lanternfall_model::*;
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct Options {
    /// Unanswered requests in one shard. Past it, calls to that shard get `overloaded`.
    pub in_flight_per_shard: usize,
    /// Whether frames can go missing without a `handle_disconnected`, as on the simulator's network.
    pub lossy: bool,
    /// The node that serves peeks. Without one, the session picks a node and leaves it if it fails.
    pub home: Option<NodeId>,
}

impl Default for Options {
    fn default() -> Options {
        Options { in_flight_per_shard: 50_000, lossy: true, home: None }
    }
}

#[derive(Debug)]
pub enum Event {
    /// Every `submit` and `peek` gets exactly one.
    Done {
        tag: u64,
        outcome: Outcome,
    },
    /// A call with an `unstamped_key` is being sent under this key.
    KeyMade {
        tag: u64,
        key: Key,
    },
    /// A newer view of a followed object. `object` is `None` if it does not exist.
    View {
        id: Name,
        version: u64,
        object: Option<Box<ObjectView>>,
    },
    Emit {
        id: Name,
        name: Name,
        data: Packed,
    },
    /// Following broke off and is being resumed. Views catch up, but emits may have been missed.
    Interrupted {
        id: Name,
    },
}

/// A made key whose time the session fills in when it first sends the call.
pub fn unstamped_key(nonce: u128) -> Key {
    Key::Made { born_ms: u64::MAX, nonce }
}

/// Hand over calls and frames, call `step`, and drain `poll_frame` and `poll_event`.
pub struct Session;

impl Session {
    /// `id` must be random.
    pub fn new(_id: u64, _map: Arc<ShardMap>, _options: Options) -> Session {
        todo!()
    }
    pub fn submit(&mut self, _now: Micros, _tag: u64, _call: Call) {
        todo!()
    }
    pub fn peek(&mut self, _now: Micros, _tag: u64, _peek: Peek) {
        todo!()
    }
    pub fn follow(&mut self, _now: Micros, _id: Name) -> Result<(), Error> {
        todo!()
    }
    pub fn unfollow(&mut self, _id: &str) {
        todo!()
    }
    pub fn announce(&mut self, _region: &str, _ids: Vec<Name>) {
        todo!()
    }
    /// On an error, close the connection.
    pub fn handle_frame(&mut self, _now: Micros, _from: NodeId, _frame: &[u8]) -> Result<(), Error> {
        todo!()
    }
    /// The connection to `node` closed, or could not be opened.
    pub fn handle_disconnected(&mut self, _now: Micros, _node: NodeId) {
        todo!()
    }
    pub fn step(&mut self, _now: Micros) {
        todo!()
    }
    pub fn poll_frame(&mut self) -> Option<(NodeId, Vec<u8>)> {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    /// When `step` is next needed if nothing arrives; `Micros::MAX` at rest.
    pub fn deadline(&self) -> Micros {
        todo!()
    }
    pub fn map(&self) -> &Arc<ShardMap> {
        todo!()
    }
}
