//! How the register of tokens is stored: five tables in the stores of its object, so that a request costs only its own rows.
//!
//! Up to format 8 the records and wards were fields of the object's state. They become rows at the first request after that.

use super::paged::{Changes, Paged};
use super::register::{Amendment, TOKENS_ID};
use crate::ledger::Ledger;
use lanternfall_model::stores::Store;
use lanternfall_model::tokens::{TokenRecord, UNLISTED_TOKENS};
use lanternfall_model::{Name, Packed, Value, wire};
use std::collections::BTreeMap;

const STORES: [&str; 5] = ["records", "children", "wards", "guardians", "signers"];

/// A store, one of its keys, and that key's new value.
pub type PageWrite = (Name, Name, Packed);

#[derive(Clone)]
pub struct TokenRows {
    /// By number, and 0.
    records: Paged<TokenRecord>,
    /// By maker and child.
    children: Paged<()>,
    /// By guardian and ward, and the other way round.
    wards: Paged<()>,
    guardians: Paged<()>,
    /// How many records have each signer, by that and 0.
    signers: Paged<u64>,
}

pub fn field_of(number: u64) -> String {
    format!("{number:016x}")
}

fn number_in(field: &[u8]) -> Option<u64> {
    u64::from_str_radix(str::from_utf8(field).ok()?, 16).ok()
}

/// The numbers whose revocation ends this token.
fn makers_of(record: &TokenRecord) -> impl Iterator<Item = u64> {
    let of_maker = |maker: lanternfall_model::tokens::TokenId| {
        [Some(maker.number), maker.is_unlisted.then_some(UNLISTED_TOKENS)].into_iter().flatten()
    };
    record.made_by.into_iter().flat_map(of_maker)
}

impl TokenRows {
    /// Also returns the writes that would turn the fields of format 8 into rows.
    pub fn read(ledger: &Ledger) -> (TokenRows, Vec<PageWrite>) {
        let store = |at: usize| ledger.store_of(&TOKENS_ID, &STORES[at].into()).cloned().unwrap_or_default();
        let mut rows = TokenRows {
            records: Paged::new(store(0)),
            children: Paged::new(store(1)),
            wards: Paged::new(store(2)),
            guardians: Paged::new(store(3)),
            signers: Paged::new(store(4)),
        };
        let fields = ledger.objects.get(&TOKENS_ID).map(|object| Amendment::of_fields(&object.state));
        let writes = fields.map(|fields| rows.apply(&fields)).unwrap_or_default();
        (rows, writes)
    }

    /// What they count in the shard's budget.
    pub fn bytes(&self) -> usize {
        let TokenRows { records, children, wards, guardians, signers } = self;
        [&records.store, &children.store, &wards.store, &guardians.store, &signers.store].map(Store::bytes).iter().sum()
    }

    pub fn record(&self, number: u64) -> Option<TokenRecord> {
        self.records.get((number, 0))
    }

    pub fn records_after(&self, number: u64) -> impl Iterator<Item = TokenRecord> {
        self.records.from((number, 1)).map(|(_, record)| record)
    }

    pub fn records(&self) -> impl Iterator<Item = TokenRecord> {
        self.records.from((0, 0)).map(|(_, record)| record)
    }

    /// Here and below, in order of number. The children of unlisted tokens are also those of [`UNLISTED_TOKENS`].
    pub fn children_of(&self, maker: u64) -> impl Iterator<Item = u64> {
        self.children.under(maker)
    }

    pub fn wards_of(&self, guardian: u64) -> impl Iterator<Item = u64> {
        self.wards.under(guardian)
    }

    pub fn guardians_of(&self, ward: u64) -> impl Iterator<Item = u64> {
        self.guardians.under(ward)
    }

    /// Each guardian with each of its wards.
    pub fn wards(&self) -> impl Iterator<Item = (u64, u64)> {
        self.wards.from((0, 0)).map(|(pair, ())| pair)
    }

    /// Each maker with each of its children.
    pub fn children(&self) -> impl Iterator<Item = (u64, u64)> {
        self.children.from((0, 0)).map(|(pair, ())| pair)
    }

    pub fn has_signer(&self, signer: u64) -> bool {
        self.signers.get((signer, 0)).is_some()
    }

    /// The records of these numbers, which are in order.
    pub fn records_of(&self, numbers: Vec<u64>) -> Vec<TokenRecord> {
        match self.is_crowd(numbers.len()) {
            true => self.records().filter(|record| numbers.binary_search(&record.number).is_ok()).collect(),
            false => numbers.into_iter().filter_map(|number| self.record(number)).collect(),
        }
    }

    /// Whether so many tokens are cheaper to find by reading every page than one by one.
    pub fn is_crowd(&self, count: usize) -> bool {
        count > self.records.store.len()
    }

