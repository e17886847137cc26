//! What a restore does about tokens. A backup cannot know which were made or revoked after it, so unless told to keep
//! them, a restore retires all that the credentials have ever signed.
//!
//! The operator's new token is made and saved before any is ended, so a restore that stops at any step locks no one out.

use super::register;
use crate::everyday::Common;
use crate::everyday::doubt::new_key;
use crate::everyday::http::Http;
use crate::everyday::tokens::{Made, route_of, save_operator_token};
use crate::terminal::{escaped, note_lost_file, warn};
use anyhow::Context;
use lanternfall_client::{Call, Client};
use lanternfall_gateway::claims_of;
use lanternfall_model::Set;
use lanternfall_model::backup::file::Header;
use lanternfall_model::tokens::{ERAS, RETIRED, TokenId, TokenRecord, sparing};
use serde_json::{Value as Json, json};

const ROOT: &str = "0000000000000000";

/// Lets a restore recognise the token that took the backup, and gives nothing away.
pub fn fingerprint(token: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(token.as_bytes())
}

/// Names the cluster's credentials.
pub fn signer(http: &Http) -> anyhow::Result<u64> {
    let page: Json = http.get("/v1/tokens", &[])?;
    Ok(u64::from_str_radix(page["signer"].as_str().context("the cluster runs an older version")?, 16)?)
}

/// The number in a token's text, which is 0 in the root token's.
fn shown_by(token: &str) -> anyhow::Result<u64> {
    Ok(claims_of(token).context("the token is not an operator's")?.1)
}

/// How the restore goes on.
pub struct Settlement {
    pub client: Client,
    pub http: Http,
    /// These finish the job, in any order.
    pub calls: Vec<Call>,
    /// For the operator, at the end.
    pub advice: Option<String>,
}

pub async fn settle(saved: &Header, keeps: bool, mut client: Client, common: &Common) -> anyhow::Result<Settlement> {
    let (mut cluster, mut http) = (common.cluster_file()?, common.http()?);
    let signer = signer(&http)?;
    let shown = shown_by(&cluster.token)?;
    let number_of = |shown: u64| if shown == 0 { signer } else { shown };
    let is_among = |records: &[TokenRecord]| shown == 0 || records.iter().any(|record| record.number == shown);
    let own = TokenId { number: number_of(shown), is_unlisted: !is_among(&saved.tokens) };

    let revoked = Set::from_iter(saved.revoked_tokens.iter().copied());
    // A backup from before format 5 that lists no token can be told only by its root token. Without that, assume the worst.
    let is_in_doubt = saved.signer.is_none() && saved.tokens.is_empty() && shown != 0;
    let has_old_credentials = saved.signer == Some(signer)
        || (is_in_doubt && !keeps)
        || saved.taken_with == Some(fingerprint(&cluster.token))
        || saved.tokens.iter().any(|record| record.signer == signer)
        || revoked.contains(&signer)
        || !is_among(&register::read(&client).await?);
    let retires_all = has_old_credentials && !keeps;
    if !keeps {
        let era = ERAS.start + getrandom::u64()? % (ERAS.end - ERAS.start);
        client.request(register::revoke(era)).await?;
    }
    let mut successor = None;
    if retires_all || (has_old_credentials && own.is_dead(signer, |number| revoked.contains(number))) {
        let made: Made =
            http.post("/v1/tokens", &json!({ "role": "operator", "name": client.holder().name }), &new_key())?;
        hand_over(&made, common);
        let old = std::mem::replace(&mut cluster.token, made.token);
        http = Http::new(cluster.clone(), common.timeout())?;
        client = Client::connect(&cluster).await?.with_timeout(common.timeout());
        http.delete::<Json>(&route_of(&old)?, &new_key())?;
        successor = Some(made.id);
    }

    let listed = register::read(&client).await?;
    if retires_all {
        // Any old token could have made these, since the cluster started.
        let others = listed.iter().map(|it| format!("{:016x}", it.number)).filter(|id| Some(id) != successor.as_ref());
        for id in others.chain([ROOT.into()]) {
            http.delete::<Json>(&route_of(&id)?, &new_key())?;
        }
    } else {
        for record in listed {
            client.request(register::revoke(sparing(record.number))).await?;
        }
    }
    let asker = TokenId::listed(number_of(shown_by(&cluster.token)?));
    let calls = if keeps { register::restore(saved, asker) } else { vec![register::revoke(RETIRED)] };
    Ok(Settlement { client, http, calls, advice: advice(saved, keeps, has_old_credentials) })
}

fn hand_over(made: &Made, common: &Common) {
    let news = "your operator token has been replaced";
    match save_operator_token(&made.token, common) {
        Ok(files) => {
            warn(format_args!("{news}. The new one is in {files}; update any other copy, and LANTERNFALL_TOKEN"))
        }
        Err(cause) => {
            warn(format_args!("{news}, and was not saved ({cause:#}). Keep this one:\n{}", made.token));
            note_lost_file(&cause);
        }
    }
}

fn advice(saved: &Header, keeps: bool, has_old_credentials: bool) -> Option<String> {
    const SHOWN: usize = 20;
    if keeps {
        let warning = "warning: a token that was revoked after the backup works again; revoke it again by its id";
        return has_old_credentials.then(|| warning.into());
    }
    let mut text = String::from(
        "Tokens from before this cluster no longer work. Make new ones with `lanternfall token ROLE NAME`, and hand them out.",
    );
    let holders = saved.tokens.iter().map(|it| format!("{} {}", it.holder.role.as_str(), it.holder.name));
    let holders = std::collections::BTreeSet::from_iter(holders);
    if !holders.is_empty() {
        text += &format!(" The backup lists {} holders:", holders.len());
        text.extend(holders.iter().take(SHOWN).map(|holder| format!("\n  {}", escaped(holder))));
        if holders.len() > SHOWN {
            text += "\n  and others, in `tokens` on the file's first line";
        }
    }
    if !has_old_credentials && saved.taken_with.is_none() && saved.tokens.is_empty() {
        text += "\nThis backup does not say which credentials it is from, so the root token still works. If it had been \
                 revoked, run `lanternfall token rotate 0000000000000000`.";
    }
    Some(text)
}
