//! The one check that a request is in the world's format. A node of an earlier release could not decode a later request.
//!
//! A session's map may be older than the upgrade's finish. So a lane that holds a request which seems too new first asks
//! its owner, who names the format. Nothing behind that request is sent meanwhile, so the check changes no order.

use super::Session;
use lanternfall_model::protocol::{Key, Op, Request};
use lanternfall_model::{Error, Format, Micros, ShardId};

#[derive(Clone, Copy, Default, PartialEq)]
pub enum FormatCheck {
    #[default]
    Needless,
    /// An unsent request seems too new.
    Wanted,
    /// The owner has answered since.
    Due,
}

fn keys_of(Request { op, extra, .. }: &mut Request) -> impl Iterator<Item = &mut Key> {
    let listed = if let Op::TakenKeys(keys) = op { &mut keys[..] } else { &mut [] };
    extra.iter_mut().flat_map(|extra| &mut extra.key).chain(listed)
}

#[inline]
pub fn is_too_new(request: &mut Request, format: Format) -> bool {
    request.op.check_format(format).is_err()
        || (!format.takes_keys_of_two_spellings() && keys_of(request).any(|key| key.spellings().is_some()))
}

/// Gives the request the form that this format has for it, if there is one.
fn fit(request: &mut Request, format: Format) -> Result<(), Error> {
    for key in keys_of(request).filter(|_| !format.takes_keys_of_two_spellings()) {
        key.spellings().into_iter().for_each(|[quoted, _]| *key = quoted);
    }
    request.op.check_format(format)
}

impl Session {
    /// Call after the owner's whole answer has been taken, and before the lane sends.
    pub(super) fn check_formats(&mut self, now: Micros, shard: ShardId) {
        let (format, lane) = (self.routes.map().format, &mut self.lanes[shard as usize]);
        if lane.format_check != FormatCheck::Due {
            return;
        }
        lane.format_check = FormatCheck::Needless;
        let unsent = lane.queue.iter_mut_from(0).filter(|pending| pending.first_sent.is_none());
        let refusals =
            Vec::from_iter(unsent.filter_map(|it| Some((it.request.seq, fit(&mut it.request, format).err()?))));
        for (seq, error) in refusals {
            let pending = self.lanes[shard as usize].queue.remove(seq).expect("it was just seen");
            self.finish(now, pending, Err(error));
        }
    }
}
