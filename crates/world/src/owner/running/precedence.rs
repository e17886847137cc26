//! A handler's place in its lane, from the first time that it waits until its first turn stands for good.
//!
//! `schedule::lanes` says what the lanes are. A turn that would end while another is ahead of it is undone, keeps its
//! answers, and runs again when it is first.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::running::drafts::Obstacle;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Turn;
use crate::owner::schedule::lanes::{Bar, Drafts, Followers, LaneId, Source};
use crate::owner::triggers::listens::listen_of;
use crate::owner::triggers::timers::is_timer;
use crate::request::marks::Mark;
use crate::tickets::RUN_AGAIN;
use lanternfall_model::{Code, Error, MS};
use std::collections::BTreeSet;
use std::collections::hash_map::Entry;

/// A shorter lane says too little about its pace to refuse anyone.
const LONG_LANE: usize = 8;

#[derive(Default)]
pub struct Precedence {
    /// The lane among whose drafts it stands.
    pub(super) lane: Option<LaneId>,
    pub(super) bars_lane: bool,

    /// It has been undone for ending early.
    has_waited: bool,
    has_lost_vote: bool,
    pub(super) bars_client: Option<Bar>,
    /// Its first turn has stood. If it starts again after a sleep, it has long since had its place.
    pub is_over: bool,
    /// It is ending only to go behind a retry.
    pub(super) gives_way: bool,
    /// Its object's later timers do not begin until it has left its lane.
    pub(super) holds_timers: bool,
    /// Its entry in `Handlers::latest`.
    pub(super) latest: Option<(LaneId, u64)>,
}

impl Turn {
    /// With or without a reply.
    pub(super) fn is_send(&self) -> bool {
        self.start.depth == 0 && self.start.event.from.is_some()
    }
}

impl Handler {
    pub(super) fn bar(&self) -> Bar {
        match &self.start.event.offer {
            Some(offer) if offer.lasts_ms.is_some() => Bar::Offer,
            _ if self.is_send() => Bar::Send,
            _ => Bar::Handler,
        }
    }

    /// A try after a failed one is in no lane, and a call that is not declared has had its wait before it started.
    #[inline]
    fn source(&self) -> Option<Source<'_>> {
        let event = &self.start.event;
        match (self.session, &event.from) {
            _ if self.precedence.is_over || self.is_kept_for_retry() => None,
            (Some(session), _) => Some(Source::Avatar(session, event.avatar.as_ref()?)),
            (None, Some(from)) => {
                (self.is_send() || self.mark().is_some_and(Mark::is_for_leaf)).then_some(Source::Object(&from.0))
            }
            (None, None) if self.is_of_frame => {
                Some(Source::Avatar(self.start.origin.as_ref()?.session, event.avatar.as_ref()?))
            }
            (None, None) if listen_of(&self.start).is_some() => Some(Source::Listens),
            (None, None) => is_timer(&self.start).then_some(Source::Timers),
        }
    }
}

fn too_many() -> Error {
    Code::Overloaded.because("too many of this avatar's events are waiting for this object")
}

impl Owner {
    #[inline]
    fn lane_of(&self, handler: &Handler) -> Option<LaneId> {
        let new = || Some(self.schedule.lanes.id(&handler.start.event.object, handler.source()?));
        handler.precedence.lane.or_else(new)
    }

    /// A call that has started beside a send is a call back.
    fn passes_send(&self, handler: &Handler, lane: LaneId) -> bool {
        handler.start.depth > 0 && self.schedule.lanes.has_bar(lane, Bar::Send)
    }

    /// The first of its lane, unless it is that itself.
    #[inline]
    pub(super) fn ahead_in_lane(&self, handler: &Handler) -> Option<u64> {
        self.running.handlers.scenes.of(handler.start.life)?;
        let lane = self.lane_of(handler)?;
        let drafts = self.schedule.lanes.drafts.get(&lane)?;
        let is_only_send = || !drafts.has_followers() && self.passes_send(handler, lane);
        (drafts.first != handler.id && !is_only_send()).then_some(drafts.first)
    }

    #[inline]
    pub(in crate::owner) fn is_behind(&self, handler: &Handler) -> bool {
        self.ahead_in_lane(handler).is_some() || self.is_timer_behind_retry(handler)
    }

    /// The handler's first turn has paused or been undone, so others will run before it ends.
    #[inline]
    pub(super) fn join_lane(&mut self, handler: &mut Handler) {
        let Some(lane) = self.lane_of(handler).filter(|_| handler.precedence.lane.is_none()) else { return };
        handler.precedence.lane = Some(lane);
        let passes_send = self.passes_send(handler, lane);
        match self.schedule.lanes.drafts.entry(lane) {
            Entry::Vacant(empty) => _ = empty.insert(Drafts { first: handler.id, rest: None }),
            Entry::Occupied(drafts) => {
                let Drafts { first, rest } = drafts.into_mut();
                let later = &mut rest.get_or_insert_default().handlers;
                let send = passes_send.then(|| std::mem::replace(later.back_mut().unwrap_or(first), handler.id));
                later.push_back(send.unwrap_or(handler.id));
            }
        }
        // A send counts as received once it starts. This one may yet fail, and the next must then be logged behind it.
        // Likewise, a withdrawal must find the offer that was sent before it.
        if handler.bar() != Bar::Handler {
            self.keep_place(handler);
        }
    }

