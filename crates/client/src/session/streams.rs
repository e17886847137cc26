//! The client's end of regions' streams. `lanternfall_model::streams` has the protocol.
//!
//! An owner only shows objects. Each part remembers what it has been shown, and works out from that which are new and
//! which have gone. So a round after a failover gives just the differences.

use super::heard::{Form, Heard};
use super::orders::Orders;
use super::outbox::Outbox;
use super::places::{PATIENCE, Places};
use super::{Event, Session};
use lanternfall_model::protocol::{ObjectView, ToNode};
use lanternfall_model::streams::{self, Ask, Cursor, Emit, News, Place, Round, Unchanged, check_region};
use lanternfall_model::{Error, Map, Micros, Name, NodeId, Principal, Route, ShardId, is_of_avatar, limits, region_of};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

#[derive(Clone, Debug, PartialEq)]
pub enum RegionUpdate {
    /// The object is new to this stream, which begins with one of these for every object.
    Spawn(Box<ObjectView>),
    /// A newer version. Some may be skipped.
    View(Box<ObjectView>),
    /// The object is gone, or its avatar has left the region.
    Delete {
        id: Name,
    },
    Emit(Box<Emit>),
    /// All of the region's objects have been shown, and each of their emits will be until the next `Missed`. An avatar
    /// and its attachments count as a region of that avatar's name.
    Synced {
        region: Name,
    },
    /// Emits may have been lost, or the next is out of order. The stream catches up by itself, and repeats this while no owner answers.
    Missed {
        region: Name,
    },
}

/// What a stream that can be resumed says beside its updates.
#[derive(Clone, Debug, PartialEq)]
pub enum Progress {
    /// These objects are as they were at the cursor that the stream began from, so they get no `Spawn`. An object that is
    /// neither spawned nor named here by the region's first `Synced` is gone.
    Unchanged(Vec<Name>),
    /// A reader that has taken all the updates before this can resume from it.
    Reached(Cursor),
}

pub struct Stream {
    region: Name,
    acting_for: Option<Principal>,
    /// The numbers of its parts, by their regions.
    parts: BTreeMap<Name, u64>,
    /// The avatars that it has no room for.
    crowd: BTreeSet<Name>,
    /// Present while its reader is behind: the rounds whose owners have paused, and have yet to be told to go on.
    paused: Option<Vec<(NodeId, Round)>>,
    orders: Orders,
}

#[derive(Default)]
pub struct Streams {
    by_tag: Map<u64, Stream>,
    last_part: u64,
    pub part_count: usize,
    /// When a wait in some `Places` may be over, soonest first, with the stream's tag and the attachment.
    expiries: VecDeque<(Micros, u64, Name)>,
}

impl Streams {
    pub fn deadline(&self) -> Micros {
        self.expiries.front().map_or(Micros::MAX, |(due, ..)| *due)
    }
}

struct Shown {
    life: u32,
    version: u64,
    /// The last in which the owner showed it.
    round: u64,
    heard: Heard,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Unasked,
    Asked,
    Answered,
    /// Its reader is too far behind.
    Suspended,
}

pub struct Part {
    tag: u64,
    wanted: streams::Part,
    round: u64,
    stage: Stage,
    objects: BTreeMap<Name, Shown>,
    /// Those of them whose emits for their own avatar this part has begun to show.
    whisperers: BTreeSet<Name>,
    /// The round in which it has said `Synced`, with no gap since.
    synced_in: Option<u64>,
    /// In a wearer's part, the attachments that have updates waiting.
    places: BTreeMap<Name, Places>,
    /// In a region's part, the number of its next emit, if that has a place.
    next_number: Option<u64>,
    /// The `order` of the emit that is its next news, or 0.
    next_order: u64,
    /// Where its next round resumes.
    cursor: Option<Cursor>,
    /// Its reader keeps cursors, and so may have objects that this part has never been shown.
    tells_progress: bool,
}

/// Those in one shard, by number.
#[derive(Default)]
pub struct Parts {
    all: BTreeMap<u64, Part>,
    has_unasked: bool,
}

