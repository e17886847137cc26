//! The calls that scripts make, the undoing of their turns and their ends, for a simulator. Nothing else tells of a run
//! that was undone, or a handler that was dropped.

use crate::fast_paths::{FastPath, FastPaths};
use crate::ledger::Start;
use crate::{Contents, Parts, View};
use lanternfall_model::{Name, Packed, Reign, ShardId};
use lanternfall_script::{Call, Invocation, Ticket};

#[derive(Clone, Debug)]
pub struct WitnessedCall {
    pub object: Name,
    /// Of the handler's event.
    pub args: Packed,
    /// Rises within a run. A later run of the same turn counts from the same number.
    pub ticket: Ticket,
    /// What `world.now()` gave the script.
    pub unix_ms: u64,
    /// `None` stands for the moment at which the run was undone.
    pub call: Option<Call>,
    pub inquiry: Option<Inquiry>,
    /// The run was undone to wait for its object's new code, and so stands in no line.
    pub is_held: bool,
}

/// What a run was undone to send to another object's owner.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Inquiry {
    /// Its handler holds the gate until its next run.
    Knock,
    /// Its client's later events and writes stay behind it.
    Question,
}

pub struct WitnessedMove {
    /// A handler's id and its place in a line last for this long.
    pub reign: (ShardId, Reign),
    pub handler: u64,
    pub object: Name,
    pub life: u32,
    pub event: Name,
    pub args: Packed,
    pub unix_ms: u64,
}

pub struct WitnessedEnd {
    pub object: Name,
    pub args: Packed,
    pub unix_ms: u64,
}

#[derive(Default)]
pub struct WitnessedViews {
    /// What owners have read from their ledgers for other nodes and for clients.
    pub originals: Vec<View>,
    /// What replicas have become, each with the parts that it has.
    pub replicas: Vec<(View, Parts)>,
}

#[derive(Default)]
pub struct Witnessed {
    pub calls: Vec<WitnessedCall>,
    pub moves: Vec<WitnessedMove>,
    pub ends: Vec<WitnessedEnd>,
    pub paths: FastPaths,
    /// The handlers that have gone beyond their reaches, with their objects.
    pub misses: Vec<(Name, Name)>,
    pub views: WitnessedViews,
}

/// Keeps nothing until it is first asked.
#[derive(Default)]
pub struct Witness(Option<Witnessed>);

impl Witness {
    #[inline]
    pub fn note(&mut self, event: &Invocation, ticket: Ticket, call: &Call, unix_ms: u64) {
        self.keep(event, ticket, Some(call), None, unix_ms);
    }

    #[inline]
    fn keep(
        &mut self,
        event: &Invocation,
        ticket: Ticket,
        call: Option<&Call>,
        inquiry: Option<Inquiry>,
        unix_ms: u64,
    ) {
        let Some(Witnessed { calls, .. }) = &mut self.0 else { return };
        let (object, args) = (event.object.clone(), event.args.clone());
        calls.push(WitnessedCall { object, args, ticket, unix_ms, call: call.cloned(), inquiry, is_held: false });
    }

    /// For the run that has just been undone.
    pub fn note_held(&mut self) {
        if let Some(undone) = self.0.as_mut().and_then(|it| it.calls.last_mut()) {
            undone.is_held = true;
        }
    }

    pub fn note_undone(
        &mut self,
        handler: ((ShardId, Reign), u64),
        start: &Start,
        inquiry: Option<Inquiry>,
        unix_ms: u64,
    ) {
        self.keep(&start.event, Ticket::MAX, None, inquiry, unix_ms);
        let (Start { event, life, .. }, (reign, handler)) = (start, handler);
        let Some(Witnessed { moves, .. }) = &mut self.0 else { return };
        let (object, args, event) = (event.object.clone(), event.args.clone(), event.name.clone());
        moves.push(WitnessedMove { reign, handler, object, life: *life, event, args, unix_ms });
    }

    #[inline]
    pub fn note_end(&mut self, event: &Invocation, unix_ms: u64) {
        let Some(Witnessed { ends, .. }) = &mut self.0 else { return };
        ends.push(WitnessedEnd { object: event.object.clone(), args: event.args.clone(), unix_ms });
    }

    pub fn note_miss(&mut self, event: &Invocation) {
        if let Some(witnessed) = &mut self.0 {
            witnessed.misses.push((event.name.clone(), event.object.clone()));
        }
    }

    #[inline]
    pub fn note_original(&mut self, view: &View) {
        if let Some(witnessed) = &mut self.0 {
            witnessed.views.originals.push(view.clone());
        }
    }

    #[inline]
    pub fn note_replica(&mut self, view: &View, parts: Parts) {
        if let Some(witnessed) = &mut self.0 {
            // A replica that shared its bytes with this record could not be edited in place.
            let mut view = view.clone();
            if let Some(Contents { state, items, .. }) = &mut view.object {
                let is_private = state.has_private_field();
                *state = Packed::from_bytes(state.bytes());
                items.0 = Packed::from_bytes(items.0.bytes());
                assert_eq!(is_private, state.has_private_field(), "{} is wrong about its private fields", view.id);
            }
            witnessed.views.replicas.push((view, parts));
        }
    }

    #[inline]
    pub fn note_path(&mut self, path: FastPath) {
        self.note_path_if(path, || true);
    }

    /// A real node does not work out `is_taken`.
    #[inline]
    pub fn note_path_if(&mut self, path: FastPath, is_taken: impl FnOnce() -> bool) {
        if let Some(witnessed) = self.0.as_mut().filter(|_| is_taken()) {
            witnessed.paths.count(path);
        }
    }

    pub fn take(&mut self) -> Witnessed {
        self.0.replace(Default::default()).unwrap_or_default()
    }
}
