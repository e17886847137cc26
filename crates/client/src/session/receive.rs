//! What a session does with each thing that it hears.

use super::heard::Form;
use super::lane::Lane;
use super::{Event, Session, WANT_MAP_INTERVAL};
use lanternfall_model::directory::MapNews;
use lanternfall_model::protocol::{ObjectView, Outcome, Reply, ToClient, ToNode};
use lanternfall_model::{Error, Format, MS, Micros, Name, NodeId, Reign, ShardId, ShardMap, wire};

impl Session {
    /// After an error, the rest of the frame is lost.
    pub fn handle_frame(&mut self, now: Micros, from: NodeId, mut frame: &[u8]) -> Result<(), Error> {
        while !frame.is_empty() {
            self.handle_message(now, from, wire::take(&mut frame)?);
        }
        Ok(())
    }

    /// Frames to and from these nodes may have been lost, and the nodes have forgotten what the session follows.
    pub fn handle_reset(&mut self, now: Micros, is_reset: impl Fn(NodeId) -> bool) {
        self.peeks.handle_reset(now, &is_reset);
        self.inquiries.handle_reset(&is_reset, &mut self.outbox);
        self.informants.handle_reset(now, &is_reset);
        for shard in 0..self.lanes.len() as ShardId {
            if is_reset(self.routes.route(shard).node) {
                self.start_over(now, shard);
            }
        }
    }

    fn start_over(&mut self, now: Micros, shard: ShardId) {
        self.touch(shard);
        let lane = &mut self.lanes[shard as usize];
        if lane.start_over(now, &mut self.events) {
            self.reports.want(now, shard, &mut lane.report);
        }
    }

    fn handle_message(&mut self, now: Micros, from: NodeId, message: ToClient) {
        if let ToClient::Owner { map_version, .. }
        | ToClient::NotOwner { map_version, .. }
        | ToClient::NewOwner { map_version, .. } = message
            && map_version > self.map().version
        {
            self.want_map(now, from, WANT_MAP_INTERVAL);
        }
        match message {
            ToClient::Answers { shard, reign, clock_ms, answers } if self.is_current(shard, reign) => {
                self.handle_answers(now, shard, clock_ms, answers);
            }
            ToClient::Shortcut { shard, seq, within_ms, result, version } => {
                let sent = self.lanes.get(shard as usize).and_then(|lane| lane.queue.get(seq)?.first_sent);
                if sent.is_some_and(|sent| now < sent + u64::from(within_ms) * MS) {
                    self.touch(shard);
                    self.handle_answer(now, shard, seq, Ok(Reply::Spread { result, version }));
                }
            }
            ToClient::Owner { shard, reign, clock_ms, .. } => {
                if self.routes.learn(shard, from, reign) {
                    self.start_over(now, shard);
                }
                if self.is_current(shard, reign) {
                    self.touch(shard).handle_owner(now, reign, clock_ms);
                }
            }
            ToClient::NewOwner { shard, node, reign, .. } => self.handle_new_owner(now, shard, node, reign),
            ToClient::NotOwner { shard, hint, .. } if self.knows(shard) => {
                self.handle_not_owner(now, from, shard, hint)
            }
            ToClient::Gap { shard, reign, round } if self.is_current(shard, reign) => {
                self.touch(shard).handle_gap(round)
            }
            ToClient::Map(news) => self.handle_map(now, news),
            ToClient::Busy { shard, reign, per_second } if self.is_current(shard, reign) => {
                self.lanes[shard as usize].restraint.set_rate(per_second.into(), now);
            }
            ToClient::Following { shard: ToClient::FORMAT_NOTICE, number } => self.handle_format(Format(number as u8)),
            ToClient::Following { shard, number } if self.knows(shard) => {
                self.lanes[shard as usize].follows.note_taken(number)
            }
            ToClient::Answers { .. }
            | ToClient::NotOwner { .. }
            | ToClient::Gap { .. }
            | ToClient::Busy { .. }
            | ToClient::Following { .. } => {}
            ToClient::View { id, version, object } => self.handle_view(now, from, (id, version), object, Form::Base),
            ToClient::ShortView { since, object } => {
                self.handle_view(now, from, (object.id.clone(), object.version), Some(object), Form::Plain(Some(since)))
            }
            ToClient::Changes { steps, object } => {
                self.handle_view(now, from, (object.id.clone(), object.version), Some(object), Form::Changes(steps))
            }
            ToClient::Emit { id, name, data } => {
                // Emits from a deposed owner, or from before a reset, have been reported as missed.
                let shard = self.routes.shard_of(&id);
                let followed = self.lanes[shard as usize].follows.if_taken(&id);
                if let Some(followed) = followed.filter(|_| self.routes.route(shard).node == from) {
                    followed.has_emitted = true;
                    self.events.push_back(Event::Emit { id, name, data });
                }
            }
            ToClient::Stream(round, news) => self.handle_stream(now, from, round, news),
            ToClient::Told { number, answer } => self.events.push_back(Event::Told { number, answer }),
            ToClient::Peeked { number, outcome } => {
                if let Some(asked) = self.peeks.answer(now, number, from, outcome.is_ok()) {
                    self.finish_peek(now, asked, outcome);
                }
            }
        }
    }

    fn handle_format(&mut self, format: Format) {
        if self.map().format < format {
            self.routes.set_map(ShardMap { format, ..ShardMap::clone(self.map()) }.into());
        }
    }

    fn handle_new_owner(&mut self, now: Micros, shard: ShardId, node: NodeId, reign: Reign) {
        // The uplink cannot reach a node that its map does not name.
        if self.map().node(node).is_some() && self.routes.learn(shard, node, reign) {
            self.start_over(now, shard);
            if self.lanes[shard as usize].is_waiting() {
                self.with_lane(now, shard, Lane::ask_owner);
            }
        }
    }