fn is_for_wearer(emit: &Emit) -> bool {
    emit.to.as_deref() == Some(region_of(&emit.id))
}

impl Part {
    fn event(&self, update: RegionUpdate) -> Event {
        Event::Region { tag: self.tag, update: Ok(update) }
    }

    fn missed(&self) -> Event {
        self.event(RegionUpdate::Missed { region: self.wanted.region.clone() })
    }

    /// Any other part has said `Missed`, or has yet to say `Synced`.
    fn tell_of_gap(&self, events: &mut VecDeque<Event>) {
        if self.synced_in == Some(self.round) && self.stage == Stage::Answered {
            events.extend([self.missed(), self.event(RegionUpdate::Synced { region: self.wanted.region.clone() })]);
        }
    }

    /// Gives what need not wait after the change.
    fn change_places(&mut self, id: &Name, change: impl FnOnce(&mut Places), events: &mut VecDeque<Event>) {
        let mut places = self.places.remove(id).unwrap_or_default();
        change(&mut places);
        events.extend(std::iter::from_fn(|| places.pop()).map(|update| self.event(update)));
        self.places.extend((!places.is_empty()).then(|| (id.clone(), places)));
    }

    fn give_in_turn(&mut self, id: &Name, update: RegionUpdate, events: &mut VecDeque<Event>) {
        self.change_places(id, |places| places.push(update), events);
    }

    fn stop_waiting_for(&mut self, id: &Name, events: &mut VecDeque<Event>) {
        let updates = self.places.remove(id).into_iter().flat_map(Places::into_updates);
        events.extend(updates.map(|update| self.event(update)));
    }

    fn stop_waiting(&mut self, events: &mut VecDeque<Event>) {
        let updates = std::mem::take(&mut self.places).into_values().flat_map(Places::into_updates);
        events.extend(updates.map(|update| self.event(update)));
    }

    /// Ends the round, whose news may have a gap.
    fn interrupt(&mut self, events: &mut VecDeque<Event>) {
        self.stop_waiting(events);
        events.extend((self.stage == Stage::Answered).then(|| self.missed()));
        if self.stage != Stage::Suspended {
            self.stage = Stage::Unasked;
        }
    }

    fn show(&mut self, life: u32, view: Box<ObjectView>, heard: Heard, events: &mut VecDeque<Event>) {
        let (id, version) = (view.id.clone(), view.version);
        match self.objects.insert(id.clone(), Shown { life, version, round: self.round, heard }) {
            Some(old) if old.version == version => {}
            Some(old) if old.life == life => events.push_back(self.event(RegionUpdate::View(view))),
            old => {
                self.stop_waiting_for(&id, events);
                events.extend(old.map(|_| self.event(RegionUpdate::Delete { id })));
                events.push_back(Event::Life { tag: self.tag, life });
                events.push_back(self.event(RegionUpdate::Spawn(view)));
            }
        }
    }

    fn keep(&mut self, objects: Vec<Unchanged>, events: &mut VecDeque<Event>) {
        let (round, mut new) = (self.round, Vec::new());
        for Unchanged { id, life, version } in objects {
            let unknown = |id: &Name| {
                new.push(id.clone());
                Shown { life, version, round, heard: Heard::default() }
            };
            self.objects.entry(id).or_insert_with_key(unknown).round = round;
        }
        if !new.is_empty() {
            self.tell(Progress::Unchanged(new), events);
        }
    }

    fn tell(&self, progress: Progress, events: &mut VecDeque<Event>) {
        events.extend(self.tells_progress.then_some(Event::Progress { tag: self.tag, progress }));
    }

    fn delete_if(&mut self, is_gone: impl Fn(&Shown) -> bool, events: &mut VecDeque<Event>) {
        let gone = Vec::from_iter(self.objects.extract_if(.., |_, shown| is_gone(shown)));
        gone.into_iter().for_each(|(id, _)| self.give_in_turn(&id.clone(), RegionUpdate::Delete { id }, events));
    }

