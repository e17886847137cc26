//! The director's part in the register of tokens.

use crate::context::Context;
use crate::directory::{Change, Register, TOKENS_ID, TokenRows};
use crate::ledger::{Delta, Effect};
use crate::owner::Owner;
use lanternfall_model::Packed;
use lanternfall_model::protocol::{Outcome, Reply};
use lanternfall_model::tokens::TokenRequest;

/// The rows may take half of a shard's budget, within these bounds. One log entry must be able to hold them all.
const ROWS_BYTES_MIN: usize = 16 << 20;
const ROWS_BYTES_MAX: usize = 192 << 20;

impl Owner {
    pub(super) fn consult_register(&mut self, request: &TokenRequest, cx: &mut Context) -> Outcome {
        let (mut rows, conversion) = TokenRows::read(&self.books);
        let most_bytes = (self.books.capacities.shard_bytes / 2).clamp(ROWS_BYTES_MIN, ROWS_BYTES_MAX);
        let revoked = &mut self.directory(cx).revoked;
        let register = Register { rows: &rows, most_bytes, revoked, unix_ms: cx.link.unix_ms };
        let amendment = register.answer(request, &mut cx.link.random)?;
        let (new, writes) = (revoked.add(&amendment.ended), rows.apply(&amendment));
        if !conversion.is_empty() || (!writes.is_empty() && self.books.objects.get(&TOKENS_ID).is_none()) {
            self.amend_own_object(TOKENS_ID, Delta::Whole(Packed::EMPTY_MAP), cx);
        }
        for (store, key, value) in conversion.into_iter().chain(writes) {
            self.record(Effect::Stored { id: TOKENS_ID, store, key, value }, cx);
        }
        if !new.is_empty() {
            self.save_change(Change::Revoked(new), cx);
        }
        Ok(Reply::Tokens(amendment.reply))
    }
}
