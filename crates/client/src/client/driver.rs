//! The task that owns the session. Callers and connections post to one mailbox, which fixes the order of everything.

use super::following::{Audiences, Feed, Update};
use super::link::{Link, Network, Opened};
use super::pipeline::Outcomes;
use crate::session::Event;
use crate::{Call, Peek, Session};
use lanternfall_model::protocol::{Key, Outcome};
use lanternfall_model::{Code, Error, MS, Map, Micros, Name, NodeId, ShardMap};
use slab::Slab;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{pin::pin, time::Duration};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep_until};

const BACKOFF_MIN: Micros = 10 * MS;
/// Short, because a node that comes back may be given its shards at once.
const BACKOFF_MAX: Micros = 100 * MS;
/// How long a dropped client stays to report what it has heard, which frees the owners' memory.
const FAREWELL: Micros = 500 * MS;
const LONGEST_SLEEP: Micros = 3_600_000 * MS;

/// A queue that one task empties in bulk.
pub struct Mailbox<T> {
    items: Mutex<Vec<T>>,
    arrived: Notify,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Mailbox<T> {
        Mailbox { items: Mutex::default(), arrived: Notify::new() }
    }
}

impl<T> Mailbox<T> {
    fn items(&self) -> MutexGuard<'_, Vec<T>> {
        self.items.lock().expect("no holder of the lock panics")
    }

    pub fn post(&self, item: T) {
        let mut items = self.items();
        items.push(item);
        if items.len() == 1 {
            drop(items);
            self.arrived.notify_one();
        }
    }

    /// Moves everything to the end of `into`, and says how much that was.
    pub fn take(&self, into: &mut Vec<T>) -> usize {
        let mut items = self.items();
        let count = items.len();
        if into.is_empty() {
            std::mem::swap(&mut *items, into)
        } else {
            into.append(&mut items)
        }
        count
    }

    pub async fn wait(&self) {
        while self.items().is_empty() {
            self.arrived.notified().await;
        }
    }
}

/// Who gets an outcome.
pub enum Waiter {
    One(oneshot::Sender<Outcome>),
    Tagged(Arc<Outcomes>, u64),
}

pub enum Command {
    Call(Call, Waiter),
    CallWithMadeKey(Call, Waiter, oneshot::Sender<Key>),
    Calls(Vec<(u64, Call)>, Arc<Outcomes>),
    Peek(Peek, Waiter),
    Follow(Name, Arc<Feed>),
    Unfollow(Name, Arc<Feed>),
    Announce(Name, Vec<Name>),
    OwnerOf(Name, oneshot::Sender<NodeId>),
    Opened,
    Frame(NodeId, Vec<u8>),
    /// With the reason, if the connection never opened.
    Closed(NodeId, Option<Error>),
    /// The last handle has been dropped.
    Finish,
}

#[derive(Default)]
struct Contact {
    link: Option<Link>,
    backoff: Micros,
    next_dial: Micros,
}

pub struct Driver {
    session: Session,
    network: Arc<Network>,
    mailbox: Arc<Mailbox<Command>>,
    map: watch::Sender<Arc<ShardMap>>,
    linger: Micros,
    started: Instant,
    contacts: Map<NodeId, Contact>,
    /// By the tag that the session knows them by.
    waiters: Slab<Waiter>,
    key_waiters: Map<u64, oneshot::Sender<Key>>,
    audiences: Audiences,
    /// Why nodes are turning this client away, if they are.
    rejection: Option<Error>,
    is_finishing: bool,
}

impl Driver {
    pub fn new(
        session: Session,
        network: Arc<Network>,
        mailbox: Arc<Mailbox<Command>>,
        map: watch::Sender<Arc<ShardMap>>,
        linger: Duration,
    ) -> Driver {
        Driver {
            session,
            network,
            mailbox,
            map,
            linger: linger.as_micros() as Micros,
            started: Instant::now(),
            contacts: Map::default(),
            waiters: Slab::new(),
            key_waiters: Map::default(),
            audiences: Audiences::default(),
            rejection: None,
            is_finishing: false,
        }
    }

