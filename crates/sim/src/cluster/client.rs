//! Clients: real sessions on real uplinks, and the record of all that they send and get.

use super::host::Input;
use super::links::{News, Order, Signal};
use super::meddling::Item;
use super::{Address, ClientIndex, Cluster, Event, MachineNumber};
use lanternfall_client::session::{self, Options};
use lanternfall_client::{Call, Endpoint, Peek, Session};
use lanternfall_grid::{Arrival, Class, LinkId, StationId, Uplink, client_id, machine_id};
use lanternfall_model::protocol::{Key, Outcome};
use lanternfall_model::streams::Cursor;
use lanternfall_model::{Micros, Name, NodeId, Principal, wire};

/// A place in `Cluster::requests`.
pub type RequestId = usize;

#[derive(Clone, Debug)]
pub struct Request {
    pub client: ClientIndex,
    pub object: Name,
    pub sent_at: Micros,
    /// `Micros::MAX` until there is an outcome.
    pub answered_at: Micros,
    pub outcome: Option<Outcome>,
    /// The node whose frame brought the outcome.
    pub answered_by: Option<NodeId>,
    /// The key that the session made for an `unstamped_key`.
    pub made_key: Option<Key>,
}

/// A view, emit or interruption of a followed object, with the true time at which the client got it.
pub type Followed = (Micros, session::Event);

pub(super) struct Client {
    endpoint: Endpoint,
    pub holder: Principal,
    lossy: bool,
    wake_at: Micros,
    followed: Vec<Followed>,
}

pub(super) fn station_of(client: ClientIndex) -> StationId {
    client_id(client as u64)
}

pub(super) fn index_of(station: StationId) -> ClientIndex {
    (station ^ client_id(0)) as ClientIndex
}

impl Cluster {
    /// The weather loses, repeats and reorders a `lossy` client's frames as it does the nodes'. Another's are only lost.
    pub fn add_client(&mut self, holder: Principal, lossy: bool) -> ClientIndex {
        self.add_client_with(holder, lossy, Options::default())
    }

    pub fn add_client_with(&mut self, holder: Principal, lossy: bool, options: Options) -> ClientIndex {
        let (client, map) = (self.clients.len(), self.map.clone());
        let first = machine_id(&map.nodes[self.rng.usize(..map.nodes.len())].address);
        let uplink =
            Uplink::new(station_of(client), first, false, wire::encode(&holder), self.rng.u64(..), self.setup.grid);
        let endpoint = Endpoint::new(Session::new(self.rng.u64(1..), map, options), uplink);
        self.clients.push(Client { endpoint, holder, lossy, wake_at: Micros::MAX, followed: Vec::new() });
        self.contract.note_all_reset(Address::Client(client));
        self.wake_client_at(client, self.now);
        client
    }

    /// The machines that the client links to, or is trying to.
    pub fn ways_of(&self, client: ClientIndex) -> Vec<MachineNumber> {
        self.clients[client]
            .endpoint
            .uplink
            .ways()
            .iter()
            .filter_map(|way| self.machine_numbers.get(way).copied())
            .collect()
    }

    pub fn clients(&self) -> std::ops::Range<ClientIndex> {
        0..self.clients.len()
    }

    pub fn holder(&self, client: ClientIndex) -> &Principal {
        &self.clients[client].holder
    }

    pub fn is_lossy(&self, client: ClientIndex) -> bool {
        self.clients[client].lossy
    }

    /// Starts a call. No time passes.
    pub fn submit(&mut self, client: ClientIndex, call: Call) -> RequestId {
        let id = self.record(client, call.object.clone());
        self.trace(format_args!("client {client} submits request {id}: {call:?}"));
        self.clients[client].endpoint.session.submit(self.now, id as u64, call);
        id
    }

    pub fn peek(&mut self, client: ClientIndex, peek: Peek) -> RequestId {
        let id = self.record(client, peek.id.clone());
        self.trace(format_args!("client {client} submits request {id}: {peek:?}"));
        self.clients[client].endpoint.session.peek(self.now, id as u64, peek);
        id
    }

    pub fn follow(&mut self, client: ClientIndex, object: &str) {
        self.clients[client].endpoint.session.follow(self.now, object.into()).expect("the object can be followed");
        self.wake_client_at(client, self.now);
    }

    pub fn unfollow(&mut self, client: ClientIndex, object: &str) {
        self.clients[client].endpoint.session.unfollow(object);
        self.wake_client_at(client, self.now);
    }

    pub fn follow_region(&mut self, client: ClientIndex, tag: u64, region: &str) {
        self.clients[client].endpoint.session.follow_region(self.now, tag, region.into(), None);
        self.wake_client_at(client, self.now);
    }

    pub fn resume_region(&mut self, client: ClientIndex, tag: u64, region: &str, cursor: Option<Cursor>) {
        self.clients[client].endpoint.session.resume_region(self.now, tag, region.into(), None, cursor);
        self.wake_client_at(client, self.now);
    }

