//! Taking the state and the items out of a view for its journey, and putting them back.

use super::ties::Vouch;
use super::{Replica, Replicas};
use crate::context::Link;
use crate::fast_paths::FastPath;
use crate::{Feed, Parts, View};
use lanternfall_model::changes::{Body, Step, is_large};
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
    /// Takes the body out of its view, and applies the steps that lead from there to `revision`. Also returns how much that has copied.
    /// None, with nothing taken, if they do not fit.
    fn take_body_after(&mut self, steps: &[Step], revision: u64, link: &mut Link) -> Option<(Body, usize)> {
        let own = self.view.as_mut()?;
        let (contents, steps) = (own.object.as_mut()?, Step::needed(steps, own.revision, revision)?);
        let steps_for = |part: Parts| if self.parts.cover(part) { steps } else { &[] };
        let (for_state, for_items) = (steps_for(Parts::State), steps_for(Parts::Items));
        for_state.iter().try_fold(contents.state.bytes().len(), |length, step| step.state.length_after(length))?;
        for_items.iter().try_fold(contents.items.0.bytes().len(), |length, step| step.items.length_after(length))?;
        let (mut state, mut items) = (std::mem::take(&mut contents.state), std::mem::take(&mut contents.items.0));
        let addresses = [&state, &items].map(|part| part.bytes().as_ptr());
        for_state.iter().try_for_each(|step| step.apply_to_state(&mut state)).expect("the lengths fit");
        for_items.iter().try_for_each(|step| step.items.apply_to(&mut items)).expect("the lengths fit");
        let parts = [&state, &items].map(Packed::bytes).into_iter().zip(addresses);
        let copied_bytes = parts.filter(|(part, address)| part.as_ptr() != *address).map(|(part, _)| part.len()).sum();
        let has_changed = || steps.iter().any(|step| step.state.bytes() + step.items.bytes() > 0);
        link.witness.note_path_if(FastPath::ReplicaEditedInPlace, || copied_bytes == 0 && has_changed());
        link.witness.note_path_if(FastPath::PublicByOwnersWord, || for_state.last().is_some_and(|step| step.is_public));
        Some((Body { state, items: Items(items) }, copied_bytes))
    }
}

impl Replicas {
    /// Starts loading what these messages will change into the processor's cache.
    pub fn warm_feeds<'a>(&self, feeds: impl Iterator<Item = &'a Feed> + Clone) {
        self.warm(feeds.clone().filter_map(|feed| Some(&feed.view()?.id)));
        for feed in feeds {
            if let Feed::Changes { steps, view, .. } = feed
                && let Some(contents) = self.newest(&view.id).and_then(|own| own.object.as_ref())
            {
                steps.last().into_iter().for_each(|step| step.state.prefetch(&contents.state));
            }
        }
    }

    /// Brings the replica up to a view that has come as steps. Returns the parts that it has, and how much has been copied. The view
    /// is then no newer than the replica, so it only vouches for that. None means that the steps do not fit, or that there is no replica.
    pub(super) fn catch_up(&mut self, view: &View, steps: &[Step], link: &mut Link) -> Option<(Parts, usize)> {
        let replica = self.table.get_mut(&view.id)?;
        let (parts, large_bytes) = (replica.parts, replica.large_bytes());
        if replica.view.as_ref()?.revision >= view.revision {
            return Some((parts, 0));
        }
        let ((body, copied_bytes), mut whole) = (replica.take_body_after(steps, view.revision, link)?, view.clone());
        whole.set_body(body);
        self.large_bytes -= large_bytes;
        self.accept(whole, parts, Vouch::default(), link);
        link.witness.note_path(FastPath::ReplicaFromChanges);
        Some((parts, copied_bytes))
    }
}