    fn hear(&mut self, news: News, events: &mut VecDeque<Event>) {
        match news {
            _ if news.is_gap() => {
                self.synced_in = None;
                events.push_back(self.missed());
            }
            News::Absent(id) => {
                if self.objects.remove(&id).is_some() {
                    self.give_in_turn(&id.clone(), RegionUpdate::Delete { id }, events);
                }
            }
            News::Emit(emit) => {
                self.whisperers.extend(is_for_wearer(&emit).then(|| emit.id.clone()));
                self.give_in_turn(&emit.id.clone(), RegionUpdate::Emit(emit), events);
            }
            News::Synced => {
                let round = *self.synced_in.insert(self.round);
                self.delete_if(|shown| shown.round != round, events);
                events.push_back(self.event(RegionUpdate::Synced { region: self.wanted.region.clone() }));
            }
            News::Away => {
                self.whisperers.clear();
                self.stop_waiting(events);
                self.delete_if(|_| true, events);
            }
            News::Unchanged(objects) => self.keep(objects, events),
            News::Reached(cursor) => {
                self.cursor = Some(cursor);
                self.tell(Progress::Reached(cursor), events);
            }
            News::Object { .. }
            | News::Base { .. }
            | News::Changes { .. }
            | News::Paused
            | News::Avatars(_)
            | News::Came(_)
            | News::Went(_)
            | News::Refused(_) => {
                unreachable!("these are for the session")
            }
        }
    }
}

impl Parts {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn insert(&mut self, number: u64, part: Part) {
        self.all.insert(number, part);
        self.has_unasked = true;
    }

    /// Removes those whose regions have moved, and gives each with its region.
    pub fn take_moved(
        &mut self,
        has_moved: impl Fn(&str) -> bool,
        events: &mut VecDeque<Event>,
    ) -> Vec<(Name, u64, Part)> {
        let moved = self.all.extract_if(.., |_, part| has_moved(&part.wanted.region)).map(|(number, mut part)| {
            part.interrupt(events);
            (part.wanted.region.clone(), number, part)
        });
        moved.collect()
    }

    pub fn interrupt(&mut self, events: &mut VecDeque<Event>) {
        self.all.values_mut().for_each(|part| part.interrupt(events));
        self.has_unasked = true;
    }

    /// No owner answers. Each `Missed` is followed by a `Synced`, so the rounds end even if the same owner comes back.
    pub fn warn(&mut self, events: &mut VecDeque<Event>) {
        for part in self.all.values_mut().filter(|part| part.stage != Stage::Suspended) {
            (part.stage, self.has_unasked) = (Stage::Unasked, true);
            part.stop_waiting(events);
            events.push_back(part.missed());
        }
    }

    /// The owner may have missed or refused the questions that it has not answered.
    pub fn ask_again(&mut self) {
        for part in self.all.values_mut().filter(|part| part.stage == Stage::Asked) {
            (part.stage, self.has_unasked) = (Stage::Unasked, true);
        }
    }

    pub fn send(&mut self, shard: ShardId, route: &Route, outbox: &mut Outbox) {
        if !self.has_unasked {
            return;
        }
        self.has_unasked = false;
        for (number, part) in self.all.iter_mut().filter(|(_, part)| part.stage == Stage::Unasked) {
            (part.round, part.stage, part.next_number) = (part.round + 1, Stage::Asked, None);
            let round = Round { shard, part: *number, number: part.round };
            let wanted = Box::new(part.wanted.clone());
            let ask = Ask::Resume(route.reign, wanted, part.cursor);
            outbox.put(route.node, &ToNode::Stream(round, ask));
        }
    }
}

impl Session {
    /// Starts `Region` events under `tag`, which no other stream of the session may have.
    pub fn follow_region(&mut self, now: Micros, tag: u64, region: Name, acting_for: Option<Principal>) {
        if let Err(error) = check_region(&region) {
            return self.events.push_back(Event::Region { tag, update: Err(error) });
        }
        let (parts, orders) = Default::default();
        self.streams.by_tag.insert(
            tag,
            Stream { region: region.clone(), acting_for, parts, crowd: BTreeSet::new(), paused: None, orders },
        );
        self.add_part(now, tag, region);
    }