    pub fn suspend_region(&mut self, client: ClientIndex, tag: u64, is_suspended: bool) {
        self.clients[client].endpoint.session.suspend_region(tag, is_suspended);
        self.wake_client_at(client, self.now);
    }

    pub fn announce(&mut self, client: ClientIndex, region: &str, objects: Vec<Name>) {
        self.clients[client].endpoint.session.announce(region, objects);
        self.wake_client_at(client, self.now);
    }

    /// Puts any bytes in a frame from the client, past its session and the grid. After a refusal, the next opens it again.
    pub fn send_raw(&mut self, client: ClientIndex, node: NodeId, frame: Vec<u8>) {
        self.give(node, Input::Raw(client, frame));
    }

    pub fn followed(&self, client: ClientIndex) -> &[Followed] {
        &self.clients[client].followed
    }

    pub fn outcome(&self, request: RequestId) -> Option<&Outcome> {
        self.requests[request].outcome.as_ref()
    }

    fn record(&mut self, client: ClientIndex, object: Name) -> RequestId {
        let (sent_at, answered_at) = (self.now, Micros::MAX);
        self.requests.push(Request {
            client,
            object,
            sent_at,
            answered_at,
            outcome: None,
            answered_by: None,
            made_key: None,
        });
        self.wake_client_at(client, self.now);
        self.requests.len() - 1
    }

    fn wake_client_at(&mut self, client: ClientIndex, time: Micros) {
        if time < self.clients[client].wake_at {
            self.clients[client].wake_at = time;
            self.schedule(time, Event::Wake(Address::Client(client)));
        }
    }

    pub(super) fn step_client(&mut self, client: ClientIndex) {
        if self.clients[client].wake_at != self.now {
            return;
        }
        self.clients[client].wake_at = Micros::MAX;
        let (now, station, mut sent) = (self.now, Address::Client(client), Vec::new());
        let mut wires = self.links.wires(station, self.setup.socket_bytes);
        self.clients[client].endpoint.step(now, &mut wires, |uplink, node, frame| {
            let (mut tagged, tag) = (frame.to_vec(), self.contract.tag(now, Class::Requests));
            tag.put(&mut tagged);
            uplink.send(now, node, &tagged);
            sent.push((node, tagged));
        });
        let orders = wires.orders;
        sent.into_iter().for_each(|(node, frame)| self.note_sent(station, &[node.into()], &frame));
        for order in orders {
            if let Order::Close(link) = order {
                self.clients[client].endpoint.link_closed(now, link);
            }
            self.carry_out_order(station, order);
        }
        self.take_arrivals(client);
        self.take_events(client, None);
        let deadline = self.clients[client].endpoint.deadline();
        self.wake_client_at(client, deadline.max(self.now + 1));
    }

    fn take_events(&mut self, client: ClientIndex, from: Option<NodeId>) {
        while let Some(event) = self.clients[client].endpoint.session.poll_event() {
            self.trace(format_args!("client {client} gets {event:?}"));
            match event {
                session::Event::Done { tag, outcome } => {
                    let request = &mut self.requests[tag as usize];
                    assert!(request.outcome.replace(outcome).is_none(), "request {tag} was answered twice");
                    (request.answered_at, request.answered_by) = (self.now, from);
                    self.answered.push(tag as usize);
                }
                session::Event::KeyMade { tag, key } => self.requests[tag as usize].made_key = Some(key),
                session::Event::Life { .. } => {}
                followed => self.clients[client].followed.push((self.now, followed)),
            }
        }
    }

    pub(super) fn give_client(&mut self, client: ClientIndex, link: LinkId, signal: Signal) {
        let (now, news) = (self.now, self.read_signal(Address::Client(client), link, signal));
        let endpoint = &mut self.clients[client].endpoint;
        match news {
            Some(News::Accepted(machine) | News::Dialled(machine)) => endpoint.link_opened(now, link, machine),
            Some(News::DialFailed(machine)) => endpoint.uplink.dial_failed(now, machine),
            Some(News::Packet(packet)) => endpoint.uplink.handle_packet(now, link, &packet).expect("a packet is valid"),
            Some(News::Closed) => endpoint.link_closed(now, link),
            None => {}
        }
        self.take_arrivals(client);
        self.wake_client_at(client, now);
    }

    fn take_arrivals(&mut self, client: ClientIndex) {
        while let Some(arrival) = self.clients[client].endpoint.uplink.poll_arrival() {
            self.take_arrival(Address::Client(client), arrival);
        }
    }

    pub(super) fn hand_to_client(&mut self, client: ClientIndex, from: NodeId, item: Item) {
        let endpoint = &mut self.clients[client].endpoint;
        match item {
            Item::Frame(packet) => {
                endpoint.session.handle_frame(self.now, from, &packet.frame).expect("a frame is valid");
                self.take_events(client, Some(from));
            }
            Item::Reset | Item::Opened => endpoint.handle_arrival(self.now, Arrival::Reset(from)),
        }
        self.wake_client_at(client, self.now);
    }
}