    /// For a new owner's handler whose first turn has stood. A reader may yet start again, so it is still the first of its lane.
    pub(super) fn restore_place(&mut self, handler: &mut Handler) {
        if handler.may_start_again() && handler.start.event.avatar.is_some() {
            // Whether its client keeps an order is not logged. The requests of one that does not never look at the lane.
            handler.session = handler.start.origin.as_ref().map(|origin| origin.session);
        }
        if handler.may_start_again() && !self.is_behind(handler) {
            self.join_lane(handler);
        } else {
            handler.precedence.is_over = true;
            // Nothing of its lane passes a holder. Of any other handler, the log does not say.
            if handler.has_gate() {
                self.note_latest(handler);
            }
        }
    }

    /// These have been shelved, and have got new ids in their order of arrival. Some had left their lanes, perhaps for a lock,
    /// and must get back in front of the later ones that had not.
    pub(super) fn rejoin_lanes(&mut self, shelved: Vec<u64>) {
        let mut lanes = BTreeSet::new();
        for id in shelved {
            self.with_handler(id, |owner, handler| {
                owner.join_lane(handler);
                lanes.extend(handler.precedence.lane);
            });
        }
        for lane in lanes {
            let Drafts { first, rest } = self.schedule.lanes.drafts.get_mut(&lane).expect("just joined");
            let Some(later) = rest.as_mut().map(|rest| &mut rest.handlers) else { continue };
            later.push_front(*first);
            later.make_contiguous().sort_unstable();
            *first = later.pop_front().expect("just pushed");
        }
    }

    /// Keeps the later requests of its lane from starting, since its changes would only outdate them.
    pub(super) fn keep_place(&mut self, handler: &mut Handler) {
        self.join_lane(handler);
        let lane = handler.precedence.lane.filter(|_| !handler.precedence.bars_lane && !is_timer(&handler.start));
        if let Some(lane) = lane {
            handler.precedence.bars_lane = true;
            self.set_bar(lane, handler.bar(), handler.start.kind);
        }
    }

    /// Says which of its client's later requests must wait, whatever their avatars.
    #[inline]
    pub(super) fn bar_client(&mut self, handler: &mut Handler, bar: Option<Bar>) {
        let bar = bar.filter(|_| !handler.precedence.is_over);
        let Some(session) = handler.session.filter(|_| bar != handler.precedence.bars_client) else { return };
        let object = &handler.turn.start.event.object;
        let lane = self.schedule.lanes.id(object, Source::Client(session));
        if let Some(bar) = bar {
            self.set_bar(lane, bar, handler.start.kind);
        }
        if let Some(old) = std::mem::replace(&mut handler.precedence.bars_client, bar) {
            self.lift_bar(lane, old, object);
        }
    }

    /// The turn has been undone, since it would have ended early.
    pub(super) fn wait_in_lane(&mut self, handler: &mut Handler, cx: &mut Context) -> Result<Obstacle, Error> {
        self.check_pace_of_lane(handler, 2)?;
        self.step_aside(handler, cx);
        self.keep_for_later(handler, None, cx);
        handler.precedence.has_waited = true;
        // A count waits for the verdicts of its items, and this one's would only come after the count.
        let first = self.ahead_in_lane(handler).and_then(|first| self.running.handlers.by_id.get(&first));
        if first.is_some_and(|first| first.is_counting()) && handler.recall.has_live_trade() {
            self.drop_vote_in_lane(handler, cx);
        }
        Ok(Obstacle::Lane)
    }

    fn followers(&mut self, lane: Option<LaneId>) -> Option<&mut Followers> {
        self.schedule.lanes.drafts.get_mut(&lane?)?.rest.as_deref_mut()
    }

    /// An undone turn has been woken. If it must ask again and would then be too late, it is refused before it does.
    pub(super) fn wake_in_lane(&mut self, handler: &mut Handler, cx: &mut Context) -> Result<(), Error> {
        self.check_pace_of_lane(handler, 2)?;
        if self.is_behind(handler) {
            self.drop_vote_in_lane(handler, cx);
        }
        handler.precedence.has_lost_vote = false;
        Ok(())
    }

    /// Refuses a new event before it asks anything of others, if its lane is too slow for it.
    #[inline]
    pub(super) fn admit_to_lane(&mut self, handler: &Handler) -> Result<(), Error> {
        let is_alone = self.running.handlers.scenes.of(handler.start.life).is_none();
        if is_alone { Ok(()) } else { self.check_pace_of_lane(handler, 4) }
    }