    pub async fn run(mut self, first: Opened) {
        let contact = self.contacts.entry(first.node).or_default();
        contact.link = Some(Link::adopt(first, self.mailbox.clone()));
        let mut commands = Vec::new();
        let mut timer = pin!(sleep_until(self.started));
        let (mut next_step, mut exit_at) = (0, Micros::MAX);
        loop {
            self.mailbox.take(&mut commands);
            let now = self.started.elapsed().as_micros() as Micros;
            commands.drain(..).for_each(|command| self.obey(now, command));
            if now >= next_step {
                self.session.step(now);
                if self.send_frames(now) {
                    next_step = now + self.linger;
                }
            }
            self.deliver_events();
            if self.is_finishing && self.waiters.is_empty() {
                exit_at = exit_at.min(now + FAREWELL);
            }
            if now >= exit_at {
                return;
            }
            let due = if now < next_step { next_step } else { self.session.deadline() };
            let due = self.started + Duration::from_micros(due.min(exit_at).min(now + LONGEST_SLEEP));
            if due < timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(due);
            }
            tokio::select! {
                biased;
                () = self.mailbox.wait() => tokio::task::coop::consume_budget().await,
                () = &mut timer => {}
            }
        }
    }

    fn obey(&mut self, now: Micros, command: Command) {
        match command {
            Command::Call(call, waiter) => self.session.submit(now, self.waiters.insert(waiter) as u64, call),
            Command::CallWithMadeKey(call, waiter, key_waiter) => {
                let tag = self.waiters.insert(waiter) as u64;
                self.key_waiters.insert(tag, key_waiter);
                self.session.submit(now, tag, call);
            }
            Command::Calls(calls, outcomes) => {
                for (tag, call) in calls {
                    self.session.submit(now, self.waiters.insert(Waiter::Tagged(outcomes.clone(), tag)) as u64, call);
                }
            }
            Command::Peek(peek, waiter) => self.session.peek(now, self.waiters.insert(waiter) as u64, peek),
            Command::Follow(id, feed) => {
                // A view that the session has already let out belongs to the streams that were there before.
                self.deliver_events();
                self.audiences.join(now, &mut self.session, id, feed);
            }
            Command::Unfollow(id, feed) => self.audiences.leave(&mut self.session, id, &feed),
            Command::Announce(region, ids) => self.session.announce(&region, ids),
            Command::OwnerOf(id, asker) => _ = asker.send(self.session.owner_of(&id)),
            Command::Opened => self.rejection = None,
            Command::Frame(node, frame) => {
                if let Err(error) = self.session.handle_frame(now, node, &frame) {
                    self.handle_closed(now, node, Some(error));
                }
            }
            Command::Closed(node, failure) => self.handle_closed(now, node, failure),
            Command::Finish => {
                self.is_finishing = true;
                self.session.report_all();
            }
        }
    }

    fn handle_closed(&mut self, now: Micros, node: NodeId, failure: Option<Error>) {
        let contact = self.contacts.entry(node).or_default();
        contact.backoff = if failure.is_some() { (2 * contact.backoff).clamp(BACKOFF_MIN, BACKOFF_MAX) } else { 0 };
        (contact.link, contact.next_dial) = (None, now + contact.backoff);
        self.session.handle_reset(now, |it| it == node);
        if let Some(error) = failure.filter(|error| error.code == Code::Denied && self.rejection.is_none()) {
            self.audiences.fail(&error);
            self.rejection = Some(error);
        }
    }

    /// Says whether there were any.
    fn send_frames(&mut self, now: Micros) -> bool {
        let mut has_sent = false;
        let mut frames = Vec::new();
self.session.drain_frames(|node, frame| frames.push((node, frame.to_vec())));
for (node, frame) in frames {
            has_sent = true;
            let contact = self.contacts.entry(node).or_default();
            if contact.link.is_none() && now >= contact.next_dial {
                let dial = |address| Link::dial(self.network.clone(), node, address, self.mailbox.clone());
                contact.link = self.session.map().node(node).map(|info| dial(info.address.clone()));
            }
            if let Some(link) = &contact.link {
                link.send(frame);
            }
        }
        has_sent
    }

    fn deliver_events(&mut self) {
        while let Some(event) = self.session.poll_event() {
            match event {
                Event::Done { tag, outcome } => self.deliver(tag, outcome),
                Event::KeyMade { tag, key } => _ = self.key_waiters.remove(&tag).map(|waiter| waiter.send(key)),
                Event::View { id, version, object } => {
                    self.audiences.tell(Update::View { id, version, object: object.map(Arc::from) });
                }
                Event::Emit { id, name, data } => self.audiences.tell(Update::Emit { id, name, data }),
                Event::Interrupted { id } => self.audiences.tell(Update::Missed { id }),
            }
        }
        if self.map.borrow().version != self.session.map().version {
            self.map.send_replace(self.session.map().clone());
        }
    }

    fn deliver(&mut self, tag: u64, mut outcome: Outcome) {
        if let (Err(error @ Error { code: Code::Refused, .. }), Some(rejection)) = (&mut outcome, &self.rejection) {
            *error = rejection.clone();
        }
        self.key_waiters.remove(&tag);
        match self.waiters.remove(tag as usize) {
            Waiter::One(sender) => _ = sender.send(outcome),
            Waiter::Tagged(outcomes, tag) => outcomes.post((tag, outcome)),
        }
    }
}
