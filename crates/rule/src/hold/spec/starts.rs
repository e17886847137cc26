//! An object takes no event until its start has ended, unless the start has caused it. A start may run inside any call
//! or write that waits for it.

use super::{Request, Spec};
use crate::hold::ids::{self, START};
use crate::hold::program::Ask;

impl Spec {
    pub(super) fn is_starting(&self, object: usize) -> bool {
        self.find(START).is_some_and(|at| self.handlers[at].object == object)
    }

    pub(super) fn waits_for_start(&self, request: &Request) -> bool {
        matches!(request.ask, Ask::Run(object, _) if self.is_starting(object)) && !ids::stems_from(request.id, START)
    }

    fn clashes_with_start(&self, request: &Request) -> bool {
        matches!(request.ask, Ask::Write(object, field, _) if self.is_starting(object) && self.objects[object].used[field] > 0)
    }

    /// Has all who wait for one such call take one of the start's letters for their own call back.
    pub(super) fn invite_start(&self, next: &mut Vec<Spec>) {
        let under_way = self.requests.iter().map(|it| it.id).chain(self.handlers.iter().map(|it| it.id));
        for letter in under_way.filter(|id| ids::is_letter(*id) && ids::stems_from(*id, START)) {
            for call in self.requests.iter().filter(|it| self.waits_for_start(it) || self.clashes_with_start(it)) {
                let is_host = |at: &usize| {
                    let id = self.handlers[*at].id;
                    self.waits_for(id, call.id) && !self.waits_for(id, letter)
                };
                let hosts = Vec::from_iter((0..self.handlers.len()).filter(is_host));
                if !hosts.is_empty() {
                    let mut spec = self.clone();
                    hosts.into_iter().for_each(|at| spec.handlers[at].guests.push(letter));
                    next.push(spec);
                }
            }
        }
    }
}
