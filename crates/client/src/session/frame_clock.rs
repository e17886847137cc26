//! Says when each frame was made, on its shard's clock. Only that lets an owner tell a late frame from one that counts anew.

use lanternfall_model::protocol::{Key, Request};
use lanternfall_model::{MS, Micros};

/// One reign's clock, as a session has heard it.
#[derive(Default)]
pub struct FrameClock {
    reading_ms: u64,
    heard_at: Micros,
    /// A reading that was long on its way must not make a frame seem older than the one before.
    last_stamp_ms: u64,
}

impl FrameClock {
    pub fn hear(&mut self, now: Micros, clock_ms: u64) {
        (self.reading_ms, self.heard_at) = (clock_ms, now);
    }

    /// Gives the request its time as a brief key. A resend may only seem older, since a new owner's clock can be behind the last.
    pub fn stamp(&mut self, frame: &mut Request, made_at: Micros) {
        let estimate_ms = (self.reading_ms + made_at / MS).saturating_sub(self.heard_at / MS);
        let key = &mut frame.extra.get_or_insert_default().key;
        let born_ms = match key {
            Some(Key::Made { born_ms, .. }) => estimate_ms.min(*born_ms),
            _ => estimate_ms.max(self.last_stamp_ms),
        };
        self.last_stamp_ms = self.last_stamp_ms.max(born_ms);
        *key = Some(Key::Made { born_ms, nonce: 0 });
    }
}
