//! The register of live tokens: each token's record, kept as `token_rows` of the object [`TOKENS_ID`].
//!
//! Nodes check tokens alone, against their list of revoked numbers. The register is what lets the director put a
//! token's descendants on that list, in the same log entry as the token itself.
//!
//! A rotation's new token must fall with the asker, who has seen it. The old one's children must fall with their ancestors, and
//! not with the asker. If one maker cannot say both, the children pass to the old token's maker, and are the new one's *wards*:
//! they end when it is revoked by name.

use super::token_rows::{TokenRows, field_of};
use lanternfall_model::directory::Revocations;
use lanternfall_model::tokens::{
    ERAS, SERIAL_BITS, TOKENS_OBJECT, TokenHolder, TokenId, TokenRecord, TokenReply, TokenRequest, UNLISTED_TOKENS,
};
use lanternfall_model::{Code, Error, Name, Set, limits};
use std::collections::BTreeSet;

pub const TOKENS_ID: Name = Name::new_static(TOKENS_OBJECT);
/// Lower numbers are the nodes' own.
const FIRST_NUMBER: u64 = 1 << 32;
/// Among a reply's revoked numbers, it says that the number that was asked for is no known live token's.
pub const NOT_KNOWN_LIVE: u64 = 2;
const REVOKED_PAGE: usize = 10_000;

pub struct Register<'a> {
    pub rows: &'a TokenRows,
    /// No token is made once the rows take this much.
    pub most_bytes: usize,
    pub revoked: &'a Revocations,
    pub unix_ms: u64,
}

/// What a request does.
#[derive(Default)]
pub struct Amendment {
    pub reply: TokenReply,
    pub(super) written: Vec<TokenRecord>,
    /// Each guardian that gets more wards, with all that it then has.
    pub(super) wards: Vec<(u64, Vec<u64>)>,
    /// The tokens that it revokes, in order.
    pub ended: Vec<u64>,
}