    pub fn apply(&mut self, amendment: &Amendment) -> Vec<PageWrite> {
        let written = amendment.written.iter().map(|record| ((record.number, 0), Some(record.clone())));
        let records = Changes::from_iter(written.chain(amendment.ended.iter().map(|number| ((*number, 0), None))));

        let (mut children, mut signers) = (Changes::new(), BTreeMap::<u64, i64>::new());
        let old = self.records_of(records.keys().map(|key| key.0).collect());
        let new = records.values().flatten();
        for (record, is_new) in old.iter().map(|it| (it, false)).chain(new.map(|it| (it, true))) {
            children.extend(makers_of(record).map(|maker| ((maker, record.number), is_new.then_some(()))));
            *signers.entry(record.signer).or_default() += if is_new { 1 } else { -1 };
        }
        let signers = Changes::from_iter(signers.into_iter().filter(|(_, rise)| *rise != 0).map(|(signer, rise)| {
            let count = self.signers.get((signer, 0)).unwrap_or(0).saturating_add_signed(rise);
            ((signer, 0), (count > 0).then_some(count))
        }));

        let has_ended = |number: &u64| amendment.ended.binary_search(number).is_ok();
        let added = amendment.wards.iter().flat_map(|(guardian, wards)| wards.iter().map(|ward| (*guardian, *ward)));
        let mut wards = Changes::from_iter(added.filter(|it| !has_ended(&it.0)).map(|pair| (pair, Some(()))));
        let is_void = |(guardian, ward): &(u64, u64)| has_ended(guardian) || has_ended(ward);
        if self.is_crowd(amendment.ended.len()) {
            wards.extend(self.wards().filter(is_void).map(|pair| (pair, None)));
        } else {
            for &number in &amendment.ended {
                wards.extend(self.wards_of(number).map(|ward| ((number, ward), None)));
                wards.extend(self.guardians_of(number).map(|guardian| ((guardian, number), None)));
            }
        }
        let guardians = wards.iter().map(|(&(guardian, ward), row)| ((ward, guardian), *row)).collect();

        let writes = [
            self.records.apply(records),
            self.children.apply(children),
            self.wards.apply(wards),
            self.guardians.apply(guardians),
            self.signers.apply(signers),
        ];
        let in_store = |(store, pages): (&'static str, Vec<(Name, Packed)>)| {
            pages.into_iter().map(move |(key, page)| (Name::new_static(store), key, page))
        };
        STORES.into_iter().zip(writes).flat_map(in_store).collect()
    }
}

/// In format 8 each record is a field, and so is each table of wards, whose name ends in a plus.
impl Amendment {
    fn of_fields(state: &Packed) -> Amendment {
        let mut all = Amendment::default();
        for (field, value) in state.fields() {
            match (Value::read(value), field.strip_suffix(b"+").and_then(number_in)) {
                (_, Some(guardian)) => {
                    let table = Packed::from_bytes(value);
                    all.wards.push((guardian, table.fields().filter_map(|(ward, _)| number_in(ward)).collect()));
                }
                (Value::Text(bytes), None) => all.written.push(wire::decode(bytes).expect("the director encoded this")),
                _ => unreachable!("the register has no other field"),
            }
        }
        all
    }

    /// As release 0.3.0 wrote it.
    #[cfg(test)]
    fn patch_of_fields(&self) -> Packed {
        let wards_field = |number| field_of(number) + "+";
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::Register;
    use lanternfall_model::directory::Revocations;
    use lanternfall_model::tokens::{TokenHolder, TokenId, TokenRequest, TokenRole};

    fn empty() -> TokenRows {
        TokenRows::read(&Ledger::default()).0
    }

    fn make(asker: Option<TokenId>) -> TokenRequest {
        TokenRequest::Make { holder: TokenHolder::new(TokenRole::Operator, "ann".into()), asker, signer: 7 }
    }

    fn answer(
        rows: &TokenRows,
        revoked: &Revocations,
        request: &TokenRequest,
        random: &mut fastrand::Rng,
    ) -> Amendment {
        Register { rows, most_bytes: usize::MAX, revoked, unix_ms: 0 }.answer(request, random).unwrap()
    }

    #[test]
    fn rows_that_follow_each_request_equal_those_that_are_made_from_the_fields_of_format_8() {
        let random = &mut fastrand::Rng::with_seed(12);
        let (mut rows, mut fields, mut revoked) = (empty(), Packed::EMPTY_MAP, Revocations::default());
        let mut most_wards = 0;
        for round in 0..600 {
            let live = Vec::from_iter(rows.records().map(|record| record.number));
            let [number, asker] = [(); 2].map(|()| random.choice(&live).copied());
            let asker = asker.filter(|_| random.u8(..8) > 0).map(TokenId::listed);
            let request = match (number, random.u8(..20)) {
                (Some(number), 0) => TokenRequest::Revoke { number, asker },
                (Some(number), 1..5) => TokenRequest::Rotate { number, holder: None, asker, signer: 7 },
                _ => make(asker),
            };
            let amendment = answer(&rows, &revoked, &request, random);
            rows.apply(&amendment);
            fields = fields.patched(&amendment.patch_of_fields());
            revoked.add(&amendment.ended);
            if round % 20 == 0 {
                let mut converted = empty();
                converted.apply(&Amendment::of_fields(&fields));
                assert!(rows.records().eq(converted.records()) && rows.children().eq(converted.children()));
                assert!(rows.wards().eq(converted.wards().filter(|(_, ward)| !revoked.contains(ward))));
                assert_eq!(rows.has_signer(7), rows.records().next().is_some());
                most_wards = most_wards.max(rows.wards().count());
            }
        }
        assert!(most_wards > 0);
    }

    #[test]
    fn a_token_writes_a_few_small_pages_however_many_there_are() {
        let (random, revoked, mut rows) = (&mut fastrand::Rng::with_seed(12), Revocations::default(), empty());
        for _ in 0..5_000 {
            let amendment = answer(&rows, &revoked, &make(Some(TokenId::listed(7))), random);
            let bytes = rows.apply(&amendment).iter().map(|(.., page)| page.bytes().len()).sum::<usize>();
            assert!(bytes < 3_000, "{bytes} bytes");
        }
        assert!(rows.bytes() < 5_000 * 90, "{} bytes", rows.bytes());
    }
}
