//! The register of tokens, on its way into and out of a backup.

use super::unexpected;
use lanternfall_client::{Call, Client};
use lanternfall_model::backup::file::Header;
use lanternfall_model::backup::{Backup, Lists, PAGE_BYTES};
use lanternfall_model::creators::BanMarks;
use lanternfall_model::protocol::{Admin, Op, Reply};
use lanternfall_model::tokens::{TokenId, TokenRecord, TokenRequest};
use lanternfall_model::{Error, MAP_OBJECT, Name, Set, Value, limits, wire};
use serde::Serialize;

fn call(admin: Admin) -> Call {
    Call::new(MAP_OBJECT, Op::Admin(Box::new(admin))).timeout_ms(limits::TIMEOUT_MS)
}

pub async fn read(client: &Client) -> Result<Vec<TokenRecord>, Error> {
    let mut records = Vec::<TokenRecord>::new();
    loop {
        let after = records.last().map_or(0, |last| last.number);
        match client.request(call(Admin::Tokens(TokenRequest::List { after }))).await? {
            Reply::Tokens(page) if page.records.is_empty() => return Ok(records),
            Reply::Tokens(page) => records.extend(page.records),
            _ => return Err(unexpected()),
        }
    }
}

/// `shard` is where the cut has the directory.
pub async fn lists_at_cut(client: &Client, shard: &Name, take: u64) -> Result<Lists, Error> {
    let mut whole = Vec::new();
    loop {
        let request = super::call(shard, Backup::Lists { take, from: whole.len() }, limits::TIMEOUT_MS);
        let Reply::Result { result, version: len } = client.request(request).await? else { return Err(unexpected()) };
        let Value::Text(piece) = result.value() else { return Err(unexpected()) };
        whole.extend_from_slice(piece);
        if whole.len() as u64 >= len {
            return wire::decode(&whole);
        }
    }
}

pub fn revoke(number: u64) -> Call {
    call(Admin::Revoke(number))
}

pub fn ban(creator: Name) -> Call {
    call(Admin::Ban { creator, is_banned: true })
}

/// The marks of the bans that the backup's world had lifted. Once they are there, no other mark of the backup can lift a ban.
pub fn lifted_bans(header: &Header) -> Vec<Call> {
    let revoked = Set::from_iter(header.revoked_tokens.iter().copied());
    let is_lifted = |number: &u64| BanMarks::is_of_lifted_ban(*number, |other| revoked.contains(other));
    header.revoked_tokens.iter().copied().filter(is_lifted).map(revoke).collect()
}

/// Each fits in a request, however large its rows are.
fn pages_of<T: Serialize>(rows: &[T]) -> impl Iterator<Item = &[T]> {
    let largest = rows.iter().map(wire::size).max().unwrap_or(1);
    rows.chunks(PAGE_BYTES.div_ceil(largest).min(limits::LIST_PAGE))
}

/// The token that the restore runs with is the `asker` of each revocation, and so does not fall with its maker.
pub fn restore(Header { tokens, wards, revoked_tokens, .. }: &Header, asker: TokenId) -> Vec<Call> {
    let revocations = revoked_tokens.iter().map(|&number| TokenRequest::Revoke { number, asker: Some(asker) });
    let pages = pages_of(tokens).map(|page| TokenRequest::Restore(page.into()));
    let lists = wards.iter().flat_map(|(number, all)| pages_of(all).map(|page| (*number, page.into())));
    let requests = pages.chain(lists.map(|list| TokenRequest::RestoreWards(vec![list])));
    revocations.chain(requests).map(Admin::Tokens).map(call).collect()
}
