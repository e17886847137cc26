//! Links between stations, as TCP gives them: two ordered pipes that delay, stall and break.
//!
//! A pipe that is cut, or whose far machine has no power, keeps its contents and tries again at growing intervals. A
//! process that has died answers with a close. Each side knows only what has reached it, so links can be half open.

use super::{Address, Cluster, Event};
use lanternfall_grid::{LinkId, StationId, Wires};
use lanternfall_model::{MS, Map, Micros, SECOND};
use std::collections::{BTreeMap, VecDeque};

/// As the drivers allow for a connection, and then for its welcome.
const CONNECT_TIME: Micros = 500 * MS;
const HANDSHAKE_TIME: Micros = 2 * SECOND;
/// TCP's and TLS's own round trips, before the hello.
const OPENING_TRIPS: u64 = 2;
const RETRY_MIN: Micros = 200 * MS;
const RETRY_MAX: Micros = 3_200 * MS;

/// What a station's driver learns of a link.
pub(super) enum Signal {
    Hello,
    Welcome,
    Packet(Vec<u8>),
    Closed,
}

/// What the driver then tells its station.
pub(super) enum News {
    Accepted(StationId),
    Dialled(StationId),
    DialFailed(StationId),
    Packet(Vec<u8>),
    Closed,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Opening,
    Open,
    Closed,
}

/// One station's end of a link, and the pipe that leaves it.
struct Side {
    station: Address,
    /// The life of its process. The side that was dialled has none until the hello arrives.
    life: Option<u32>,
    state: State,
    pipe: VecDeque<(Micros, Signal)>,
    /// Of the packets that the other side has yet to read.
    unread_bytes: usize,
    retry_after: Micros,
}

/// The side that dialled, and the other.
struct Link([Side; 2]);

impl Link {
    fn side_of(&self, station: Address) -> usize {
        usize::from(self.0[1].station == station)
    }
}

#[derive(Default)]
pub(super) struct Links {
    by_id: Map<LinkId, Link>,
    last_id: LinkId,
}

pub(super) enum Order {
    Dial(StationId),
    Close(LinkId),
    Send(LinkId, Vec<u8>),
}

/// Takes down what a station does in one step.
pub(super) struct LinkWires<'a> {
    station: Address,
    links: &'a Links,
    socket_bytes: usize,
    pub orders: Vec<Order>,
}

impl Links {
    pub fn wires(&self, station: Address, socket_bytes: usize) -> LinkWires<'_> {
        LinkWires { station, links: self, socket_bytes, orders: Vec::new() }
    }
}

impl Wires for LinkWires<'_> {
    fn dial(&mut self, machine: StationId, _: &str) {
        self.orders.push(Order::Dial(machine));
    }

    fn close(&mut self, link: LinkId) {
        self.orders.push(Order::Close(link));
    }

    fn has_room(&self, link: LinkId) -> bool {
        let link = &self.links.by_id[&link];
        link.0[link.side_of(self.station)].unread_bytes < self.socket_bytes
    }

    fn send(&mut self, link: LinkId, packet: &[&[u8]]) {
        self.orders.push(Order::Send(link, packet.concat()));
    }
}

impl Cluster {
    /// The pairs of stations that both believe in a link.
    pub fn links(&self) -> BTreeMap<LinkId, [Address; 2]> {
        let open = self.links.by_id.iter().filter(|(_, link)| link.0.iter().all(|side| side.state == State::Open));
        open.map(|(id, link)| (*id, link.0.each_ref().map(|side| side.station))).collect()
    }

    /// Loses what is in the link, and tells both sides that it has closed.
    pub fn break_link(&mut self, id: LinkId) {
        for side in [0, 1] {
            if let Some(link) = self.links.by_id.get_mut(&id) {
                link.0[side].pipe.clear();
                self.put_in_pipe(id, side, Signal::Closed, 0);
            }
        }
    }

    pub(super) fn carry_out_order(&mut self, station: Address, order: Order) {
        match order {
            Order::Dial(machine) => self.dial(station, machine),
            Order::Close(id) => {
                let side = self.links.by_id.get(&id).map(|link| link.side_of(station));
                side.into_iter().for_each(|side| self.close_side(id, side));
            }
            Order::Send(id, packet) => {
                let weather = self.network.weather;
                if weather.breaks > 0.0 && self.rng.f32() < weather.breaks {
                    return self.break_link(id);
                }
                let is_stalled = weather.stalls > 0.0 && self.rng.f32() < weather.stalls;
                let stall = if is_stalled { self.rng.u64(..=weather.lateness) } else { 0 };
                self.put_in_pipe(id, self.links.by_id[&id].side_of(station), Signal::Packet(packet), stall);
            }
        }
    }

    fn dial(&mut self, from: Address, machine: StationId) {
        let to = Address::Machine(self.machine_numbered(machine));
        let side = |station, life| {
            let pipe = VecDeque::new();
            Side { station, life, state: State::Opening, pipe, unread_bytes: 0, retry_after: RETRY_MIN }
        };
        let link = Link([side(from, self.life_of(from)), side(to, None)]);
        self.links.last_id += 1;
        let id = self.links.last_id;
        self.links.by_id.insert(id, link);
        let opening = 2 * OPENING_TRIPS * self.network.link_delay(from, to, &mut self.rng);
        self.put_in_pipe(id, 0, Signal::Hello, opening);
        self.schedule(self.now + opening + CONNECT_TIME, Event::DialLate { link: id, is_last: false });
    }

