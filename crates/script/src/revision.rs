//! A start that has lost a race for an `if_version` would repeat that write for ever, since the turn that made it is saved.
//!
//! So it is replayed as if it had read the target's present view all along. That *revision* counts only if the start then does
//! just what it has saved, apart from the write itself and the values that its last turn gave to fields.

use crate::notes::{Notes, Tag, append};
use crate::run::Run;
use crate::{Answer, Answered, Call, Ticket, View};
use lanternfall_model::{Name, Packed};
use serde::{Serialize, de::DeserializeOwned};

#[derive(Clone)]
pub struct Revision {
    pub(crate) notes: Vec<u8>,
    write: Ticket,
    is_past_write: bool,
    /// What the saved run has read, in order, and what its last turn has assigned.
    fields: Vec<Name>,
    assigned: Vec<(Name, Packed)>,
}

/// A field that a revision gives another value.
pub struct Amendment {
    pub field: Name,
    pub saved: Packed,
    pub revised: Packed,
}

/// Puts `view` in the place of its object's views from that version on. Says whether there were any.
fn renew(answer: Option<&mut Answer>, view: &View, version: u64) -> bool {
    let views = match answer {
        Some(Ok(Answered::View(one))) => std::slice::from_mut(one),
        Some(Ok(Answered::Views(all))) => all,
        _ => return false,
    };
    let mut has_any = false;
    for old in views.iter_mut().filter(|old| old.id == view.id && old.version >= version) {
        (*old, has_any) = (view.clone(), true);
    }
    has_any
}

/// Appends a note as `edit` leaves it, and gives what that returns.
fn rewrite<T: Serialize + DeserializeOwned>(
    notes: &mut Vec<u8>,
    (tag, note): (Tag, &[u8]),
    edit: impl FnOnce(&mut T) -> bool,
) -> Option<bool> {
    let mut value = postcard::from_bytes(&note[1..]).ok()?;
    let is_edited = edit(&mut value);
    append(notes, tag, &value);
    Some(is_edited)
}

impl Notes {
    /// The replay has just taken this call's note. Says whether the call may differ from that, and then notes it anew.
    pub fn revise_call(&mut self, ticket: Ticket, call: &Call, fingerprint: [u8; 4]) -> bool {
        let is_conditional = matches!(call, Call::Write { write, key: None, .. } if write.if_version.is_some());
        let revision = self.revision.as_mut().filter(|revision| is_conditional && revision.write == ticket);
        let Some((revision, (_, place))) = revision.zip(self.places.last()) else { return false };
        revision.notes[place.start + 1..][..fingerprint.len()].copy_from_slice(&fingerprint);
        revision.is_past_write = true;
        true
    }

    /// The same for the end of a turn. The write's turn is the last.
    pub fn revise_end(&mut self, fingerprint: u32) -> bool {
        let revision = self.revision.as_mut().filter(|revision| revision.is_past_write);
        let Some((revision, (_, place))) = revision.zip(self.places.last()) else { return false };
        revision.notes.truncate(place.start);
        append(&mut revision.notes, Tag::End, &fingerprint);
        true
    }
}

impl Run {
    /// The target and the version of a replayed write that names one. Under a key, no other write could take its place.
    pub fn conditional_write(&self, ticket: Ticket) -> Option<(&Name, u64)> {
        match self.replayed_calls.as_ref()?.last().filter(|_| !self.is_forked())? {
            (last, Call::Write { id, write, key: None, .. }) if *last == ticket => Some((id, write.if_version?)),
            _ => None,
        }
    }

    fn fields_read(&self) -> Vec<Name> {
        self.notes.replayed_fields.iter().flatten().map(|(field, ..)| field.clone()).collect()
    }

    pub fn revision(&self, tape: &[u8], write: Ticket, view: &View) -> Option<Revision> {
        let (_, version) = self.conditional_write(write)?;
        let (mut notes, mut is_renewed) = (tape[..1].to_vec(), false);
        for (tag, place) in &self.notes.places {
            let note = (*tag, &tape[place.clone()]);
            is_renewed |= match tag {
                Tag::Call => rewrite(&mut notes, note, |(_, it): &mut ([u8; 4], Option<Answer>)| {
                    renew(it.as_mut(), view, version)
                })?,
                Tag::Resume => {
                    rewrite(&mut notes, note, |(_, it): &mut (Ticket, Answer)| renew(Some(it), view, version))?
                }
                // These do not say what was asked, which the view may have decided.
                Tag::Store | Tag::Offer if is_renewed => return None,
                Tag::Difference
                    if is_renewed && !self.notes.replayed_fields.iter().flatten().any(|it| it.2 == *place) =>
                {
                    return None;
                }
                _ => {
                    notes.extend_from_slice(note.1);
                    false
                }
            };
        }
        let (fields, assigned) = (self.fields_read(), self.state.assigned_in(self.turn));
        is_renewed.then_some(Revision { notes, write, is_past_write: false, fields, assigned })
    }

    pub fn take_revised(&mut self) -> Option<(Vec<u8>, Vec<Amendment>)> {
        let Revision { notes, fields, assigned: saved, .. } = *self.notes.revision.take()?;
        let revised = self.state.assigned_in(self.turn);
        if fields != self.fields_read() || !saved.iter().map(|it| &it.0).eq(revised.iter().map(|it| &it.0)) {
            return None;
        }
        let all =
            saved.into_iter().zip(revised).map(|((field, saved), (_, revised))| Amendment { field, saved, revised });
        Some((notes, all.filter(|it| it.saved != it.revised).collect()))
    }
}