    /// The same, with `Progress` events too. With a cursor, only the objects that have changed since are spawned.
    pub fn resume_region(
        &mut self,
        now: Micros,
        tag: u64,
        region: Name,
        acting_for: Option<Principal>,
        cursor: Option<Cursor>,
    ) {
        self.follow_region(now, tag, region.clone(), acting_for);
        if let Some((part, _)) = self.part_for(tag, &region) {
            part.cursor = cursor;
            part.tells_progress = true;
        }
    }

    pub fn unfollow_region(&mut self, tag: u64) {
        for (region, number) in self.streams.by_tag.remove(&tag).into_iter().flat_map(|stream| stream.parts) {
            self.remove_part(&region, number);
            self.streams.part_count -= 1;
        }
    }

    /// Has the owners of a stream whose reader is behind keep their next views, or send them. Nothing is lost by that.
    pub fn slow_region(&mut self, tag: u64, is_slowed: bool) {
        let Some(stream) = self.streams.by_tag.get_mut(&tag) else { return };
        if is_slowed {
            stream.paused.get_or_insert_default();
            return;
        }
        for (owner, round) in stream.paused.take().into_iter().flatten() {
            self.outbox.put(owner, &ToNode::Stream(round, Ask::GoOn));
        }
    }

    /// Stops a stream whose reader is far behind, with a `Missed` for each part, or lets it catch up.
    pub fn suspend_region(&mut self, tag: u64, is_suspended: bool) {
        for (region, number) in self.streams.by_tag.get(&tag).map(|stream| stream.parts.clone()).unwrap_or_default() {
            let mut part = self.remove_part(&region, number);
            part.interrupt(&mut self.events);
            part.stage = if is_suspended { Stage::Suspended } else { Stage::Unasked };
            self.touch(self.routes.shard_of(&region)).follows.parts.insert(number, part);
        }
    }

    fn add_part(&mut self, now: Micros, tag: u64, region: Name) {
        self.streams.last_part += 1;
        self.streams.part_count += 1;
        let (number, shard) = (self.streams.last_part, self.routes.shard_of(&region));
        let stream = self.streams.by_tag.get_mut(&tag).expect("only a stream has parts");
        stream.parts.insert(region.clone(), number);
        let (within, acting_for) =
            (Some(stream.region.clone()).filter(|own| *own != region), stream.acting_for.clone());
        let wanted = streams::Part { region, within, acting_for };
        let lane = self.touch(shard);
        if !lane.is_waiting() {
            lane.wake(now);
        }
        lane.follows.parts.insert(
            number,
            Part {
                tag,
                wanted,
                round: 0,
                stage: Stage::Unasked,
                objects: BTreeMap::new(),
                whisperers: BTreeSet::new(),
                synced_in: None,
                places: BTreeMap::new(),
                next_number: None,
                next_order: 0,
                cursor: None,
                tells_progress: false,
            },
        );
    }

    fn remove_part(&mut self, region: &str, number: u64) -> Part {
        let shard = self.routes.shard_of(region);
        let part = self.touch(shard).follows.parts.all.remove(&number).expect("a part is in its region's lane");
        let round = Round { shard, part: number, number: part.round };
        self.outbox.put(self.routes.route(shard).node, &ToNode::Stream(round, Ask::End));
        part
    }

