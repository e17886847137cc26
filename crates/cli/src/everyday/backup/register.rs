//! The register of tokens, on its way into and out of a backup.

use super::unexpected;
use lanternfall_client::{Call, Client};
use lanternfall_model::protocol::{Admin, Op, Reply};
use lanternfall_model::tokens::{TokenRecord, TokenRequest};
use lanternfall_model::{Error, MAP_OBJECT, Name, limits};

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

pub fn revoke(number: u64) -> Call {
    call(Admin::Revoke(number))
}

pub fn ban(creator: Name) -> Call {
    call(Admin::Ban { creator, is_banned: true })
}

pub fn restore(records: &[TokenRecord], revoked: &[u64]) -> Vec<Call> {
    let pages = records.chunks(limits::LIST_PAGE).map(|page| Admin::Tokens(TokenRequest::Restore(page.into())));
    revoked.iter().copied().map(revoke).chain(pages.map(call)).collect()
}