    /// Refuses a turn that has less than `margin` times the time that the lane would take to serve it.
    fn check_pace_of_lane(&mut self, handler: &Handler, margin: u64) -> Result<(), Error> {
        let now_ms = self.books.now_ms;
        let (Some(due_ms), Some(followers)) = (handler.progress.terms.due_ms, self.followers(self.lane_of(handler)))
        else {
            return Ok(());
        };
        let ahead = followers.handlers.partition_point(|id| *id < handler.id);
        let wait_ms = followers.pace.turn_time() * (ahead as u64 + 2) / MS;
        let is_long = followers.handlers.len() >= LONG_LANE;
        if is_long && due_ms < now_ms + margin * wait_ms { Err(too_many()) } else { Ok(()) }
    }

    /// A turn that waits in its lane gives up its vote. That is no setback, since the gate would not have spared it.
    pub(super) fn drop_vote_in_lane(&mut self, handler: &mut Handler, cx: &mut Context) {
        self.drop_calls(handler, cx);
        handler.recall.forget_progress();
        handler.precedence.has_lost_vote = true;
    }

    /// The handler starts again under a new id, and keeps its place.
    pub(super) fn rename_in_lane(&mut self, handler: &Handler, id: u64) {
        let Some(lane) = handler.precedence.lane else { return };
        let Drafts { first, rest } = self.schedule.lanes.drafts.get_mut(&lane).expect("it has joined");
        let mut places = [first].into_iter().chain(rest.iter_mut().flat_map(|rest| &mut rest.handlers));
        *places.find(|place| **place == handler.id).expect("it has joined") = id;
    }

    /// The handler's first turn stands for good, or the handler has ended.
    #[inline]
    pub(super) fn leave_lane(&mut self, handler: &mut Handler, cx: &Context) {
        self.bar_client(handler, None);
        if !handler.precedence.is_over {
            self.note_latest(handler);
        }
        let Precedence { latest, gives_way, .. } = handler.precedence;
        let over = Precedence { is_over: true, latest, gives_way, ..Precedence::default() };
        let was = std::mem::replace(&mut handler.precedence, over);
        if was.holds_timers {
            self.triggers.order.stir(&handler.start.event.object);
        }
        let Some(lane) = was.lane else { return };
        // Others end as fast as they came, which says nothing of the lane.
        let was_slow = was.has_waited || handler.runs > 1;
        let (event, is_empty) = (&handler.start.event, self.remove_from_lane(lane, handler.id, was_slow));
        if was.bars_lane {
            self.lift_bar(lane, handler.bar(), &event.object);
        } else if is_empty && event.from.is_some() {
            self.unpark_lane(lane, &event.object, &self.books.kinds[handler.start.kind as usize].creator.clone());
        }
        if is_timer(&handler.start) {
            self.cover_missed_ticks(&event.object, &event.name, cx);
        }
    }

    /// Wakes the next, and says whether none is left.
    fn remove_from_lane(&mut self, lane: LaneId, id: u64, was_slow: bool) -> bool {
        let Entry::Occupied(mut entry) = self.schedule.lanes.drafts.entry(lane) else { unreachable!("it has joined") };
        let Drafts { first, rest } = entry.get_mut();
        let Some(followers) = rest.as_deref_mut().filter(|rest| !rest.handlers.is_empty()) else {
            entry.remove();
            return true;
        };
        if *first != id {
            followers.handlers.remove(followers.handlers.iter().position(|other| *other == id).expect("it has joined"));
            return false;
        }
        let (next, now_ms) = (followers.handlers.pop_front().expect("just seen"), self.books.now_ms);
        let undone = |id: &u64| {
            self.running.handlers.by_id.get(id).map(Box::as_ref).filter(|it| it.obstacle() == Some(Obstacle::Lane))
        };
        let since_ms = followers.first_since_ms.replace(now_ms).filter(|_| was_slow);
        followers.pace.note(since_ms.map_or(0, |since_ms| (now_ms - since_ms) * MS));
        *first = next;
        let Some(next) = undone(&next) else { return false };
        // If it must ask for its vote again, so do all behind it. Votes of many ages would lapse in turn, each just before
        // its handler was first, and a steady load would outrun the lane.
        let trades = |it: &&Handler| it.precedence.has_lost_vote || it.recall.has_live_trade();
        let behind = followers.handlers.iter().take_while(|_| next.precedence.has_lost_vote);
        let (queue, queues) = (self.schedule.queues.of_kind(next.start.kind), &mut self.schedule.queues);
        behind.filter_map(undone).filter(trades).for_each(|it| queues.push_resume(queue, it.id, RUN_AGAIN));
        // It goes before later ones that have their answers, which would otherwise end early.
        queues.push_resume_first(queue, next.id, RUN_AGAIN);
        false
    }
}
