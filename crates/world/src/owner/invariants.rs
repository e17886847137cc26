//! Checks every room's invariants. `crate::invariants` says when, and why.

use crate::invariants::Findings;
use crate::owner::Owner;

impl Owner {
    /// Call it between two steps. Returns about how many rows it has looked at.
    pub fn check_invariants(&self, findings: &mut Findings) -> usize {
        let resumes = self.schedule.queues.check_invariants(findings);
        self.check_letter_bytes(findings);
        self.trades.check_invariants(&self.books, &resumes, findings);
        self.check_handlers(&resumes, findings);
        let alarms = self.check_timer_alarms(findings);
        let waiting = self.running.handlers.len() + self.trades.len() + self.schedule.queues.len();
        let holds = self.books.holds.iter().map(|(_, holds)| holds.len()).sum::<usize>();
        4 * (waiting + holds + alarms) + self.books.outbox.len() + self.schedule.queues.all.len()
    }
}
