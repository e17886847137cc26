//! Which avatars are placed in a region, so that its streams can have a part for each.
//!
//! Only an avatar's own shard knows where it is, and it tells the regions by letter. One avatar's letters keep their order,
//! so a roster may lag but always ends right. No right depends on it. It is an object that no client can name, with one
//! store, and exists while it lists anyone.

use crate::context::Context;
use crate::ledger::Effect;
use crate::owner::Owner;
use crate::owner::books::outputs::Outgoing;
use lanternfall_model::messages::{Purpose, roster_id};
use lanternfall_model::streams::News;
use lanternfall_model::{Name, OPERATOR, Packed, limits, region_of};

const AVATARS: Name = Name::new_static("_avatars");

impl Owner {
    /// The avatar was in the one region, and is now in the other.
    pub(in crate::owner) fn tell_rosters(&mut self, avatar: &Name, from: Option<Name>, to: Option<Name>, cx: &Context) {
        for (region, is_there) in [(&from, false), (&to, true)] {
            if let Some(region) = region.as_ref().filter(|_| from != to) {
                let args = if is_there { Packed::EMPTY_MAP } else { Packed::NIL };
                self.post_send(
                    (avatar.clone(), OPERATOR.into()),
                    roster_id(region),
                    Purpose::Roster.mark("moved"),
                    args,
                    cx,
                );
            }
        }
    }

    pub(in crate::owner) fn region_of_avatar(&self, avatar: &Name) -> Option<Name> {
        self.books.stay_of(avatar).map(|stay| stay.region.clone())
    }

    /// `value` is nil if the avatar has gone.
    pub(in crate::owner) fn amend_roster(&mut self, id: &Name, avatar: &Name, value: Packed, cx: &mut Context) {
        if self.books.objects.get(id).is_none() {
            self.create_hidden(id, &OPERATOR.into(), Packed::EMPTY_MAP, cx);
        }
        let news = if value.is_nil() { News::Went(avatar.clone()) } else { News::Came(avatar.clone()) };
        let has_gone = value.is_nil();
        self.record(Effect::Stored { id: id.clone(), store: AVATARS, key: avatar.clone(), value }, cx);
        self.remove_roster_if_empty(id, cx);
        if self.readers.streams.count_of(id) > 0 {
            self.books.emit_with_turn(Outgoing::Roster(region_of(id).into(), Box::new(news)));
            // A stream knows at least the first avatars by name, as many as it has room for. One more may now be among those.
            let (roster, start) = (self.books.store_of(id, &AVATARS).filter(|_| has_gone), Name::default());
            if let Some(roster) = roster.filter(|it| it.len() >= limits::AVATARS_PER_STREAM) {
                let last = roster.entries_after(&start).nth(limits::AVATARS_PER_STREAM - 1).map(|(avatar, _)| avatar);
                // A client of 0.4.0 forgets those for whom it had no room.
                let all_fit = roster.len() == limits::AVATARS_PER_STREAM;
                let news = last.map(|avatar| Outgoing::Roster(region_of(id).into(), Box::new(News::Came(avatar))));
                news.into_iter().for_each(|news| self.books.emit_with_turn(news));
                if all_fit {
                    self.show_roster(region_of(id).into());
                }
            }
        }
    }

    pub(in crate::owner) fn remove_roster_if_empty(&mut self, id: &Name, cx: &Context) {
        // A restore must still find the object that it has yet to start.
        if self.books.store_of(id, &AVATARS).is_none() && !self.books.is_dormant(id) {
            self.record(Effect::Delete { id: id.clone() }, cx);
        }
    }

    /// It leaves among the news of changes, in their order.
    pub fn show_roster(&mut self, region: Name) {
        let (roster, start) = (self.books.store_of(&roster_id(&region), &AVATARS), Name::default());
        let avatars = roster.into_iter().flat_map(|roster| roster.entries_after(&start)).map(|(avatar, _)| avatar);
        let news = News::Avatars(avatars.take(limits::AVATARS_PER_STREAM).collect());
        self.books.emit(Outgoing::Roster(region, Box::new(news)));
    }
}
