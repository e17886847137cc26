//! Where a turn's emits go.
//!
//! One for everyone is logged nowhere, and leaves once its turn is saved. One for the feed or for an avatar is a send,
//! which `front/addressed.rs` receives.

use crate::context::{Context, FEW_NODES};
use crate::ledger::Trace;
use crate::owner::Owner;
use crate::owner::books::outputs::Outgoing;
use crate::owner::reading::homes;
use crate::owner::running::turn::Turn;
use crate::owner::triggers::timers::is_timer;
use lanternfall_model::messages::{Purpose, feed_id};
use lanternfall_model::{Name, Packed, is_of_avatar, streams, wire};
use lanternfall_script::Emit;
use xxhash_rust::xxh3::xxh3_128;

/// The letters that the emit needs, each with its receiver.
pub fn letters_of(emit: &Emit, creator: &str) -> impl Iterator<Item = (Name, Purpose<'static>)> + use<> {
    let kept = emit.keep.then(|| (feed_id(creator), Purpose::Keep));
    kept.into_iter().chain(emit.to.clone().map(|avatar| (avatar, Purpose::ToAvatar)))
}

impl Owner {
    pub(super) fn emit(&mut self, handler: &mut Turn, emit: Emit, cx: &mut Context) {
        let serial = emit.keep.then(|| self.serial_of(handler, cx));
        let (own, kind) = (&handler.start.event.object, handler.start.kind as usize);
        for (to, purpose) in letters_of(&emit, &self.books.kinds[kind].creator) {
            let unix_ms = Packed::number(cx.link.unix_ms as f64);
            let (id, name) = (Packed::text(own), Packed::text(&emit.name));
            // A backup may have this handler, or what begins it, which then makes the same emit in the restored world.
            let key = serial.filter(|_| purpose == Purpose::Keep).map(|serial| {
                let key = xxh3_128(&wire::encode(&(own, serial, emit.step.bytes(), &emit.name, &emit.data)));
                ("key", Packed::text(&format!("{key:x}")))
            });
            let fields = [("id", id), ("name", name), ("data", emit.data.clone()), ("unix_ms", unix_ms)];
            let place = (purpose == Purpose::ToAvatar).then(|| {
                // The emit's letter is the next record. Odd orders are for the public emits between records.
                let (name, data, order) = (emit.name.clone(), emit.data.clone(), 2 * (self.books.revision + 1));
                let mut fields =
                    self.keep_place_for(streams::Emit { id: own.clone(), name, data, to: emit.to.clone(), order });
                fields.push(homes::order_field(order));
                fields
            });
            let args = Packed::map(fields.into_iter().chain(key).chain(place.into_iter().flatten()));
            let sender = (own.clone(), self.books.kinds[kind].creator.clone());
            self.post_send(sender, to, purpose.mark(&emit.name), args, cx);
        }
        let Emit { name, data, to: None, keep: false, .. } = emit else { return };
        let (spell, nodes) = (self.readers.spell_of(own), self.readers.audiences.note_emit(own, &name, cx.link.now));
        // With no follower and no listener it reaches no one, so it is no effect and needs no record.
        if spell.is_none() && nodes == 0 {
            return;
        }
        let bytes = 64 + data.bytes().len();
        self.charge_for_sending(own, bytes);
        if spell.is_some() {
            self.schedule.queues.charge_streamed(self.queue_of_handler(handler), bytes, cx);
        }
        self.schedule.queues.charge(bytes * nodes.min(FEW_NODES));
        (handler.progress.had_effect, handler.progress.trace) = (true, Trace::Stands);
        if is_timer(&handler.start) {
            self.books.record_mark(self.books.header(cx));
        }
        let made = (nodes > 0).then_some(cx.link.now);
        // Any other object's own streams get all its emits from this owner, in order.
        let order = if is_of_avatar(own) { 2 * self.books.revision + 1 } else { 0 };
        self.books.emit_with_turn(Outgoing::Emit { id: own.clone(), name, data, spell, made, order });
    }
}