impl Register<'_> {
    pub fn answer(&self, request: &TokenRequest, random: &mut fastrand::Rng) -> Result<Amendment, Error> {
        let mut amendment = Amendment::default();
        match request {
            TokenRequest::List { after } => {
                amendment.reply.records = self.rows.records_after(*after).take(limits::LIST_PAGE).collect();
            }
            TokenRequest::Make { holder, asker, signer } => {
                self.check_asker(*asker, Some(*signer))?;
                if self.rows.bytes() >= self.most_bytes {
                    let most = self.most_bytes >> 20;
                    return Err(Code::Limit.because(format!("the list of live tokens may take {most} MiB")));
                }
                self.make(holder.clone(), *asker, *signer, random, &mut amendment);
            }
            TokenRequest::Rotate { number, holder, asker, signer } => {
                self.check_asker(*asker, Some(*signer))?;
                let old = self.record(*number);
                let holder = old.as_ref().map(|old| &old.holder).or(holder.as_ref());
                let holder = holder.filter(|_| !self.is_revoked(number)).ok_or_else(|| unknown(*number))?;
                let old_maker = old.as_ref().and_then(|old| old.made_by);
                let common_maker = self.common_maker(*number, old_maker, *asker);
                let new = self.make(holder.clone(), common_maker.unwrap_or(*asker), *signer, random, &mut amendment);
                let children = self.rows.records_of(self.rows.children_of(*number).collect());
                let wards =
                    Vec::from_iter(children.iter().map(|child| child.number).filter(|_| common_maker.is_none()));
                amendment.wards = self.wards_after_rotation(*number, new.number, &wards);
                let made_by = if common_maker.is_some() { Some(new) } else { old_maker };
                amendment.written.extend(children.into_iter().map(|child| TokenRecord { made_by, ..child }));
                amendment.ended = vec![*number];
            }
            TokenRequest::Revoke { number, asker } => {
                self.check_asker(*asker, None)?;
                let wards = self.wards_of(*number).filter(|ward| asker.is_none_or(|asker| asker.number != *ward));
                let family = self.family(wards.chain([*number]), *asker);
                let spared = asker.and_then(|asker| self.record(asker.number));
                let orphan = spared.filter(|it| it.made_by.is_some_and(|maker| maker.is_among(|n| family.contains(n))));
                if let Some(orphan) = orphan {
                    self.adopt(orphan, &family, &mut amendment);
                }
                amendment.ended = family.into_iter().collect();
                amendment.ended.sort_unstable();
            }
            TokenRequest::Restore(records) => {
                amendment.written.extend(records.iter().filter(|record| !self.is_revoked(&record.number)).cloned());
            }
            TokenRequest::RestoreWards(lists) => {
                // A long list comes in several requests.
                for (number, more) in lists.iter().filter(|(number, _)| !self.is_revoked(number)) {
                    amendment.wards.push((*number, self.wards_of(*number).chain(more.iter().copied()).collect()));
                }
            }
            TokenRequest::ListRevoked { from } => {
                amendment.reply.revoked.extend(self.revoked.numbers().iter().skip(*from).take(REVOKED_PAGE));
            }
        }
        amendment.reply.revoked.extend(&amendment.ended);
        // An unknown number is still revoked, as its token may be older than the register or newer than a restored
        // backup. It may also be a typing mistake, so the reply is marked.
        if let &TokenRequest::Revoke { number, asker: Some(asker) } = request
            && !self.is_known_live(number, asker)
        {
            amendment.reply.revoked.push(NOT_KNOWN_LIVE);
        }
        Ok(amendment)
    }

    /// The maker that a rotation's new token can have, if the old one's children are to pass to it.
    fn common_maker(&self, old: u64, maker: Option<TokenId>, asker: Option<TokenId>) -> Option<Option<TokenId>> {
        let is_under = |token: Option<TokenId>, head: u64| token.is_some_and(|it| self.descends_from(it.number, head));
        if is_under(asker, old) {
            // One that comes from the old token cannot also be its successor's maker.
            Some(maker)
        } else if self.rows.children_of(old).all(|child| child == old) {
            Some(asker)
        } else {
            asker.is_none_or(|asker| is_under(maker, asker.number)).then_some(maker)
        }
    }

    /// Whether the token is in the family of `head`.
    fn descends_from(&self, mut number: u64, head: u64) -> bool {
        let mut seen = Set::default();
        while number != head && seen.insert(number) {
            let Some(maker) = self.record(number).and_then(|record| record.made_by) else { return false };
            number = if maker.is_among(|it| *it == head) { head } else { maker.number };
        }
        number == head
    }

    /// Each token that has live wards, with those.
    pub fn wards(&self) -> Vec<(u64, Vec<u64>)> {
        let pairs = Vec::from_iter(self.rows.wards().filter(|(_, ward)| !self.is_revoked(ward)));
        let lists = pairs.chunk_by(|one, other| one.0 == other.0);
        lists.map(|pairs| (pairs[0].0, pairs.iter().map(|(_, ward)| *ward).collect())).collect()
    }

    fn wards_of(&self, number: u64) -> impl Iterator<Item = u64> {
        self.rows.wards_of(number).filter(|ward| !self.is_revoked(ward))
    }

    /// The lists that change. The new token gets the old one's wards and `more`, and they take its place as another's ward.
    fn wards_after_rotation(&self, old: u64, new: u64, more: &[u64]) -> Vec<(u64, Vec<u64>)> {
        let with_more = |guardian, last: Option<u64>| {
            Vec::from_iter(self.wards_of(guardian).chain(more.iter().copied()).chain(last))
        };
        let others = self.rows.guardians_of(old).filter(|guardian| *guardian != old);
        let changed = others.map(|guardian| (guardian, with_more(guardian, Some(new))));
        changed.chain([(new, with_more(old, None))]).filter(|(_, wards)| !wards.is_empty()).collect()
    }

    /// The asker has outlived its maker. It must still fall with all that would have ended that one.
    fn adopt(&self, mut orphan: TokenRecord, ended: &Set<u64>, amendment: &mut Amendment) {
        let mut ancestors = Set::default();
        while let Some(maker) = orphan.made_by.take_if(|maker| maker.is_among(|number| ended.contains(number)))
            && ancestors.insert(maker.number)
        {
            orphan.made_by = self.record(maker.number).and_then(|record| record.made_by);
        }
        let live = ancestors.iter().filter(|ancestor| !self.is_revoked(ancestor));
        let guardians = BTreeSet::from_iter(live.flat_map(|ancestor| self.rows.guardians_of(*ancestor)));
        let with_orphan = |guardian| (guardian, self.wards_of(guardian).chain([orphan.number]).collect());
        amendment.wards.extend(guardians.into_iter().map(with_orphan));
        amendment.written.push(orphan);
    }

    /// The root token has no record. Its number is the signer of the others.
    fn is_known_live(&self, number: u64, asker: TokenId) -> bool {
        let is_known = number == asker.number || self.record(number).is_some() || self.rows.has_signer(number);
        number == UNLISTED_TOKENS || (is_known && !self.is_revoked(&number))
    }

    fn record(&self, number: u64) -> Option<TokenRecord> {
        self.rows.record(number)
    }

    fn is_revoked(&self, number: &u64) -> bool {
        self.revoked.contains(number)
    }

    /// The asker's node may have missed a revocation. Without the signer, a retired token looks like the root token.
    fn check_asker(&self, asker: Option<TokenId>, signer: Option<u64>) -> Result<(), Error> {
        match asker.is_some_and(|it| it.is_dead(signer.unwrap_or(it.number), |number| self.is_revoked(number))) {
            true => Err(Code::Denied.because("the token has been revoked")),
            false => Ok(()),
        }
    }

    /// Some tokens and their descendants, but for those from `spared` down.
    fn family(&self, heads: impl IntoIterator<Item = u64>, spared: Option<TokenId>) -> Set<u64> {
        let mut family = Set::from_iter(heads);
        let mut generation = family.clone();
        while !generation.is_empty() {
            let children: Vec<_> = match self.rows.is_crowd(generation.len()) {
                true => self.rows.children().filter(|(maker, _)| generation.contains(maker)).map(|it| it.1).collect(),
                false => generation.iter().flat_map(|maker| self.rows.children_of(*maker)).collect(),
            };
            let is_new = |child: &u64| spared.is_none_or(|spared| spared.number != *child) && family.insert(*child);
            generation = children.into_iter().filter(is_new).collect();
        }
        family
    }

    fn make(
        &self,
        holder: TokenHolder,
        made_by: Option<TokenId>,
        signer: u64,
        random: &mut fastrand::Rng,
        amendment: &mut Amendment,
    ) -> TokenId {
        let range = match self.revoked.numbers().iter().rfind(|number| ERAS.contains(number)) {
            Some(era) => era << SERIAL_BITS..(era + 1) << SERIAL_BITS,
            None => FIRST_NUMBER..u64::MAX,
        };
        let number = std::iter::repeat_with(|| random.u64(range.clone()))
            .find(|number| !self.is_revoked(number) && self.record(*number).is_none())
            .expect("the draws never end");
        let record = TokenRecord { number, holder, made_by, unix_ms: self.unix_ms, signer };
        amendment.written.push(record.clone());
        amendment.reply.records.push(record);
        TokenId::listed(number)
    }
}

fn unknown(number: u64) -> Error {
    let advice = "to rotate one that is not listed, also give its role and name";
    Code::NotFound.because(format!("no live token is listed as {}; {advice}", field_of(number)))
}
