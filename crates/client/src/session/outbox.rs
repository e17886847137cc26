//! Packs messages into one frame for each node.

use lanternfall_model::protocol::{Batch, Request, ToNode};
use lanternfall_model::{Map, NodeId, limits, wire};

/// A batch ends once it is this large, which leaves room in the frame for its last request.
const BATCH_BYTES: usize = limits::CLIENT_FRAME_BYTES / 8;
const SPARE_BYTES: usize = 4 << 10;
pub const REQUEST_BYTES: usize = limits::CLIENT_FRAME_BYTES / 2;
pub const IDS_PER_MESSAGE: usize = BATCH_BYTES / limits::ID_BYTES;

#[derive(Default)]
pub struct Outbox {
    /// The frames in the order in which they were begun, and where each node's last one is.
    frames: Vec<(NodeId, Vec<u8>)>,
    open: Map<NodeId, usize>,
    /// Emptied frames, kept for their memory.
    spare: Vec<Vec<u8>>,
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
                (head.after, head.also_heard) = (request.seq, None);
            }
        }
        self.scratch = body;
    }

    fn frame(&mut self, to: NodeId) -> &mut Vec<u8> {
        let at = self.open.entry(to).or_insert(usize::MAX);
        if self.frames.get(*at).is_none_or(|(_, frame)| frame.len() >= BATCH_BYTES) {
            *at = self.frames.len();
            self.frames.push((to, self.spare.pop().unwrap_or_default()));
        }
        &mut self.frames[*at].1
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn drain(&mut self, mut send: impl FnMut(NodeId, &[u8])) {
        self.open.clear();
        for (to, mut frame) in self.frames.drain(..) {
            send(to, &frame);
            frame.clear();
            frame.shrink_to(SPARE_BYTES);
            self.spare.push(frame);
        }
    }
}
