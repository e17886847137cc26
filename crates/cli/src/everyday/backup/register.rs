//! The register of tokens, on its way into and out of a backup.

use super::{patiently, unexpected};
use lanternfall_client::{Call, Client};
use lanternfall_model::backup::file::Header;
use lanternfall_model::creators::BanMarks;
use lanternfall_model::protocol::{Admin, Op, Reply};
use lanternfall_model::tokens::{TokenRecord, TokenRequest};
use lanternfall_model::{Error, MAP_OBJECT, Name, Set, limits};
use std::time::Duration;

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

/// Adds the tokens and suspensions of this moment. A cut has only their marks, so a backup does this before and after it.
pub async fn add_lists(client: &Client, mut header: Header, patience: Duration) -> Result<Header, Error> {
    header.tokens.extend(patiently(patience, async || read(client).await).await?);
    header.suspended_creators.extend(patiently(patience, async || client.suspended().await).await?);
    Ok(header)
}

/// Keeps of both lists what the cut's marks bear out.
pub fn as_at_cut(mut header: Header, revoked_tokens: Vec<u64>) -> Header {
    let marks = Set::from_iter(&revoked_tokens);
    let Header { tokens, suspended_creators: names, .. } = &mut header;
    names.extend(tokens.iter().map(|it| it.holder.name.clone()));
    names.retain(|name| BanMarks::of(name).counted(|mark| marks.contains(mark)).is_banned());
    names.sort_unstable();
    names.dedup();
    tokens.retain(|it| !marks.contains(&it.number));
    tokens.sort_by_key(|it| it.number);
    tokens.dedup_by_key(|it| it.number);
    Header { revoked_tokens, ..header }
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

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::tokens::{TokenHolder, TokenRole};

    #[test]
    fn the_lists_of_a_backup_agree_with_its_marks() {
        let token = |(number, name): (u64, &str)| {
            let holder = TokenHolder::new(TokenRole::Creator, name.into());
            TokenRecord { number, holder, made_by: None, unix_ms: 0, signer: 0 }
        };
        let tokens = [(2, "briefly"), (1, "revoked"), (2, "briefly")].map(token).into();
        let suspended_creators = ["always", "earlier", "always", "later"].map(Name::from).into();
        let mut marks = Vec::from(["always", "briefly", "earlier"].map(|name| BanMarks::of(name).next()));
        marks.extend([1, BanMarks::of("earlier").next() + 1]);
        let header = as_at_cut(Header { tokens, suspended_creators, ..Header::default() }, marks);
        assert_eq!(header.suspended_creators, ["always", "briefly"]);
        assert_eq!(header.tokens, [token((2, "briefly"))]);
    }
}
