//! What a handler needs to know of its event's avatar, while it waits.
//!
//! **Its stay.** Until its first effect, a handler stands only in the stays that it began in. A speaker in another shard is
//! followed meanwhile, and a turn that has no recent word of it waits for some. A sleep ends this if no stay was named.
//!
//! **Which avatar it is.** An offer that names no stay could be used long after its avatar's name has passed to another
//! player. So once a turn has ended with the offer unused, the avatar's shard is asked, and the answer is logged. An offer
//! that is used sooner needs none of that: nothing has shown that its event did not arrive just then.

use crate::Sighting;
use crate::context::Context;
use crate::ledger::Offerer;
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Turn;
use lanternfall_model::{Error, Micros, Name, is_bare, is_of_avatar, region_of};

/// Several renewals, over the slowest links.
const RECENT_MS: u64 = 750;

impl Turn {
    /// The avatar that its client spoke for, with the stay that this rests on.
    fn speaker(&self) -> Option<(&Name, u64)> {
        let event = &self.start.event;
        let of_offer = event.offer.as_ref().and_then(|offer| offer.warrant.as_ref()).map(|warrant| warrant.stay);
        let stay = of_offer.or(self.progress.terms.stay.filter(|_| !is_of_avatar(&event.object)).map(u64::from))?;
        Some((event.avatar.as_ref()?, stay))
    }

    /// A trade that has used the offer has had the stay checked by the avatar's own shard.
    fn rests_on_speaker(&self) -> bool {
        !self.progress.had_effect && !self.progress.offer_used
    }
}

impl Owner {
    /// For a turn that is about to be recorded.
    #[inline]
    pub(super) fn check_stays_last(&self, handler: &Turn) -> Result<(), Error> {
        let id = &handler.start.event.object;
        if let Some(stay) = handler.progress.terms.stay.filter(|_| !handler.progress.had_effect && is_of_avatar(id)) {
            self.check_stay_lasts(&region_of(id).into(), stay.get())?;
        }
        let speaker = handler.speaker().filter(|_| handler.rests_on_speaker());
        speaker.map_or(Ok(()), |(avatar, stay)| self.check_stay_lasts(avatar, stay))
    }

    /// Whether that check would rest on old news, or on none.
    #[inline]
    pub(super) fn is_unsure_of_speaker(&self, handler: &Turn) -> bool {
        handler.speaker().is_some_and(|(avatar, _)| {
            handler.rests_on_speaker()
                && !self.books.has_object_slot(avatar)
                && self.callers.whereabouts.heard(avatar).is_none_or(|it| it.came_ms + RECENT_MS < self.books.now_ms)
        })
    }

    /// The handler is about to wait.
    #[inline]
    pub(super) fn stop_following_if_done(&mut self, handler: &Handler) {
        // One that sleeps asks again when it needs to.
        let is_done = || !handler.rests_on_speaker() || handler.progress.waits.iter().any(|wait| wait.on.is_sleep());
        if let (Some((avatar, _)), Some(origin)) = (handler.speaker().filter(|_| is_done()), &handler.start.origin) {
            self.callers.whereabouts.unfollow(avatar, origin);
        }
    }

    /// Its turn has been undone, perhaps because it was unsure.
    pub(super) fn ask_for_speaker(&mut self, handler: &Handler, cx: &Context) {
        if let Some((avatar, _)) = handler.speaker().filter(|_| self.is_unsure_of_speaker(handler)) {
            self.callers.whereabouts.ask_since(avatar, cx.link.now).handlers.insert(handler.id);
        }
    }

    /// A turn has ended in a wait, and is about to be recorded.
    #[inline]
    pub(super) fn bind_offer(&mut self, handler: &mut Turn, cx: &Context) {
        let (event, progress) = (&handler.start.event, &mut handler.progress);
        let (Some(offer), Some(avatar)) = (&event.offer, &event.avatar) else { return };
        let is_bound_otherwise = offer.warrant.is_some() || offer.lasts_ms.is_some();
        if is_bound_otherwise || progress.offer_used || !is_bare(avatar) {
            return;
        }
        if progress.offerer == Offerer::Unasked {
            progress.offerer = Offerer::Since(self.books.now_ms);
        }
        if let Offerer::Since(_) = progress.offerer {
            self.callers.whereabouts.ask_since(avatar, cx.link.now).handlers.insert(handler.id);
        }
    }

    /// Takes the answer to a question that this reign has asked at `asked`.
    pub fn handle_sighting(&mut self, asked: Micros, sighting: Sighting, cx: &Context) {
        let avatar = sighting.avatar.clone();
        for id in self.note_sighting(asked, sighting, cx.link.now) {
            self.cut_pause_short(id);
            let offerer = self.running.handlers.by_id.get(&id).map(|handler| handler.progress.offerer);
            let Some(Offerer::Since(since_ms)) = offerer else { continue };
            let Some(offerer) = self.maker_of_offer(&avatar, since_ms).map(Offerer::MadeBy) else {
                self.callers.whereabouts.ask_since(&avatar, 0).handlers.insert(id);
                continue;
            };
            self.running.handlers.get_mut(id).progress.offerer = offerer;
            if self.running.handlers.by_id[&id].is_durable() {
                self.amend_progress(id, |progress| progress.offerer = offerer, cx);
            }
        }
        self.books.end_piece();
    }
}
