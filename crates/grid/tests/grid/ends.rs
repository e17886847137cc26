//! What the ends send and get, and the contract between the two.

use lanternfall_grid::Class;
use lanternfall_model::{Micros, NodeId, wire};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum End {
    Node(NodeId),
    Client(usize),
}

/// No frame begins with this byte.
pub const BEACON: u8 = 0xff;

/// The sender, the receiver and the class.
type Flow = (End, End, Class);

#[derive(Default)]
struct Record {
    /// The serial numbers of its frames, in order.
    sent: Vec<u64>,
    got: BTreeSet<u64>,
    /// The place in `sent` of the next frame. After a reset, any may come.
    next: Option<usize>,
    /// How many had been sent when the sender was last told of a reset.
    excused: usize,
}

#[derive(Default)]
pub struct Ends {
    flows: BTreeMap<Flow, Record>,
    /// The true time at which each frame was sent.
    pub sent_at: Vec<Micros>,
    pub delays: Vec<Micros>,
    pub resets: usize,
    pub beacons: usize,
}

impl Ends {
    fn flow(&mut self, flow: Flow) -> &mut Record {
        self.flows.entry(flow).or_insert_with(|| Record { next: Some(0), ..Record::default() })
    }

    pub fn frame(&mut self, now: Micros, from: End, to: &[End], class: Class, bytes: usize) -> Vec<u8> {
        let serial = self.sent_at.len() as u64;
        self.sent_at.push(now);
        to.iter().for_each(|to| self.flow((from, *to, class)).sent.push(serial));
        let mut frame = wire::encode(&(from, class, serial));
        frame.resize(bytes.max(frame.len()), serial as u8);
        frame
    }

    /// Returns when the frame was sent.
    pub fn receive(&mut self, now: Micros, from: End, to: End, mut frame: &[u8]) -> Micros {
        let (sender, class, serial): (End, Class, u64) = wire::take(&mut frame).unwrap();
        assert!(sender == from && frame.iter().all(|byte| *byte == serial as u8));
        let record = self.flow((from, to, class));
        let place = record.sent.binary_search(&serial).expect("a frame for another end");
        assert!(record.next.is_none_or(|next| next == place), "{from:?} to {to:?}: {place} for {:?}", record.next);
        record.next = Some(place + 1);
        let (is_new, sent_at) = (record.got.insert(serial), self.sent_at[serial as usize]);
        self.delays.extend(is_new.then_some(now - sent_at));
        sent_at
    }

    /// It names the last frame before it.
    pub fn beacon(&mut self, from: End, to: End) -> Vec<u8> {
        wire::encode(&(BEACON, self.flow((from, to, Class::Streams)).sent.last()))
    }

    pub fn receive_beacon(&mut self, from: End, to: End, rest: &[u8]) {
        let (follows, record) = (wire::decode::<Option<u64>>(rest).unwrap(), self.flow((from, to, Class::Streams)));
        assert!(follows.is_none_or(|serial| record.got.contains(&serial)), "a beacon has passed a frame");
        self.beacons += 1;
    }

    pub fn reset(&mut self, told: End, other: End, class: Class) {
        self.resets += 1;
        self.flow((other, told, class)).next = None;
        let outgoing = self.flow((told, other, class));
        outgoing.excused = outgoing.sent.len();
    }

    /// The end's switch may have restarted, which those who have had nothing from it cannot know.
    pub fn excuse_first_frames(&mut self, from: End) {
        let unheard = self.flows.iter_mut().filter(|(flow, record)| flow.0 == from && record.got.is_empty());
        unheard.for_each(|(_, record)| record.next = None);
    }

    /// Every frame has arrived, or its sender has since been told of a reset.
    pub fn assert_settled(&self) {
        for (flow, record) in &self.flows {
            let missing = record.sent[record.excused..].iter().filter(|serial| !record.got.contains(serial)).count();
            assert_eq!(missing, 0, "{flow:?} lost frames in silence");
        }
    }

    /// Forgets what has been measured so far, and returns the longest delay.
    pub fn take_longest_delay(&mut self) -> Micros {
        self.delays.drain(..).max().expect("some frame arrived")
    }
}
