//! What a bundle's payload holds. Only the two stations of a channel read it.

use lanternfall_model::NodeId;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// A client may have sent a node this much that the node has not been handed, and one frame more.
pub const CREDIT_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub enum Record<'a> {
    Frame {
        from: NodeId,
        to: NodeId,
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
    /// The nodes that the next `Multicast` is for. It stands apart so that many machines can share that record's bundle.
    Audience(Cow<'a, [NodeId]>),
    Multicast {
        from: NodeId,
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
    /// Frames to or from this node have been lost.
    Reset(NodeId),

    /// A client's first record, and its first after a reset.
    Credentials(#[serde(with = "serde_bytes")] &'a [u8]),
    /// To or from a client.
    ClientFrame {
        node: NodeId,
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
    /// The node has been handed this much more of the client's frames.
    Credit {
        node: NodeId,
        bytes: usize,
    },
    /// The answer to a client's `Reset`: the node has been told, and its frames to the client may have been lost.
    Closed(NodeId),
    Goodbye,
}
