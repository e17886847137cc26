//! Taking the state and the items out of a view for its journey, and putting them back.

use super::{Replica, Replicas};
use crate::context::Link;
use crate::fast_paths::FastPath;
use crate::{Parts, View};
use lanternfall_model::changes::{Body, Splices, Step, is_large};
use lanternfall_model::{Items, Packed};

impl Parts {
    pub fn cover(self, others: Parts) -> bool {
        self == Parts::Both || self == others
    }

    pub fn with(self, others: Parts) -> Parts {
        if self == others { self } else { Parts::Both }
    }
}

impl View {
    /// None if the object is small or absent.
    #[inline]
    pub(super) fn large_body(&self) -> Option<Body> {
        let contents = self.object.as_ref().filter(|contents| is_large(&contents.state, &contents.items))?;
        Some(Body { state: contents.state.clone(), items: contents.items.clone() })
    }

    pub(super) fn set_body(&mut self, Body { state, items }: Body) {
        if let Some(contents) = &mut self.object {
            contents.state = state;
            contents.items = items;
        }
    }

    /// Leaves out the part that is not wanted, if that is large. Returns the parts that remain.
    pub(super) fn keep_only(&mut self, wanted: Parts, link: &Link) -> Parts {
        let unwanted = match (&mut self.object, wanted) {
            (Some(contents), Parts::State) => &mut contents.items.0,
            (Some(contents), Parts::Items) => &mut contents.state,
            _ => return Parts::Both,
        };
        if unwanted.bytes().len() < link.capacities.unread_part_bytes {
            return Parts::Both;
        }
        *unwanted = Packed::NIL;
        wanted
    }
}

impl Replica {
    fn body_after(&self, steps: &[Step], revision: u64) -> Option<Body> {
        let own = self.view.as_ref()?;
        let (contents, steps) = (own.object.as_ref()?, Step::needed(steps, own.revision, revision)?);
        let part_after = |part: Parts, old: &Packed, of_part: fn(&Step) -> &Splices| match self.parts.cover(part) {
            true => Splices::apply_all(steps.iter().map(of_part), old),
            false => Some(Packed::NIL),
        };
        let state = part_after(Parts::State, &contents.state, |step| &step.state)?;
        Some(Body { state, items: Items(part_after(Parts::Items, &contents.items.0, |step| &step.items)?) })
    }
}

impl Replicas {
    /// Gives a view that has come as steps its body, and returns the parts that it then has. A view that is older than the replica
    /// needs none. None means that the steps do not fit the replica, or that it has been dropped.
    pub(super) fn complete(&self, view: &mut View, steps: &[Step], link: &mut Link) -> Option<Parts> {
        let replica = self.table.get(&view.id)?;
        if replica.view.as_ref()?.revision < view.revision {
            view.set_body(replica.body_after(steps, view.revision)?);
            link.witness.note_path(FastPath::ReplicaFromChanges);
        }
        Some(replica.parts)
    }
}
