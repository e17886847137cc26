//! The task that owns the session and its links. Callers and sockets post to one mailbox, which fixes the order of everything.

use super::following::{Audiences, Feed, FirstView, Update};
use super::link::{Links, Opened};
use super::mailbox::Mailbox;
use super::pipeline::Outcomes;
use super::regions::{Inbox, Lag, RegionNews, Start};
use super::socket::Input;
use crate::session::Event;
use crate::{Call, Endpoint, Peek};
use lanternfall_grid::{LinkId, StationId};
use lanternfall_model::protocol::{Key, Op, Outcome};
use lanternfall_model::{Code, Error, Format, MS, Map, Micros, Name, NodeId, Principal, ShardMap};
use slab::Slab;
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep_until};

/// The longest that a dropped client stays to report what it has heard, which frees the owners' memory.
const FAREWELL: Micros = 500 * MS;
const BLOCKED: Micros = 200 * MS;
const REREAD_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_SLEEP: Micros = 3_600_000 * MS;

/// Who gets an outcome.
pub enum Waiter {
    One(oneshot::Sender<Outcome>),
    Tagged(Arc<Outcomes>, u64),
    /// The stream with this number, which has joined the object's follow.
    Newcomer(Box<(Name, u64)>),
}

impl Waiter {
    fn answer(self, outcome: Outcome) {
        match self {
            Waiter::One(sender) => _ = sender.send(outcome),
            Waiter::Tagged(outcomes, tag) => outcomes.post((tag, outcome)),
            Waiter::Newcomer(_) => {}
        }
    }
}

pub enum Command {
    Call(Call, Waiter),
    CallWithMadeKey(Call, Waiter, oneshot::Sender<Key>),
    Calls(Vec<(u64, Call)>, Arc<Outcomes>),
    Peek(Peek, Waiter),
    Follow(Name, Arc<Feed>, FirstView),
    ReadForNewcomer(Name, u64),
    Unfollow(Name, Arc<Feed>),
    FollowRegion(u64, Name, Option<Principal>, Start, Arc<Inbox>),
    /// Its reader has caught up from this lag.
    ResumeRegion(u64, Lag),
    UnfollowRegion(u64),
    Announce(Name, Vec<Name>),
    OwnerOf(Name, oneshot::Sender<NodeId>),
    Inquire(u64, NodeId, String, oneshot::Sender<Result<String, Error>>),
    EndInquiry(u64),
    Dialled(StationId, Result<Box<Opened>, Error>),
    /// Its socket may have input, or room for output.
    Stirred(LinkId),
    Closed(LinkId),
    /// The last handle has been dropped.
    Finish,
}

impl Command {
    pub fn refuse(self, error: Error) {
        match self {
            Command::Call(_, waiter) | Command::CallWithMadeKey(_, waiter, _) | Command::Peek(_, waiter) => {
                waiter.answer(Err(error));
            }
            Command::Calls(calls, outcomes) => {
                for (tag, _) in calls {
                    outcomes.post((tag, Err(error.clone())));
                }
            }
            Command::Follow(_, feed, _) => feed.push(Err(error)),
            Command::FollowRegion(.., inbox) => inbox.end(error),
            _ => {}
        }
    }
}

pub struct Driver {
    endpoint: Endpoint,
    links: Links,
    mailbox: Arc<Mailbox<Command>>,
    map: watch::Sender<Arc<ShardMap>>,
    /// Of the map that callers have.
    map_version: (u64, Format),
    started: Instant,
    /// By the tag that the session knows them by.
    waiters: Slab<Waiter>,
    key_waiters: Map<u64, oneshot::Sender<Key>>,
    inquirers: Map<u64, oneshot::Sender<Result<String, Error>>>,
    audiences: Audiences,
    regions: Map<u64, Arc<Inbox>>,
    /// Why machines are turning this client away, if they are.
    rejection: Option<Error>,
    is_finishing: bool,
}

impl Driver {
    pub fn new(
        endpoint: Endpoint,
        links: Links,
        mailbox: Arc<Mailbox<Command>>,
        map: watch::Sender<Arc<ShardMap>>,
    ) -> Driver {
        Driver {
            map_version: (endpoint.session.map().version, endpoint.session.map().format),
            endpoint,
            links,
            mailbox,
            map,
            started: Instant::now(),
            waiters: Slab::new(),
            key_waiters: Map::default(),
            inquirers: Map::default(),
            audiences: Audiences::default(),
            regions: Map::default(),
            rejection: None,
            is_finishing: false,
        }
    }

    /// To the grid, a time of 0 is unknown.
    fn now(&self) -> Micros {
        self.started.elapsed().as_micros() as Micros + 1
    }

    fn instant(&self, time: Micros) -> Instant {
        self.started + Duration::from_micros(time)
    }

