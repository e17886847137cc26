//! Packs messages into one frame for each node.

use lanternfall_model::protocol::{Batch, Request, ToNode};
use lanternfall_model::{NodeId, limits, wire};
use std::collections::{BTreeMap, VecDeque};

/// A batch ends once it is this large, which leaves room in the frame for its last request.
const BATCH_BYTES: usize = limits::CLIENT_FRAME_BYTES / 8;
pub const REQUEST_BYTES: usize = limits::CLIENT_FRAME_BYTES / 2;
pub const IDS_PER_MESSAGE: usize = BATCH_BYTES / limits::ID_BYTES;

#[derive(Default)]
pub struct Outbox {
    open: BTreeMap<NodeId, Vec<u8>>,
    full: VecDeque<(NodeId, Vec<u8>)>,
    scratch: Vec<u8>,
}

impl Outbox {
    pub fn put(&mut self, to: NodeId, message: &ToNode) {
        wire::put(self.frame(to), message);
    }

    /// Sends `requests` as one batch, or as a chain of batches if they are large. `head` has no requests of its own.
    pub fn put_requests<'a>(&mut self, to: NodeId, mut head: Batch, requests: impl Iterator<Item = &'a Request>) {
        let mut body = std::mem::take(&mut self.scratch);
        let mut requests = requests.peekable();
        let mut count = 0usize;
        while let Some(request) = requests.next() {
            wire::put(&mut body, request);
            count += 1;
            if body.len() >= BATCH_BYTES || requests.peek().is_none() {
                // A batch ends with its list's length and elements, so borrowed requests can be spliced in.
                let frame = self.frame(to);
                wire::put(frame, &ToNode::Batch(head.clone()));
                frame.pop();
                wire::put(frame, &std::mem::take(&mut count));
                frame.append(&mut body);
                head.after = request.seq;
            }
        }
        self.scratch = body;
    }

    fn frame(&mut self, to: NodeId) -> &mut Vec<u8> {
        let frame = self.open.entry(to).or_default();
        if frame.len() >= BATCH_BYTES {
            self.full.push_back((to, std::mem::take(frame)));
        }
        frame
    }

    pub fn pop(&mut self) -> Option<(NodeId, Vec<u8>)> {
        self.full.pop_front().or_else(|| self.open.pop_first())
    }
}
