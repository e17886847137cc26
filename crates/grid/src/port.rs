//! What passes between a node and its switch: one batch each way for each turn.

use crate::{Class, StationId};
use lanternfall_model::directory::Bulletin;
use lanternfall_model::{Error, Micros, NodeId, wire};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

#[derive(Serialize, Deserialize)]
pub(crate) enum Command<'a> {
    /// The time that later frames are stamped with.
    Stamp(Micros),
    Send {
        to: NodeId,
        class: Class,
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
    Multicast {
        to: Cow<'a, [NodeId]>,
        class: Class,
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
    SendToClient {
        client: StationId,
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
    CloseClient(StationId),
    /// Encoded, since a switch gets each change from every one of its nodes and reads it once.
    Map {
        version: u64,
        #[serde(with = "serde_bytes")]
        news: &'a [u8],
    },
    Revoke(Cow<'a, [u64]>),
}

/// One turn's output of a node. Its first batch after attaching must start with its whole directory.
#[derive(Default)]
pub struct Commands {
    batch: Vec<u8>,
    stamp: Option<Micros>,
}

impl Commands {
    /// Receivers learn that the frames which follow were sent no earlier than this.
    pub fn set_stamp(&mut self, now: Micros) {
        self.stamp = Some(now);
    }

    fn put(&mut self, command: Command) {
        if let Some(stamp) = self.stamp.take() {
            wire::put(&mut self.batch, &Command::Stamp(stamp));
        }
        wire::put(&mut self.batch, &command);
    }

    pub fn send(&mut self, to: NodeId, class: Class, frame: &[u8]) {
        self.put(Command::Send { to, class, frame });
    }

    pub fn multicast(&mut self, to: &[NodeId], class: Class, frame: &[u8]) {
        self.put(Command::Multicast { to: to.into(), class, frame });
    }

    pub fn send_to_client(&mut self, client: StationId, frame: &[u8]) {
        self.put(Command::SendToClient { client, frame });
    }

    /// The node gets `Closed`, and the client a reset.
    pub fn close_client(&mut self, client: StationId) {
        self.put(Command::CloseClient(client));
    }

    pub fn inform(&mut self, bulletin: &Bulletin) {
        match bulletin {
            Bulletin::Map(news) => self.put(Command::Map { version: news.version(), news: &wire::encode(news) }),
            Bulletin::Revoked(numbers) => self.put(Command::Revoke(numbers.into())),
        }
    }

    /// For `Switch::handle_commands`.
    pub fn batch(&self) -> &[u8] {
        &self.batch
    }

    pub fn clear(&mut self) {
        self.batch.clear();
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Delivery<'a> {
    Frame {
        from: NodeId,
        /// By this machine's clock, no later than the sender's stamp. It is 0 where a link has only just opened.
        sent_after: Micros,
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
    /// Frames of this class to or from these nodes have been lost.
    Reset { class: Class, nodes: Cow<'a, [NodeId]> },
    /// Any frame may have been lost, and every client is closed. It comes first after attaching.
    ResetAll,
    /// No switch has checked that the credentials are good.
    Opened {
        client: StationId,
        #[serde(with = "serde_bytes")]
        credentials: &'a [u8],
    },
    ClientFrame {
        client: StationId,
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
    /// The client may be opened again, under the same id.
    Closed { client: StationId },
}

/// Reads a batch that a switch has delivered.
pub fn deliveries(batch: &[u8]) -> impl Iterator<Item = Result<Delivery<'_>, Error>> {
    read_all(batch)
}

/// Ends after the first error.
pub(crate) fn read_all<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = Result<T, Error>> {
    std::iter::from_fn(move || (!bytes.is_empty()).then(|| wire::take(&mut bytes).inspect_err(|_| bytes = &[])))
}