    pub async fn run(mut self, first: Opened) {
        let mut commands = vec![Command::Dialled(first.machine, Ok(Box::new(first)))];
        let mut timer = pin!(sleep_until(self.started));
        let (mut expected_at, mut exit_at) = (Micros::MAX, Micros::MAX);
        let process = std::process::id();
        // A forked child that runs its parent's runtime must not speak on its parent's links.
        while std::process::id() == process {
            self.mailbox.take(&mut commands);
            for command in &commands {
                if let Command::Stirred(link) = command {
                    self.links.exchange(*link);
                }
            }
            let now = self.now();
            // The program has blocked its runtime. Until the links have been read, they would seem silent.
            if now > std::mem::replace(&mut expected_at, Micros::MAX).saturating_add(BLOCKED) {
                tokio::time::sleep(Duration::from_millis(1)).await;
                continue;
            }
            commands.drain(..).for_each(|command| self.obey(now, command));
            self.endpoint.step(now, &mut self.links, |uplink, node, frame| uplink.send(now, node, frame));
            self.endpoint.take_arrivals(now);
            self.deliver_events();
            if self.is_finishing && self.waiters.is_empty() {
                exit_at = exit_at.min(now + FAREWELL);
                if now >= exit_at || !self.endpoint.session.has_reports() || !self.endpoint.is_linked() {
                    return self.say_goodbye().await;
                }
            }
            expected_at = self.endpoint.deadline().min(exit_at).clamp(now, now + LONGEST_SLEEP);
            let due = self.instant(expected_at);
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

    /// Without it, nodes would go on sending to this client until it had long been silent.
    async fn say_goodbye(mut self) {
        let began = self.now();
        self.endpoint.uplink.say_goodbye(began);
        while self.endpoint.is_linked() && self.endpoint.uplink.has_output() && self.now() < began + FAREWELL {
            sleep_until(self.instant(self.endpoint.uplink.next_round())).await;
            self.links.flush();
            let now = self.now();
            self.endpoint.uplink.step(now, &mut self.links);
        }
        self.links.finish().await;
    }

    fn obey(&mut self, now: Micros, command: Command) {
        let session = &mut self.endpoint.session;
        match command {
            Command::Call(call, waiter) => self.submit(now, waiter, None, call),
            Command::CallWithMadeKey(call, waiter, key_waiter) => self.submit(now, waiter, Some(key_waiter), call),
            Command::Calls(calls, outcomes) => {
                for (tag, call) in calls {
                    self.submit(now, Waiter::Tagged(outcomes.clone(), tag), None, call);
                }
            }
            Command::Peek(peek, waiter) => {
                if let Some(tag) = self.admit(waiter) {
                    self.endpoint.session.peek(now, tag, peek);
                }
            }
            Command::Follow(id, feed, first_view) => {
                // A view that the session has already let out belongs to the streams that were there before.
                self.deliver_events();
                self.rejection.iter().for_each(|rejection| feed.push(Err(rejection.clone())));
                if let Some(number) = self.audiences.join(now, &mut self.endpoint.session, id.clone(), feed, first_view)
                {
                    self.obey(now, Command::ReadForNewcomer(id, number));
                }
            }
            Command::ReadForNewcomer(id, number) => {
                let read = Call::new(id.clone(), Op::Get { items: true });
                let tag = self.waiters.insert(Waiter::Newcomer(Box::new((id, number))));
                session.submit(now, tag as u64, read);
            }
            Command::Unfollow(id, feed) => self.audiences.leave(session, id, &feed),
            Command::FollowRegion(.., inbox) if let Some(rejection) = &self.rejection => inbox.end(rejection.clone()),
            Command::FollowRegion(tag, region, holder, start, inbox) => {
                self.regions.insert(tag, inbox);
                match start {
                    Start::Plain => session.follow_region(now, tag, region, holder),
                    Start::Resumable(cursor) => session.resume_region(now, tag, region, holder, cursor),
                }
            }
            Command::ResumeRegion(tag, lag) => {
                // The owners that have paused go on, even if the reader is behind again by now.
                session.slow_region(tag, false);
                session.slow_region(tag, self.regions.get(&tag).is_some_and(|inbox| inbox.lag() > Lag::None));
                if lag == Lag::Far {
                    session.suspend_region(tag, false);
                }
            }
            Command::UnfollowRegion(tag) => {
                self.regions.remove(&tag);
                session.unfollow_region(tag);
            }
            Command::Announce(region, ids) => session.announce(&region, ids),
            Command::OwnerOf(id, asker) => _ = asker.send(session.owner_of(&id)),
            Command::Inquire(number, node, question, inquirer) => {
                self.inquirers.insert(number, inquirer);
                session.inquire(number, node, question);
            }
            Command::EndInquiry(number) => {
                self.inquirers.remove(&number);
                session.end_inquiry(number);
            }
            Command::Dialled(machine, Ok(opened)) => {
                self.rejection = None;
                self.endpoint.link_opened(now, self.links.adopt(*opened), machine);
            }
            Command::Dialled(machine, Err(error)) => {
                self.endpoint.uplink.dial_failed(now, machine);
                // With a link still open, it may be only a stranger that has taken over one machine's address.
                if error.code == Code::Denied && self.rejection.is_none() && !self.endpoint.is_linked() {
                    self.audiences.fail(&error);
                    self.regions.drain().for_each(|(_, inbox)| inbox.end(error.clone()));
                    self.rejection = Some(error);
                }
            }
            Command::Stirred(link) => self.take_packets(now, link),
            Command::Closed(link) => {
                self.links.remove(link);
                self.endpoint.link_closed(now, link);
            }
            Command::Finish => {
                self.is_finishing = true;
                session.report_all();
            }
        }
    }

    fn take_packets(&mut self, now: Micros, link: LinkId) {
        let endpoint = &mut self.endpoint;
        let input = self.links.take_packets(link, |packet| {
            let outcome = endpoint.uplink.handle_packet(now, link, packet);
            endpoint.take_arrivals(now);
            outcome
        });
        match input {
            Input::Taken => {}
            Input::WithinPacket => endpoint.uplink.handle_part(now, link),
            Input::Ended => self.obey(now, Command::Closed(link)),
        }
    }

    /// Gives a call its tag, unless the cluster is turning this client away.
    fn admit(&mut self, waiter: Waiter) -> Option<u64> {
        match &self.rejection {
            Some(rejection) => {
                waiter.answer(Err(rejection.clone()));
                None
            }
            None => Some(self.waiters.insert(waiter) as u64),
        }
    }

    fn submit(&mut self, now: Micros, waiter: Waiter, key_waiter: Option<oneshot::Sender<Key>>, call: Call) {
        if let Some(tag) = self.admit(waiter) {
            self.key_waiters.extend(key_waiter.map(|waiter| (tag, waiter)));
            self.endpoint.session.submit(now, tag, call);
        }
    }

    fn deliver_events(&mut self) {
        while let Some(event) = self.endpoint.session.poll_event() {
            match event {
                Event::Done { tag, outcome } => self.deliver(tag, outcome),
                Event::KeyMade { tag, key } => _ = self.key_waiters.remove(&tag).map(|waiter| waiter.send(key)),
                Event::View { id, version, object } => {
                    self.audiences.tell(Update::View { id, version, object: object.map(Arc::from) });
                }
                Event::Emit { id, name, data } => self.audiences.tell(Update::Emit { id, name, data }),
                Event::Region { tag, update } => self.deliver_to_region(tag, update.map(RegionNews::Update)),
                Event::Progress { tag, progress } => self.deliver_to_region(tag, Ok(RegionNews::Progress(progress))),
                Event::Life { tag, life } => _ = self.regions.get(&tag).map(|inbox| inbox.push_life(life)),
                Event::Told { number, answer } => _ = self.inquirers.remove(&number).map(|it| it.send(answer)),
                Event::Interrupted { id } => self.audiences.tell(Update::Missed { id }),
            }
        }
        let map = self.endpoint.session.map();
        if std::mem::replace(&mut self.map_version, (map.version, map.format)) != self.map_version {
            self.map.send_replace(map.clone());
        }
    }

    fn deliver_to_region(&mut self, tag: u64, update: Result<RegionNews, Error>) {
        let Some(inbox) = self.regions.get(&tag) else { return };
        match update.map(|update| inbox.push(update)) {
            Ok(Some(Lag::Far)) => self.endpoint.session.suspend_region(tag, true),
            Ok(Some(Lag::Behind)) => self.endpoint.session.slow_region(tag, true),
            Ok(_) => {}
            Err(error) => inbox.end(error),
        }
    }

    fn deliver(&mut self, tag: u64, mut outcome: Outcome) {
        if let (Err(error @ Error { code: Code::Refused, .. }), Some(rejection)) = (&mut outcome, &self.rejection) {
            *error = rejection.clone();
        }
        self.key_waiters.remove(&tag);
        match self.waiters.remove(tag as usize) {
            Waiter::Newcomer(newcomer) if !self.audiences.welcome(&newcomer.0, newcomer.1, &outcome) => {
                let (mailbox, (id, number)) = (self.mailbox.clone(), *newcomer);
                tokio::spawn(async move {
                    tokio::time::sleep(REREAD_PAUSE).await;
                    mailbox.post(Command::ReadForNewcomer(id, number));
                });
            }
            waiter => waiter.answer(outcome),
        }
    }
}
