//! What passes between a node and its switch. A turn usually makes one batch each way.

use crate::queue::{Queue, Slices, consume_all, fronts};
use crate::{Beat, Class, StationId};
use lanternfall_model::directory::Bulletin;
use lanternfall_model::{Error, Micros, NodeId, wire};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// The lines are those of the classes, and then this one.
const CLIENTS_LINE: usize = 4;
/// The most of each line in one batch.
const BATCH_BYTES: [usize; 5] = [256 << 10, 64 << 10, 64 << 10, 16 << 10, 64 << 10];
/// What may wait in each line when a turn begins. Leases ride on the first.
const CREDIT_BYTES: [usize; 5] = [0, 256 << 10, 256 << 10, 16 << 20, 1 << 20];

#[derive(Serialize, Deserialize)]
pub(crate) enum Command<'a> {
    Send {
        stamp: Micros,
        to: NodeId,
        class: Class,
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
    Multicast {
        stamp: Micros,
        to: Cow<'a, [NodeId]>,
        class: Class,
        /// If it is a beacon, the path whose turn it is.
        beacon_path: Option<u8>,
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
    World(u32),
    /// The node has said all that it will in this beat.
    Answer(Beat),
    /// The node has taken its turn for a `FirstReading`.
    ReadAgain,
}

/// A node's output, until its switch has room for it. Each class waits in its own line, and so do frames for clients.
/// The first batch after attaching must start with the node's world and its whole directory.
#[derive(Default)]
pub struct Commands {
    lines: [Queue; 5],
    stamp: Micros,
    is_held: bool,
    /// It follows all that waits, except bulk.
    answer: Option<Beat>,
    /// It passes all that is held.
    wants_second_reading: bool,
}

impl Commands {
    /// Keeps everything back until `answer`.
    pub fn hold(&mut self) {
        self.is_held = true;
    }

    pub fn answer(&mut self, beat: Beat) {
        (self.is_held, self.answer) = (false, Some(beat));
    }

    pub fn read_again(&mut self) {
        self.wants_second_reading = true;
    }

    /// Receivers learn that the frames which follow were sent no earlier than this.
    pub fn set_stamp(&mut self, now: Micros) {
        self.stamp = now;
    }

    fn put(&mut self, command: Command) {
        let line = match command {
            Command::Send { class, .. } | Command::Multicast { class, .. } => class as usize,
            Command::SendToClient { .. } | Command::CloseClient(_) => CLIENTS_LINE,
            _ => Class::Log as usize,
        };
        self.lines[line].push(|bytes| wire::put(bytes, &command));
    }

    pub fn send(&mut self, to: NodeId, class: Class, frame: &[u8]) {
        self.put(Command::Send { stamp: self.stamp, to, class, frame });
    }

    pub fn multicast(&mut self, to: &[NodeId], class: Class, frame: &[u8]) {
        self.put(Command::Multicast { stamp: self.stamp, to: to.into(), class, beacon_path: None, frame });
    }

    /// `number` rises by one from each of a series of beacons to the next.
    pub fn beacon(&mut self, to: &[NodeId], number: u64, frame: &[u8]) {
        let (class, beacon_path) = (Class::Streams, Some(number as u8 % 2));
        self.put(Command::Multicast { stamp: self.stamp, to: to.into(), class, beacon_path, frame });
    }

    pub fn send_to_client(&mut self, client: StationId, frame: &[u8]) {
        self.put(Command::SendToClient { client, frame });
    }

    /// The node gets `Closed`, and the client a reset.
    pub fn close_client(&mut self, client: StationId) {
        self.put(Command::CloseClient(client));
    }

    /// Says which world the maps that follow are of. The first of them must be whole.
    pub fn name_world(&mut self, world: u32) {
        self.put(Command::World(world));
    }

    pub fn inform(&mut self, bulletin: &Bulletin) {
        match bulletin {
            Bulletin::Map(news) => self.put(Command::Map { version: news.version(), news: &wire::encode(news) }),
            Bulletin::Revoked(numbers) => self.put(Command::Revoke(numbers.into())),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.answer.is_none() && !self.wants_second_reading && self.lines.iter().all(|line| line.len() == 0)
    }

    /// Whether some line is past its credit. The node should then begin no turn, which is what bounds the lines.
    pub fn is_behind(&self) -> bool {
        !self.is_held && self.lines.iter().zip(CREDIT_BYTES).any(|(line, credit)| line.len() > credit)
    }

    /// Gives `send` a batch with the front of each line, if there is anything. Each slice has whole commands, for
    /// `Switch::handle_commands`.
    pub fn send_batch<T>(&mut self, send: impl FnOnce(&[&[u8]]) -> T) -> Option<T> {
        let request = std::mem::take(&mut self.wants_second_reading).then(|| wire::encode(&Command::ReadAgain));
        if self.is_held {
            return request.map(|request| send(&[&request]));
        }
        let answer;
        let mut batch = Slices::from_iter(request.as_deref());
        let sizes = fronts(&self.lines, BATCH_BYTES, &mut batch);
        let is_all_said = (0..sizes.len()).all(|at| sizes[at] == self.lines[at].len() || at == Class::Bulk as usize);
        if let Some(beat) = self.answer.take_if(|_| is_all_said) {
            answer = wire::encode(&Command::Answer(beat));
            batch.push(&answer);
        }
        let outcome = (!batch.is_empty()).then(|| send(&batch));
        drop(batch);
        consume_all(&mut self.lines, sizes);
        outcome
    }

    /// Fills `batch` with the same. Says whether there was anything.
    pub fn take_batch(&mut self, batch: &mut Vec<u8>) -> bool {
        batch.clear();
        self.send_batch(|slices| slices.iter().for_each(|slice| batch.extend_from_slice(slice))).is_some()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Delivery<'a> {
    Frame {
        from: NodeId,
        /// By this machine's clock, no later than the sender's stamp. It is 0 where a link has only just opened, or
        /// was idle while a clock stood still.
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
    /// The switch awaits the node's answer.
    Beat(Beat),
    /// The same, and the node may ask for what comes from other nodes meanwhile, before it answers.
    FirstReading(Beat),
    /// This batch has that.
    SecondReading,
}

/// Reads a batch that a switch has delivered.
pub fn deliveries(batch: &[u8]) -> impl Iterator<Item = Result<Delivery<'_>, Error>> {
    read_all(batch)
}

/// Ends after the first error.
pub(crate) fn read_all<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = Result<T, Error>> {
    std::iter::from_fn(move || (!bytes.is_empty()).then(|| wire::take(&mut bytes).inspect_err(|_| bytes = &[])))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_passes_a_snapshot_and_only_live_lines_hold_a_node_back() {
        let (mut commands, mut batch) = (Commands::default(), Vec::new());
        commands.set_stamp(1);
        (0..100).for_each(|_| commands.send(2, Class::Bulk, &[0; 64 << 10]));
        assert!(!commands.is_behind());
        commands.set_stamp(2);
        commands.send(2, Class::Log, b"beat");
        assert!(commands.is_behind());

        assert!(commands.take_batch(&mut batch));
        let sent = read_all(&batch).map(|command| match command.unwrap() {
            Command::Send { class, stamp, .. } => (class, stamp),
            _ => panic!("only frames were sent"),
        });
        assert_eq!(sent.collect::<Vec<_>>(), [(Class::Log, 2), (Class::Bulk, 1)]);
        assert!(!commands.is_behind() && !commands.is_empty());
    }
}