    fn handle_not_owner(&mut self, now: Micros, from: NodeId, shard: ShardId, hint: Option<NodeId>) {
        if self.routes.route(shard).node == from {
            let silence = self.silence;
            self.touch(shard).doubt(now, silence);
        }
        // A member that is being replaced owns its shard until the newcomer has a copy, and probes would miss it.
        let members = self.routes.members(shard);
        let is_unlisted = |owner: &NodeId| !members.contains(owner) && self.map().node(*owner).is_some();
        if let Some(owner) = hint.filter(|owner| members.contains(&from) && is_unlisted(owner)) {
            self.outbox.put(owner, &ToNode::Locate { shard });
        }
    }

    fn knows(&self, shard: ShardId) -> bool {
        (shard as usize) < self.lanes.len()
    }

    fn is_current(&self, shard: ShardId, reign: Reign) -> bool {
        self.knows(shard) && self.routes.route(shard).reign == reign
    }

    fn handle_answers(&mut self, now: Micros, shard: ShardId, clock_ms: u64, answers: Vec<(u64, Outcome)>) {
        self.touch(shard).hear(now);
        // With no answer it says only that the shard's clock has leapt, as it does when a restore begins.
        if answers.is_empty() {
            self.lanes[shard as usize].set_clock(now, clock_ms, 0);
        }
        for (seq, outcome) in answers {
            if let Some(sent) = self.handle_answer(now, shard, seq, outcome) {
                self.lanes[shard as usize].set_clock(now, clock_ms, sent);
            }
        }
    }

    /// Returns when the request was first sent, if it was still open.
    #[inline]
    fn handle_answer(&mut self, now: Micros, shard: ShardId, seq: u64, outcome: Outcome) -> Option<Micros> {
        let lane = &mut self.lanes[shard as usize];
        lane.queue.note_arrived(seq);
        let pending = lane.queue.remove(seq)?;
        let sent = pending.first_sent;
        lane.restraint.note_answered(pending.weight, now);
        self.reports.want(now, shard, &mut lane.report);
        self.finish(now, pending, outcome);
        sent
    }

    fn handle_view(
        &mut self,
        now: Micros,
        from: NodeId,
        (id, version): (Name, u64),
        mut object: Option<Box<ObjectView>>,
        form: Form,
    ) {
        let shard = self.routes.shard_of(&id);
        let lane = &mut self.lanes[shard as usize];
        let is_from_owner = self.routes.route(shard).node == from;
        if is_from_owner {
            lane.hear(now);
        }
        if lane.follows.get_mut(&id).is_none() {
            return self.outbox.put(from, &ToNode::Unfollow { shard, ids: vec![id] });
        }
        let Some(followed) = lane.follows.if_taken(&id).filter(|_| is_from_owner) else { return };
        if matches!(form, Form::Plain(Some(ToClient::OVERDUE))) {
            // Other objects' first views must not wait for this one.
            self.touch(shard).follows.stop_awaiting(&id);
            return self.events.push_back(Event::Interrupted { id });
        }
        let is_whole = followed.heard.complete(version, object.as_deref_mut(), form);
        if !is_whole {
            // One that is not live is still owed a whole view.
            if followed.is_live {
                followed.interrupt(&id, &mut self.events);
                self.touch(shard).follows.ask_again();
            }
            return;
        }
        if lane.follows.note_view(&id, object.as_deref()) {
            self.touch(shard);
        }
        let Some(followed) = self.lanes[shard as usize].follows.if_taken(&id) else { return };
        let floor = followed.floor.take().filter(|floor| floor.version > version);
        let (version, object) = floor.map_or((version, object), |floor| (floor.version, Some(floor)));
        if followed.advance(version) {
            match object {
                Some(_) => self.marks.note(now, &id, version),
                None => self.marks.note_unknown(now, &id),
            }
            self.overlaps.show(&id, version, object.as_deref());
            self.events.push_back(Event::View { id, version, object });
        }
    }

    /// Takes a newer map, and moves requests and follows to the shards that now hold their objects.
    fn handle_map(&mut self, now: Micros, news: MapNews) {
        let Some(map) = news.applied_to(self.map()) else { return };
        let has_split = map.shards.len() != self.map().shards.len();
        self.inquiries.handle_reset(|node| self.routes.map().node(node).is_none(), &mut self.outbox);
        self.routes.set_map(map);
        if !has_split {
            return;
        }
        self.add_lanes();
        let mut requests = Vec::new();
        for shard in 0..self.lanes.len() as ShardId {
            requests.extend(self.lanes[shard as usize].queue.take_all().map(|pending| (shard, pending)));
            let moved = self.lanes[shard as usize].follows.take_moved(|id| self.routes.shard_of(id) != shard);
            for (id, mut followed) in moved {
                followed.interrupt(&id, &mut self.events);
                // A question that named it was refused whole.
                self.touch(shard).restart();
                self.touch(self.routes.shard_of(&id)).follows.insert(id, followed);
            }
            let parts = &mut self.lanes[shard as usize].follows.parts;
            for (region, number, part) in parts.take_moved(|id| self.routes.shard_of(id) != shard, &mut self.events) {
                self.touch(self.routes.shard_of(&region)).follows.parts.insert(number, part);
            }
        }
        requests.sort_by_key(|(_, pending)| pending.request.seq);
        for (from, pending) in requests {
            let to = self.routes.shard_of(&pending.request.object);
            if to == from {
                self.lanes[to as usize].queue.push(pending);
                continue;
            }
            // A batch that held a moved request was refused whole.
            self.touch(from).restart();
            let (format, lane) = (self.routes.map().format, self.touch(to));
            lane.wake(now);
            lane.push(pending, format);
        }
    }
}