    pub(super) fn give_up_dial(&mut self, id: LinkId, is_last: bool) {
        let Some(Link([dialler, dialled])) = self.links.by_id.get_mut(&id) else { return };
        if dialler.state != State::Opening {
            return;
        }
        if dialled.life.is_some() && !is_last {
            return self.schedule(self.now + HANDSHAKE_TIME, Event::DialLate { link: id, is_last: true });
        }
        dialler.pipe.clear();
        let station = dialler.station;
        self.signal(station, id, Signal::Closed);
    }

    /// Nothing passes a signal that is ahead of it.
    fn put_in_pipe(&mut self, id: LinkId, side: usize, signal: Signal, stall: Micros) {
        let Link(sides) = self.links.by_id.get_mut(&id).expect("a link stays until both sides have closed");
        let due =
            self.now + stall + self.network.link_delay(sides[side].station, sides[1 - side].station, &mut self.rng);
        if let Signal::Packet(packet) = &signal {
            sides[side].unread_bytes += packet.len();
        }
        sides[side].pipe.push_back((due, signal));
        if sides[side].pipe.len() == 1 {
            self.schedule(due, Event::Pipe { link: id, side });
        }
    }

    pub(super) fn move_pipe(&mut self, id: LinkId, side: usize) {
        while let Some(Link(sides)) = self.links.by_id.get(&id)
            && let Some(&(due, _)) = sides[side].pipe.front()
        {
            let (from, to) = (sides[side].station, sides[1 - side].station);
            if due > self.now {
                return self.schedule(due, Event::Pipe { link: id, side });
            }
            let is_blocked = self.network.condition(from, to).is_cut() || !self.has_power(to);
            let life = self.life_of(to);
            let Link(sides) = self.links.by_id.get_mut(&id).expect("it was found above");
            if is_blocked {
                let wait = sides[side].retry_after;
                sides[side].retry_after = (2 * wait).min(RETRY_MAX);
                return self.schedule(self.now + wait, Event::Pipe { link: id, side });
            }
            sides[side].retry_after = RETRY_MIN;
            let (_, signal) = sides[side].pipe.pop_front().expect("it was found above");
            let far = &mut sides[1 - side];
            if far.state != State::Closed && life.is_some_and(|life| *far.life.get_or_insert(life) == life) {
                self.signal(to, id, signal);
            } else {
                far.state = State::Closed;
                if far.pipe.is_empty() {
                    self.close_side(id, 1 - side);
                }
            }
        }
    }

    fn close_side(&mut self, id: LinkId, side: usize) {
        let Link(sides) = self.links.by_id.get_mut(&id).expect("a link stays until both sides have closed");
        sides[side].state = State::Closed;
        if sides[1 - side].state == State::Closed || sides[1 - side].life.is_none() {
            self.links.by_id.remove(&id);
        } else {
            self.put_in_pipe(id, side, Signal::Closed, 0);
        }
    }

    /// A process that dies closes its links, unless its machine stops too.
    pub(super) fn end_links_of(&mut self, station: Address, is_silent: bool) {
        let is_its = |side: &Side| side.station == station && side.life.is_some() && side.state != State::Closed;
        let sides = self.links.by_id.iter().filter_map(|(id, link)| Some((*id, link.0.iter().position(is_its)?)));
        for (id, side) in sides.collect::<BTreeMap<_, _>>() {
            let Link(sides) = self.links.by_id.get_mut(&id).expect("it was found above");
            if is_silent && sides[1 - side].state != State::Closed && sides[1 - side].life.is_some() {
                sides[side].state = State::Closed;
                sides[side].pipe.clear();
            } else {
                self.close_side(id, side);
            }
        }
    }

    /// What a station's driver does when it reads a signal.
    pub(super) fn read_signal(&mut self, station: Address, id: LinkId, signal: Signal) -> Option<News> {
        let link = self.links.by_id.get(&id)?;
        let side = link.side_of(station);
        let (state, peer) = (link.0[side].state, self.station_id(link.0[1 - side].station));
        let Link(sides) = self.links.by_id.get_mut(&id)?;
        match (signal, state) {
            (_, State::Closed) => None,
            (Signal::Hello, _) => {
                sides[side].state = State::Open;
                self.put_in_pipe(id, side, Signal::Welcome, 0);
                Some(News::Accepted(peer))
            }
            (Signal::Welcome, _) => {
                sides[side].state = State::Open;
                Some(News::Dialled(peer))
            }
            (Signal::Packet(packet), _) => {
                sides[1 - side].unread_bytes -= packet.len();
                Some(News::Packet(packet))
            }
            (Signal::Closed, _) => {
                self.close_side(id, side);
                Some(if state == State::Opening && side == 0 { News::DialFailed(peer) } else { News::Closed })
            }
        }
    }

    fn signal(&mut self, station: Address, link: LinkId, signal: Signal) {
        match station {
            Address::Machine(machine) => self.give_switch(machine, super::machine::Input::Link(link, signal)),
            Address::Client(client) => self.give_client(client, link, signal),
            Address::Node(_) => unreachable!("a node has no links"),
        }
    }

    /// The life of a station's process, if it is running.
    fn life_of(&self, station: Address) -> Option<u32> {
        if let Address::Machine(machine) = station { self.machine(machine).switch_life() } else { Some(0) }
    }

    fn has_power(&self, station: Address) -> bool {
        !matches!(station, Address::Machine(machine) if !self.machine(machine).has_power)
    }

    fn station_id(&self, station: Address) -> StationId {
        match station {
            Address::Machine(machine) => self.machine(machine).id,
            Address::Client(client) => super::client::station_of(client),
            Address::Node(_) => unreachable!("a node is no station"),
        }
    }
}
