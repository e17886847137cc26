//! Tells other shards that their writes and calls are only waiting their turn here.
//!
//! A timeout is meant for a server that does not answer. In a surge, a healthy one may need longer than that for the calls that
//! it has taken, and their handlers may have been paid. So they wait for as long as this word keeps coming.
//!
//! A callee passes such word on to its own caller. It grows older with each step, so no circle of callers can keep it alive.

use crate::context::Context;
use crate::ledger::Origin;
use crate::owner::Owner;
use crate::sessions::Address;
use crate::{PeerMessage, previous};
use lanternfall_model::{MS, Micros};
use std::collections::BTreeMap;

/// Word goes this often, of the letters that have waited this long.
const INTERVAL: Micros = 250 * MS;

impl Owner {
    pub(in crate::owner) fn report_queued_letters(&mut self, cx: &mut Context) {
        let now = cx.link.now;
        let last_report = std::mem::replace(&mut self.front.next_queue_report, now + INTERVAL).saturating_sub(INTERVAL);
        if previous::lacks_word_of_queues(cx.link.format) {
            return;
        }
        let has_word = std::mem::take(&mut self.letters.outbox.has_word_of_queues);
        let late =
            self.schedule.queues.all.iter().flat_map(|queue| queue.requests_if_late(now.saturating_sub(INTERVAL)));
        let queued = late.filter(|job| job.sender().is_some()).map(|job| &job.origin);
        let here = queued.chain(self.waiters_in_lines_served_since(last_report)).map(|origin| (origin, 0));
        let elsewhere = has_word.then(|| self.callers_of_queued_calls(cx)).into_iter().flatten();
        let mut news = BTreeMap::new();
        for (&Origin { session, seq, .. }, age_ms) in here.chain(elsewhere) {
            let (oldest, least_age_ms) = news.entry(session).or_insert((seq, age_ms));
            (*oldest, *least_age_ms) = (seq.min(*oldest), age_ms.min(*least_age_ms));
        }
        for (session, (oldest, age_ms)) in news {
            if let Some(Address::Shard(node, shard)) = self.callers.sessions.by_id.get(&session).map(|it| it.address) {
                cx.link.send(node, PeerMessage::LettersQueued { shard, to: self.books.shard, session, oldest, age_ms });
            }
        }
    }

    /// The requests whose handlers' own calls are in a line, each with the age of that word once it is passed on.
    fn callers_of_queued_calls(&self, cx: &Context) -> impl Iterator<Item = (&Origin, u64)> {
        self.running.handlers.by_id.values().filter_map(|handler| {
            let origin = handler.start.origin.as_ref().filter(|_| handler.start.depth > 0)?;
            let letters = handler.progress.waits.iter().filter_map(|wait| wait.letter);
            let queued_ms = letters.filter_map(|letter| self.last_queued_ms(letter, &cx.link)).max()?;
            Some((origin, self.books.now_ms - queued_ms + INTERVAL / MS))
        })
    }
}
