//! Gives each asker's listings their turns. `crate::listing` finds the pages.

use crate::context::Context;
use crate::listing::Asker;
use crate::owner::Owner;
use crate::request::Job;
use crate::table::PARTS;
use lanternfall_model::Code;
use lanternfall_model::protocol::Op;

/// How many listings of one asker may wait for a shard.
const LISTINGS: usize = 1_024;

impl Owner {
    #[inline]
    pub(in crate::owner) fn index_changed_ids(&mut self) {
        self.readers.streams.index_changed_ids(&self.books);
        while let Some(id) = self.books.changed_ids.pop() {
            self.front.listing.note_change(id, &self.books);
        }
    }

    pub(super) fn begin_listing(&mut self, job: Job, cx: &mut Context) {
        if matches!(&job.op, Op::Objects(query) if !self.books.has_slot(query.after.slot)) {
            return self.refuse(job, Code::Refused.because("a shard has just split; ask again"), 0, cx);
        }
        let queue = self.schedule.queues.serving;
        match self.front.listing.askers.iter_mut().find(|asker| asker.queue == queue) {
            Some(asker) if asker.jobs.len() >= LISTINGS => {
                self.refuse_for_load(job, "too many listings are waiting", cx)
            }
            Some(asker) => asker.jobs.push_back(job),
            None => self.front.listing.askers.push_back(Asker { queue, jobs: [job].into(), scan: None }),
        }
    }

    /// Does one step's share of the listings.
    pub(in crate::owner) fn continue_listings(&mut self, cx: &mut Context) {
        self.index_changed_ids();
        let mut rows_left = self.books.capacities.due_per_step;
        while let Some(mut asker) = self.front.listing.askers.pop_front_if(|_| rows_left > 0) {
            let (job, mut scan) = (asker.jobs.pop_front().expect("an asker has a listing"), asker.scan.take());
            if let Some(job) = self.unless_overdue(job, cx) {
                let before = rows_left;
                let reply = self.front.listing.reply_to(&job, &self.books, &mut scan, &mut rows_left);
                match reply {
                    Some(reply) => self.answer(job.origin, Ok(reply), Some(self.books.revision), cx),
                    None => {
                        asker.scan = scan;
                        asker.jobs.push_front(job);
                    }
                }
                cx.rows_walked += (before - rows_left) as u64;
            }
            rows_left = rows_left.saturating_sub(PARTS);
            self.front.listing.askers.extend((!asker.jobs.is_empty()).then_some(asker));
        }
    }
}
