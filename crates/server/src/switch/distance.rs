//! `--rtt-ms`: holds packets for other machines back, to show on one host what distance does.

use crate::clock;
use lanternfall_grid::LinkId;
use lanternfall_model::Micros;
use std::collections::VecDeque;

pub struct Distance {
    one_way: Micros,
    held: VecDeque<(Micros, LinkId, Vec<u8>)>,
}

impl Distance {
    pub fn new(round_trip: Micros) -> Option<Distance> {
        (round_trip > 0).then(|| Distance { one_way: round_trip / 2, held: VecDeque::new() })
    }

    pub fn hold(&mut self, link: LinkId, packet: &[&[u8]]) {
        self.held.push_back((clock::now() + self.one_way, link, packet.concat()));
    }

    pub fn release(&mut self, now: Micros, mut send: impl FnMut(LinkId, &[u8])) {
        while let Some((_, link, packet)) = self.held.pop_front_if(|(due, ..)| *due <= now) {
            send(link, &packet);
        }
    }

    pub fn deadline(&self) -> Micros {
        self.held.front().map_or(Micros::MAX, |(due, ..)| *due)
    }
}
