//! The bytes of a handler's `Progress`. Each release's layout is read, and only the newest is written.

use super::claim::OldClaim;
use super::{Claim, Offerer, Progress, Receipt, RefusedCall, Terms, Ties, Trace, ViewedSpawn, Wait};
use crate::Patience;
use lanternfall_model::Name;
use lanternfall_model::backup::Callers;
use lanternfall_model::deliveries::Delivery;
use lanternfall_model::serial::Serial;
use lanternfall_script::Ticket;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use std::num::NonZeroU64;
use std::sync::Arc;

/// Saved progress ends with this. Before there were claims it ended with `had_effect`, whose bytes the first two have.
/// Only releases up to 7cc21189 wrote the next two.
#[derive(Serialize, Deserialize)]
enum Reach {
    NoEffect,
    Effect,
    Claims {
        had_effect: bool,
        claim: Option<OldClaim>,
        callers: Option<Arc<Callers>>,
    },
    Replaced {
        had_effect: bool,
        claim: Option<OldClaim>,
        callers: Option<Arc<Callers>>,
    },
    Gate {
        had_effect: bool,
        trace: Trace,
        is_replaced: bool,
        is_closing: bool,
        claim: Option<Arc<Claim>>,
        callers: Option<Arc<Callers>>,
    },
    /// Only this and the next are written.
    Whole(Whole),
    Detailed(Whole, Details),
}

/// All that a new owner needs.
#[derive(Serialize, Deserialize)]
struct Whole {
    had_effect: bool,
    trace: Trace,
    is_replaced: bool,
    is_closing: bool,
    claim: Option<Arc<Claim>>,
    callers: Option<Arc<Callers>>,
    offerer: Offerer,
    standing: Standing,
    /// Each wait's `receipt`, `timeout_ms` and `is_rest`.
    of_waits: SmallVec<[(Option<Receipt>, u64, bool); 1]>,
}

/// The parts of `Terms`, `Ties` and `Progress` that format 8 began with.
#[derive(Serialize, Deserialize)]
struct Standing {
    stay: Option<NonZeroU64>,
    due_ms: Option<u64>,
    client_controls_object: bool,
    is_exempt: bool,
    frees_key_on_failure: bool,
    delivery: Option<Box<Delivery>>,
    slept_ms: Vec<u64>,
}

/// Every handler has a serial, and most have nothing else.
type Details = SmallVec<[Detail; 1]>;

/// What only a few handlers have. A new field of `Progress` becomes a new kind, at the end.
#[derive(Serialize, Deserialize)]
enum Detail {
    Refused { ticket: Ticket, to: Name, place: Option<u64> },
    Successor(Name),
    UnnamedStay,
    Serial(Serial),
    Patient,
    PatientIfDrawn,
    ViewedSpawn(ViewedSpawn),
}

impl Whole {
    /// Completes `waits`, and gives the rest.
    fn unpack(self, details: Details, waits: &mut [Wait]) -> Progress {
        let Whole { had_effect, trace, is_replaced, is_closing, claim, callers, offerer, standing, of_waits } = self;
        let Standing { stay, due_ms, client_controls_object, is_exempt, frees_key_on_failure, delivery, slept_ms } =
            standing;
        for (wait, logged) in waits.iter_mut().zip(of_waits) {
            (wait.receipt, wait.timeout_ms, wait.is_rest) = logged;
        }
        let terms = Terms { stay, due_ms, client_controls_object, is_exempt, ..Terms::default() };
        let mut ties = Ties { frees_key_on_failure, delivery, refused: Vec::new() };
        let rest = Progress { terms, slept_ms, ..Progress::default() };
        let mut progress = Progress { had_effect, trace, is_replaced, is_closing, claim, callers, offerer, ..rest };
        for detail in details {
            match detail {
                Detail::Refused { ticket, to, place } => ties.refused.push(RefusedCall { ticket, to, place }),
                Detail::Successor(script) => progress.successor = Some(script),
                Detail::UnnamedStay => progress.terms.is_stay_unnamed = true,
                Detail::Serial(serial) => progress.serial = Some(serial),
                Detail::Patient => progress.terms.patience = Patience::Always,
                Detail::PatientIfDrawn => progress.terms.patience = Patience::IfDrawn,
                Detail::ViewedSpawn(spawn) => progress.viewed_spawns.push(spawn),
            }
        }
        Progress { ties: ties.if_any(), ..progress }
    }
}

impl Serialize for Progress {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // With no `..`, a new field cannot be forgotten here.
        #[rustfmt::skip]
        let Progress {
            ref waits, ref locks, offer_used, had_effect, trace, ref claim, ref callers, is_replaced, is_closing,
            offerer, ref successor, serial, terms, ref slept_ms, ref viewed_spawns, ref ties,
        } = *self;
        let Terms { stay, is_stay_unnamed, due_ms, client_controls_object, is_exempt, patience } = terms;
        let Ties { frees_key_on_failure, delivery, refused } = ties.as_deref().cloned().unwrap_or_default();

        let mut details = Details::new();
        for RefusedCall { ticket, to, place } in refused {
            details.push(Detail::Refused { ticket, to, place });
        }
        if stay.is_some() && is_stay_unnamed {
            details.push(Detail::UnnamedStay);
        }
        match patience {
            Patience::Never => {}
            Patience::IfDrawn => details.push(Detail::PatientIfDrawn),
            Patience::Always => details.push(Detail::Patient),
        }
        viewed_spawns.iter().for_each(|spawn| details.push(Detail::ViewedSpawn(spawn.clone())));
        successor.iter().for_each(|script| details.push(Detail::Successor(script.clone())));
        serial.into_iter().for_each(|serial| details.push(Detail::Serial(serial)));

        let (claim, callers, slept_ms) = (claim.clone(), callers.clone(), slept_ms.clone());
        let standing =
            Standing { stay, due_ms, client_controls_object, is_exempt, frees_key_on_failure, delivery, slept_ms };
        let of_waits = waits.iter().map(|wait| (wait.receipt, wait.timeout_ms, wait.is_rest)).collect();
        let whole = Whole { had_effect, trace, is_replaced, is_closing, claim, callers, offerer, standing, of_waits };
        let reach = if details.is_empty() { Reach::Whole(whole) } else { Reach::Detailed(whole, details) };
        (waits, locks, offer_used, reach).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Progress {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Progress, D::Error> {
        let (mut waits, locks, offer_used, reach): (Vec<Wait>, _, _, _) = Deserialize::deserialize(deserializer)?;
        let plain = |had_effect| {
            let trace = if had_effect { Trace::Stands } else { Trace::Nothing };
            Progress { had_effect, trace, ..Progress::default() }
        };
        let is_replaced = matches!(reach, Reach::Replaced { .. });
        let rest = match reach {
            Reach::NoEffect => plain(false),
            Reach::Effect => plain(true),
            Reach::Claims { had_effect, claim, callers } | Reach::Replaced { had_effect, claim, callers } => {
                Progress { claim: claim.map(|old| Arc::new(old.into())), callers, is_replaced, ..plain(had_effect) }
            }
            Reach::Gate { had_effect, trace, is_replaced, is_closing, claim, callers } => {
                Progress { trace, is_replaced, is_closing, claim, callers, ..plain(had_effect) }
            }
            Reach::Whole(whole) => whole.unpack(Details::new(), &mut waits),
            Reach::Detailed(whole, details) => whole.unpack(details, &mut waits),
        };
        Ok(Progress { waits, locks, offer_used, ..rest })
    }
}
