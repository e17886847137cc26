//! The terms under which a suspended handler runs. They come from its request or its delivery, so no replay can tell them.

use super::{Offerer, Progress};
use lanternfall_model::Name;
use lanternfall_model::deliveries::Delivery;
use lanternfall_model::serial::Serial;
use lanternfall_script::Ticket;
use serde::{Deserialize, Serialize};
use std::num::NonZeroU64;

/// `Handler` explains the fields that it shares with this.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Standing {
    pub stay: Option<NonZeroU64>,
    pub due_ms: Option<u64>,
    pub client_controls_object: bool,
    pub is_exempt: bool,
    /// Its caller is a start, which asks again after an error that has done nothing. So its key must not keep one.
    pub frees_key_on_failure: bool,
    /// The delivery that it is a try of, without the arguments, which its event has, and without the last error.
    pub delivery: Option<Box<Delivery>>,
    /// If it has started again, the sleeps that it has had, and need not have again.
    pub slept_ms: Vec<u64>,
    /// `Reach::Detailed` stores these.
    #[serde(skip)]
    pub details: Vec<Detail>,
}

/// What only a few handlers have. A new kind goes at the end.
#[derive(Clone, Serialize, Deserialize)]
pub enum Detail {
    /// A write or call that `to` had no room for. Its `place` in line is its first letter's number, until a later letter lands.
    Refused {
        ticket: Ticket,
        to: Name,
        place: Option<u64>,
    },
    /// In memory, this is `Progress::successor`.
    Successor(Name),
    /// Its request has not named its `stay`, so its first sleep lets go of that.
    UnnamedStay,
    /// In memory, this is `Progress::serial`.
    Serial(Serial),
    /// A patient call has begun it.
    Patient,
    /// A call has begun it that is kept if it draws.
    PatientIfDrawn,
    ViewedSpawn(ViewedSpawn),
}

/// An object that a turn could read before it existed.
#[derive(Clone, Serialize, Deserialize)]
pub struct ViewedSpawn {
    pub id: Name,
    /// The version of that view.
    pub shown: u64,
    /// The version that the object was then made with.
    pub version: u64,
}

impl Progress {
    /// Every time that it has on its shard's clock. A backup counts them from its cut.
    pub fn times_ms(&mut self) -> impl Iterator<Item = &mut u64> {
        let of_standing = self.standing.as_deref_mut().into_iter().flat_map(|Standing { due_ms, delivery, .. }| {
            due_ms.iter_mut().chain(delivery.as_mut().map(|delivery| &mut delivery.gives_up_ms))
        });
        let of_offerer = if let Offerer::Since(ms) = &mut self.offerer { Some(ms) } else { None };
        self.waits.iter_mut().map(|wait| &mut wait.due_ms).chain(of_standing).chain(of_offerer)
    }

    /// When its caller gives up.
    pub fn deadline_ms(&mut self) -> Option<&mut u64> {
        self.standing.as_mut()?.due_ms.as_mut()
    }
}