    pub(super) fn handle_stream(&mut self, now: Micros, from: NodeId, round: Round, mut news: News) {
        let is_current =
            |part: &&mut Part| part.round == round.number && matches!(part.stage, Stage::Asked | Stage::Answered);
        let lane = self.lanes.get_mut(round.shard as usize);
        let Some(part) = lane.and_then(|lane| lane.follows.parts.all.get_mut(&round.part)).filter(is_current) else {
            return self.outbox.put(from, &ToNode::Stream(round, Ask::End));
        };
        part.stage = Stage::Answered;
        let (tag, place) = (part.tag, Place::told_by(&news));
        if let (order, News::Emit(emit)) = (std::mem::take(&mut part.next_order), &mut news) {
            emit.order = order;
        }
        if let (News::Absent(id), None) = (&news, &place) {
            self.marks.note_unknown(now, id);
        }
        match news {
            _ if let Some((place, id, number)) = place => match place {
                Place::Kept => {
                    part.change_places(&id, |places| places.keep(number, now), &mut self.events);
                    self.streams.expiries.push_back((now + PATIENCE, tag, id));
                }
                Place::Freed => part.change_places(&id, |places| places.free(number), &mut self.events),
                Place::Filled => part.next_number = Some(number),
                Place::Ordered => part.next_order = number,
            },
            News::Object { life, items_since, view } => {
                self.hear_view(now, round, life, view, Form::Plain(items_since))
            }
            News::Base { life, view } => self.hear_view(now, round, life, view, Form::Base),
            News::Changes { life, step, view } => self.hear_view(now, round, life, view, Form::Changes(vec![step])),
            News::Paused => match self.streams.by_tag.get_mut(&tag).and_then(|stream| stream.paused.as_mut()) {
                Some(paused) => paused.push((from, round)),
                None => self.outbox.put(from, &ToNode::Stream(round, Ask::GoOn)),
            },
            News::Avatars(avatars) => self.set_avatars(now, tag, avatars),
            News::Came(avatar) => self.add_avatar(now, tag, avatar),
            News::Went(avatar) => {
                self.remove_avatar(tag, &avatar);
                let next = self.streams.by_tag.get_mut(&tag).and_then(|stream| stream.crowd.pop_first());
                next.into_iter().for_each(|next| self.add_avatar(now, tag, next));
            }
            News::Refused(error) => self.refuse_region(tag, error),
            News::Emit(emit) if is_for_wearer(&emit) && part.wanted.region != region_of(&emit.id) => {
                self.hear_copy(tag, emit)
            }
            News::Emit(emit) if emit.to.is_some() && !is_for_wearer(&emit) && is_of_avatar(&emit.id) => {
                let number = part.next_number.take();
                self.hear_emit_for_other(now, tag, emit, number)
            }
            news => part.hear(news, &mut self.events),
        }
        self.lanes[round.shard as usize].hear(now);
    }

    fn hear_view(&mut self, now: Micros, round: Round, life: u32, mut view: Box<ObjectView>, form: Form) {
        let part = self.lanes[round.shard as usize].follows.parts.all.get_mut(&round.part).expect("it has just heard");
        let mut heard =
            part.objects.get_mut(&view.id).map(|shown| std::mem::take(&mut shown.heard)).unwrap_or_default();
        if !heard.complete(view.version, Some(&mut view), form) {
            part.interrupt(&mut self.events);
            self.touch(round.shard).follows.parts.has_unasked = true;
            return;
        }
        self.marks.note(now, &view.id, view.version);
        // A view that was cut down for another holder cannot stand in for this session's own.
        if part.wanted.acting_for.is_none() {
            self.overlaps.show(&view.id, view.version, Some(&view));
        }
        part.show(life, view, heard, &mut self.events);
    }

    /// Puts `Missed` and `Synced` before the next event, if that is an emit that has been passed.
    pub(super) fn check_order_of_next_event(&mut self) {
        let Some(&mut Event::Region { tag, update: Ok(ref mut update) }) = self.events.front_mut() else { return };
        let Some(Stream { region: own, orders, .. }) = self.streams.by_tag.get_mut(&tag) else { return };
        match update {
            RegionUpdate::Synced { region } if region == own => orders.is_synced = true,
            RegionUpdate::Missed { region } if region == own => orders.is_synced = false,
            RegionUpdate::Emit(emit) if emit.order > 0 => {
                let order = std::mem::take(&mut emit.order);
                let map = self.routes.map();
                let shard_of = |id: &str| (map.shard_of(id).first_slot, map.last_slot(map.shard_of(id).first_slot));
                if orders.is_passed(&emit.id, order, shard_of) && orders.is_synced {
                    for word in
                        [RegionUpdate::Synced { region: own.clone() }, RegionUpdate::Missed { region: own.clone() }]
                    {
                        self.events.push_front(Event::Region { tag, update: Ok(word) });
                    }
                }
            }
            _ => {}
        }
    }

