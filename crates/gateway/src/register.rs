//! The routes that make, list, rotate and revoke tokens. The director keeps the register, and this node signs.

use crate::caller::{Caller, unexpected};
use crate::failure::Answer;
use crate::tokens::Tokens;
use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query};
use lanternfall_model::presence::Regions;
use lanternfall_model::protocol::{Admin, Op, Reply};
use lanternfall_model::tokens::{TokenHolder, TokenId, TokenRecord, TokenReply, TokenRequest};
use lanternfall_model::tokens::{TokenRole, UNLISTED_TOKENS};
use lanternfall_model::{Code, Error, MAP_OBJECT, Name, OPERATOR, Role, check_name, limits};
use lanternfall_world::NOT_KNOWN_LIVE;
use serde::Deserialize;
use serde_json::{Value, json};

fn op(request: TokenRequest) -> Op {
    Op::Admin(Box::new(Admin::Tokens(request)))
}

fn checked(holder: TokenHolder) -> Result<TokenHolder, Error> {
    check_name("token holder", &holder.name)?;
    if holder.role == TokenRole::Creator && holder.name == OPERATOR {
        return Err(Code::Invalid.because(format!("the creator name {OPERATOR:?} belongs to the operators")));
    }
    if !matches!(holder.role, TokenRole::Game | TokenRole::Creator) && !holder.regions.is_unscoped() {
        return Err(Code::Invalid.because("only game and creator tokens have regions"));
    }
    Ok(holder)
}

/// This node refuses revoked tokens at once, and the others as soon as the director's bulletin reaches them.
async fn amend(caller: &Caller, request: TokenRequest) -> Answer {
    let tokens = &caller.gateway.config.tokens;
    let named = if let TokenRequest::Revoke { number, .. } = request { Some(number) } else { None };
    let show = |reply| {
        let Reply::Tokens(TokenReply { records, mut revoked }) = reply else { return None };
        tokens.revoke(revoked.iter().copied());
        if revoked.contains(&NOT_KNOWN_LIVE) {
            revoked.retain(|number| *number != NOT_KNOWN_LIVE && Some(*number) != named);
        }
        Some(match records.first() {
            Some(new) => {
                json!({ "token": tokens.token_of(&new.holder, new.number), "id": tokens.format_id(new.number) })
            }
            None => json!({ "revoked": Vec::from_iter(revoked.into_iter().map(|number| tokens.format_id(number))) }),
        })
    };
    caller.change(MAP_OBJECT, op(request), show).await
}

pub async fn make(caller: Caller, body: Body) -> Answer {
    caller.require(Role::Operator, "make tokens")?;
    let (holder, signer) = (checked(caller.json(body).await?)?, caller.gateway.config.tokens.signer());
    amend(&caller, TokenRequest::Make { holder, asker: caller.asker, signer }).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UnlistedHolder {
    role: Option<TokenRole>,
    name: Option<Name>,
    #[serde(default)]
    regions: Regions,
}

pub async fn rotate(caller: Caller, Path(id): Path<String>, body: Body) -> Answer {
    caller.require(Role::Operator, "rotate tokens")?;
    let tokens = &caller.gateway.config.tokens;
    let (number, signer) = (tokens.parse_id(&id)?, tokens.signer());
    let holder = match caller.json(body).await? {
        _ if number == UNLISTED_TOKENS => Err(Code::Invalid.because("rotate unlisted tokens one at a time"))?,
        _ if number == signer => Some(Tokens::root_holder()),
        UnlistedHolder { role: Some(role), name: Some(name), regions } => {
            Some(checked(TokenHolder { role, name, regions })?)
        }
        _ => None,
    };
    amend(&caller, TokenRequest::Rotate { number, holder, asker: caller.asker, signer }).await
}

pub async fn revoke(caller: Caller, Path(id): Path<String>) -> Answer {
    caller.require(Role::Operator, "revoke tokens")?;
    let number = caller.gateway.config.tokens.parse_id(&id)?;
    amend(&caller, TokenRequest::Revoke { number, asker: caller.asker }).await
}

#[derive(Deserialize)]
pub struct After {
    after: Option<String>,
}

pub async fn list(caller: Caller, Query(After { after }): Query<After>) -> Answer<Json<Value>> {
    caller.require(Role::Operator, "list tokens")?;
    let tokens = &caller.gateway.config.tokens;
    let after = after.map(|after| tokens.parse_id(&after)).transpose()?;
    let page = caller.read(MAP_OBJECT, op(TokenRequest::List { after: after.unwrap_or(0) })).await?;
    let Reply::Tokens(TokenReply { records, .. }) = page else { return Err(unexpected().into()) };
    let next = records.get(limits::LIST_PAGE - 1).map(|last| tokens.format_id(last.number));
    let row = |number, holder: TokenHolder, made_by: Option<TokenId>, unix_ms: Option<u64>| {
        let (id, made_by) = (tokens.format_id(number), made_by.map(|maker| tokens.format_id(maker.number)));
        let row = json!({ "id": id, "role": holder.role, "name": holder.name, "made_by": made_by, "unix_ms": unix_ms });
        with_regions(row, &holder.regions)
    };
    let has_root = after.is_none() && !tokens.is_revoked(TokenId::listed(tokens.signer()));
    let root = has_root.then(|| row(tokens.signer(), Tokens::root_holder(), None, None));
    let own = records.into_iter().filter(|record| record.signer == tokens.signer());
    let rows =
        own.map(|TokenRecord { number, holder, made_by, unix_ms, .. }| row(number, holder, made_by, Some(unix_ms)));
    let signer = format!("{:016x}", tokens.signer());
    Ok(Json(json!({ "tokens": Vec::from_iter(root.into_iter().chain(rows)), "next": next, "signer": signer })))
}

pub async fn whoami(caller: Caller) -> Json<Value> {
    let id = caller.gateway.config.tokens.format_id(caller.token_id.number);
    let holder = &caller.holder;
    Json(with_regions(json!({ "role": holder.role, "name": holder.name, "id": id }), &holder.regions))
}

fn with_regions(mut token: Value, regions: &Regions) -> Value {
    if !regions.is_unscoped() {
        token["regions"] = json!(regions);
    }
    token
}
