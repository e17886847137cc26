//! The register of live tokens: a table from each token's number to its record, kept as the object [`TOKENS_ID`].
//!
//! Nodes check tokens alone, against their list of revoked numbers. The register is what lets the director put a
//! token's descendants on that list, in the same log entry as the token itself.
//!
//! A rotation's new token must fall with the asker, who has seen it. The old one's children must fall with their ancestors, and
//! not with the asker. If one maker cannot say both, the children pass to the old token's maker, and are the new one's *wards*:
//! they end when it is revoked by name. Wards are a table in a field of their own, which 0.2.0 passes over.

use lanternfall_model::directory::Revocations;
use lanternfall_model::tokens::{
    ERAS, SERIAL_BITS, TOKENS_OBJECT, TokenHolder, TokenId, TokenRecord, TokenReply, TokenRequest, UNLISTED_TOKENS,
};
use lanternfall_model::{Code, Error, Name, Packed, Set, Value, limits, wire};
use std::collections::BTreeMap;

pub const TOKENS_ID: Name = Name::new_static(TOKENS_OBJECT);
/// Lower numbers are the nodes' own.
const FIRST_NUMBER: u64 = 1 << 32;
/// Among a reply's revoked numbers, it says that the number that was asked for is no known live token's.
pub const NOT_KNOWN_LIVE: u64 = 2;
const REVOKED_PAGE: usize = 10_000;

pub struct Register<'a> {
    pub table: &'a Packed,
    pub revoked: &'a Revocations,
    pub unix_ms: u64,
}

/// What a request does.
#[derive(Default)]
pub struct Amendment {
    pub reply: TokenReply,
    written: Vec<TokenRecord>,
    wards: Vec<(u64, Vec<u64>)>,
    /// The tokens that it revokes.
    pub ended: Vec<u64>,
}

fn field_of(number: u64) -> String {
    format!("{number:016x}")
}

fn wards_field(number: u64) -> String {
    field_of(number) + "+"
}

fn number_in(field: &[u8]) -> Option<u64> {
    u64::from_str_radix(str::from_utf8(field).ok()?, 16).ok()
}

fn decode(value: &[u8]) -> Option<TokenRecord> {
    let Value::Text(bytes) = Value::read(value) else { return None };
    Some(wire::decode(bytes).expect("the director encoded this record"))
}

impl Amendment {
    pub fn patch(&self) -> Packed {
        let encode = |record| Packed::build(|writer| writer.text(&wire::encode(record)));
        let written = self.written.iter().map(|record| (field_of(record.number), encode(record)));
        let table = |fields: BTreeMap<String, Packed>| {
            Packed::map(fields.iter().map(|(field, value)| (field.as_str(), value.clone())))
        };
        let wards = self.wards.iter().map(|(number, wards)| {
            (wards_field(*number), table(wards.iter().map(|ward| (field_of(*ward), Packed::number(1.0))).collect()))
        });
        let removed = self.ended.iter().flat_map(|number| [field_of(*number), wards_field(*number)]);
        table(written.chain(wards).chain(removed.map(|field| (field, Packed::NIL))).collect())
    }
}

impl Register<'_> {
    pub fn answer(&self, request: &TokenRequest, random: &mut fastrand::Rng) -> Result<Amendment, Error> {
        let mut amendment = Amendment::default();
        match request {
            TokenRequest::List { after } => {
                let after = field_of(*after);
                let later = self.table.fields().filter(|(field, _)| *field > after.as_bytes());
                amendment.reply.records =
                    later.filter_map(|(_, value)| decode(value)).take(limits::LIST_PAGE).collect();
            }
            TokenRequest::Make { holder, asker, signer } => {
                self.check_asker(*asker, Some(*signer))?;
                if self.table.fields().filter_map(|(field, _)| number_in(field)).count() >= limits::TOKENS {
                    return Err(Code::Limit.because(format!("a cluster may have {} live tokens", limits::TOKENS)));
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
                let children =
                    Vec::from_iter(self.records().filter(|it| it.made_by.is_some_and(|maker| maker.number == *number)));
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
        let is_under =
            |token: Option<TokenId>, head: u64| token.is_some_and(|it| self.family([head], None).contains(&it.number));
        if is_under(asker, old) {
            // One that comes from the old token cannot also be its successor's maker.
            Some(maker)
        } else if self.family([old], None).len() == 1 {
            Some(asker)
        } else {
            asker.is_none_or(|asker| is_under(maker, asker.number)).then_some(maker)
        }
    }

    /// Each token that has wards, with those that are live.
    pub fn wards(&self) -> impl Iterator<Item = (u64, Vec<u64>)> {
        self.table.fields().filter_map(|(field, value)| {
            let (number, table) = (number_in(field.strip_suffix(b"+")?)?, Packed::from_bytes(value));
            let wards = table.fields().filter_map(|(ward, _)| number_in(ward)).filter(|ward| !self.is_revoked(ward));
            Some((number, wards.collect()))
        })
    }

    fn wards_of(&self, number: u64) -> impl Iterator<Item = u64> {
        self.wards().filter(move |(it, _)| *it == number).flat_map(|(_, wards)| wards)
    }

    /// The lists that change. The new token gets the old one's wards and `more`, and they take its place as another's ward.
    fn wards_after_rotation(&self, old: u64, new: u64, more: &[u64]) -> Vec<(u64, Vec<u64>)> {
        let (mut own, mut changed) = (more.to_vec(), Vec::new());
        for (number, wards) in self.wards() {
            if number == old {
                own.extend(wards);
            } else if wards.contains(&old) {
                changed.push((number, [&wards, more, &[new]].concat()));
            }
        }
        changed.extend((!own.is_empty()).then_some((new, own)));
        changed
    }

    /// The asker has outlived its maker. It must still fall with all that would have ended that one.
    fn adopt(&self, mut orphan: TokenRecord, ended: &Set<u64>, amendment: &mut Amendment) {
        let mut ancestors = Set::default();
        while let Some(maker) = orphan.made_by.take_if(|maker| maker.is_among(|number| ended.contains(number)))
            && ancestors.insert(maker.number)
        {
            orphan.made_by = self.record(maker.number).and_then(|record| record.made_by);
        }
        let guardians = self.wards().filter(|(_, wards)| wards.iter().any(|ward| ancestors.contains(ward)));
        amendment.wards.extend(guardians.map(|(number, wards)| (number, [wards, vec![orphan.number]].concat())));
        amendment.written.push(orphan);
    }

    /// The root token has no record. Its number is the signer of the others.
    fn is_known_live(&self, number: u64, asker: TokenId) -> bool {
        let is_known = number == asker.number || self.records().any(|it| it.number == number || it.signer == number);
        number == UNLISTED_TOKENS || (is_known && !self.is_revoked(&number))
    }

    pub fn records(&self) -> impl Iterator<Item = TokenRecord> {
        self.table.fields().filter_map(|(_, value)| decode(value))
    }

    fn record(&self, number: u64) -> Option<TokenRecord> {
        decode(self.table.field(field_of(number).as_bytes()))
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
        let others = self.records().filter(|record| spared.is_none_or(|spared| spared.number != record.number));
        let links: Vec<_> = others.filter_map(|record| Some((record.made_by?, record.number))).collect();
        let mut family = Set::from_iter(heads);
        loop {
            let children = links.iter().filter(|(maker, _)| maker.is_among(|number| family.contains(number)));
            let new: Vec<_> = children.map(|(_, child)| *child).filter(|child| !family.contains(child)).collect();
            if new.is_empty() {
                return family;
            }
            family.extend(new);
        }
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