    /// The stream's part for an object's region, such as an attachment's wearer, and the events that it may add to.
    fn part_for(&mut self, tag: u64, id: &str) -> Option<(&mut Part, &mut VecDeque<Event>)> {
        let number = self.streams.by_tag.get(&tag)?.parts.get(region_of(id))?;
        let part = self.lanes[self.routes.shard_of(id) as usize].follows.parts.all.get_mut(number)?;
        Some((part, &mut self.events))
    }

    /// An emit for a wearer has come by way of the region. If the wearer's own part has shown such emits, one may have passed it.
    fn hear_copy(&mut self, tag: u64, emit: Box<Emit>) {
        match self.part_for(tag, &emit.id) {
            Some((part, events)) if part.whisperers.contains(&emit.id) => part.tell_of_gap(events),
            _ => self.events.push_back(Event::Region { tag, update: Ok(RegionUpdate::Emit(emit)) }),
        }
    }

    /// An attachment's emit for another avatar. One with no place must still not pass an earlier one for that avatar.
    fn hear_emit_for_other(&mut self, now: Micros, tag: u64, emit: Box<Emit>, number: Option<u64>) {
        let id = emit.id.clone();
        if let Some((part, events)) = self.part_for(tag, &id) {
            if let Some(number) = number {
                part.change_places(&id, |places| places.fill(number, RegionUpdate::Emit(emit), now), events);
                return self.streams.expiries.push_back((now + PATIENCE, tag, id));
            }
            if part.places.get(&id).is_some_and(|places| places.has_emit_for(&emit.to)) {
                part.stop_waiting_for(&id, events);
            }
        }
        self.events.push_back(Event::Region { tag, update: Ok(RegionUpdate::Emit(emit)) });
    }

    pub(super) fn expire_places(&mut self, now: Micros) {
        while let Some((_, tag, id)) = self.streams.expiries.pop_front_if(|(due, ..)| *due <= now) {
            let Some((part, events)) = self.part_for(tag, &id) else { continue };
            if part.places.get_mut(&id).is_some_and(|places| places.expire(now)) {
                part.tell_of_gap(events);
            }
            part.change_places(&id, |_| {}, events);
        }
    }

    fn refuse_region(&mut self, tag: u64, error: Error) {
        self.unfollow_region(tag);
        self.events.push_back(Event::Region { tag, update: Err(error) });
    }

    fn set_avatars(&mut self, now: Micros, tag: u64, avatars: Vec<Name>) {
        self.streams.by_tag.get_mut(&tag).into_iter().for_each(|stream| stream.crowd.clear());
        let known = self.streams.by_tag[&tag].parts.keys();
        for avatar in Vec::from_iter(known.filter(|known| avatars.binary_search(known).is_err()).cloned()) {
            self.remove_avatar(tag, &avatar);
        }
        avatars.into_iter().for_each(|avatar| self.add_avatar(now, tag, avatar));
    }

    fn add_avatar(&mut self, now: Micros, tag: u64, avatar: Name) {
        let Some(stream) = self.streams.by_tag.get_mut(&tag).filter(|it| !it.parts.contains_key(&avatar)) else {
            return;
        };
        if stream.parts.len() <= limits::AVATARS_PER_STREAM {
            self.add_part(now, tag, avatar);
        } else {
            stream.crowd.insert(avatar);
        }
    }

    /// An avatar with the region's own name has no part, since the region's shows it.
    fn remove_avatar(&mut self, tag: u64, avatar: &Name) {
        let stream = self.streams.by_tag.get_mut(&tag).filter(|stream| stream.region != *avatar);
        let Some(stream) = stream else { return };
        stream.crowd.remove(avatar);
        let Some(number) = stream.parts.remove(avatar) else { return };
        self.streams.part_count -= 1;
        self.remove_part(avatar, number).hear(News::Away, &mut self.events);
    }
}
