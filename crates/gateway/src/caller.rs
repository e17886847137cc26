//! What every request shares: its token, deadline, key and body, and its way to an owner.

use crate::failure::{Answer, Failure};
use crate::uploads::{BODY_TIMEOUT, Upload, broken_off};
use crate::{Gateway, Grant, keys};
use axum::Json;
use axum::body::Body;
use axum::extract::FromRequestParts;
use axum::http::{HeaderMap, StatusCode, Uri, header, request::Parts};
use axum::response::IntoResponse;
use futures_util::future::poll_immediate;
use lanternfall_api::{DEFAULT_TIMEOUT_MS as TIMEOUT_MS, owners_share_ms, timeout_ms_of};
pub use lanternfall_api::{parse_object, unexpected, without_bom};
use lanternfall_client::{Call, Client};
use lanternfall_model::protocol::{Admin, Extra, Key, Op, Order, Reply};
use lanternfall_model::tokens::{Bearer, TokenHolder, TokenId};
use lanternfall_model::{Code, Error, Name, Principal, Role};
use serde::de::DeserializeOwned;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_64;

/// A node that has been held up needs a moment to learn of revocations. A request waits this long, or half its time.
const DOUBT_WAIT: Duration = Duration::from_secs(1);
const DOUBT_POLL: Duration = Duration::from_millis(10);
/// Any text, which makes a holder's requests one client's, through any connections and nodes.
pub const CLIENT_HEADER: &str = "lanternfall-client";

/// A request whose token is good.
pub struct Caller {
    pub gateway: Arc<Gateway>,
    pub holder: Principal,
    pub token_id: TokenId,
    pub bearer: Option<Bearer>,
    pub asker: Option<TokenId>,
    pub key: Option<Key>,
    pub order: Order,
    stay: Option<u64>,
    timeout_ms: Option<u32>,
    upload: OnceLock<Box<Upload>>,
}

impl FromRequestParts<Arc<Gateway>> for Caller {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Answer<Caller> {
        Caller::of(&parts.uri, &parts.headers, gateway).await
    }
}

/// For what must work on a node that is cut off.
pub fn identify_by_old_list(headers: &HeaderMap, gateway: &Gateway) -> Answer<(TokenHolder, TokenId)> {
    identify(headers, |token| gateway.config.tokens.identify_by_old_list(token))
}

/// For what must work on a node that has had no current list of revocations since it started.
pub fn identify_in_doubt(headers: &HeaderMap, gateway: &Gateway) -> Answer<(TokenHolder, TokenId)> {
    identify(headers, |token| gateway.config.tokens.identify_in_doubt(token))
}

fn identify<T>(headers: &HeaderMap, check: impl FnOnce(&str) -> Result<T, Error>) -> Answer<T> {
    bearer_token(headers)
        .ok_or_else(|| Code::Denied.because("send a token, as `Authorization: Bearer TOKEN`"))
        .and_then(check)
        .map_err(|error| match error.code {
            Code::Denied => Failure { status: StatusCode::UNAUTHORIZED, error },
            _ => error.into(),
        })
}

fn bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

impl Caller {
    pub async fn of(uri: &Uri, headers: &HeaderMap, gateway: &Arc<Gateway>) -> Answer<Caller> {
        let timeout_ms = timeout_ms_of(uri);
        let patience = Duration::from_millis(timeout_ms.clone().ok().flatten().unwrap_or(TIMEOUT_MS).into());
        let mut began = None;
        let (holder, token_id) = loop {
            match identify(headers, |token| gateway.config.tokens.identify(token)) {
                Err(failure)
                    if failure.error.code == Code::Refused
                        && gateway.reach.check().is_ok()
                        && began.get_or_insert_with(Instant::now).elapsed() < DOUBT_WAIT.min(patience / 2) =>
                {
                    tokio::time::sleep(DOUBT_POLL).await
                }
                outcome => break outcome?,
            }
        };
        let grant = Grant::new(holder, token_id)?;
        let timeout_ms = timeout_ms?;
        let left_after =
            |began: Instant| timeout_ms.unwrap_or(TIMEOUT_MS).saturating_sub(began.elapsed().as_millis() as u32).max(1);
        let timeout_ms = began.map(left_after).or(timeout_ms);
        let key = headers.get(keys::HEADER).map(|key| keys::parse(key.as_bytes())).transpose()?;
        let caller = Caller {
            gateway: gateway.clone(),
            bearer: gateway.config.tokens.bearer(grant.id, grant.marks),
            asker: grant.asker(),
            holder: grant.holder,
            token_id: grant.id,
            key,
            order: Order::None,
            stay: None,
            timeout_ms,
            upload: OnceLock::new(),
        };
        Ok(match headers.get(CLIENT_HEADER) {
            Some(name) => caller.for_client(xxh3_64(name.as_bytes())),
            None => caller,
        })
    }

    /// Gives its requests a client's order among all with this number, once the world's format has that.
    pub fn for_client(self, number: u64) -> Caller {
        let is_spoken = self.client().map().format.orders_gateways_clients();
        Caller { order: if is_spoken { Order::OfClient(number) } else { Order::None }, ..self }
    }

    pub fn timeout_ms(&self) -> u32 {
        self.timeout_ms.unwrap_or(TIMEOUT_MS)
    }

    pub fn left_ms(&self, began: Instant) -> u32 {
        self.timeout_ms().saturating_sub(began.elapsed().as_millis() as u32).max(1)
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms().into())
    }

    /// For what the gateway does itself. Owners check the rest. Operators always may.
    pub fn require(&self, role: Role, action: &str) -> Result<(), Error> {
        lanternfall_api::require(&self.holder, role, action)
    }

    pub async fn body(&self, body: Body) -> Result<Vec<u8>, Error> {
        let mut read = pin!(self.gateway.uploads.read(&self.holder, body));
        // Most bodies have come with their heads, and need no timer.
        let (bytes, upload) = match poll_immediate(&mut read).await {
            Some(outcome) => outcome?,
            None => Box::pin(tokio::time::timeout(BODY_TIMEOUT, read)).await.map_err(|_| broken_off())??,
        };
        _ = upload.map(|upload| self.upload.set(upload));
        self.check_token().map(|()| bytes)
    }

    /// For a request that has been open for a while.
    pub fn check_token(&self) -> Result<(), Error> {
        self.gateway.config.tokens.check_bearer(self.bearer)
    }

    /// Reads a JSON object, whatever the `Content-Type` says. An empty body is an empty object.
    pub async fn json<T: DeserializeOwned>(&self, body: Body) -> Result<T, Error> {
        lanternfall_api::parse_body(&self.body(body).await?)
    }

    /// Frees the body's room, for a request that goes on to be a stream.
    pub fn without_body(self) -> Caller {
        Caller { upload: OnceLock::new(), ..self }
    }

    /// For an operator who works on this creator's things.
    pub fn as_creator(&self, creator: &Name) -> Caller {
        let is_own = self.holder.creator() == Some(creator.as_str());
        let holder = if is_own { self.holder.clone() } else { Principal::new(Role::Creator, creator.clone()) };
        Caller { gateway: self.gateway.clone(), holder, key: None, upload: OnceLock::new(), ..*self }
    }

    /// The caller of one line of this batch, which has so many bytes.
    pub fn for_line(&self, key: Option<Key>, timeout_ms: Option<u32>, bytes: usize) -> Result<Caller, Error> {
        let upload = self.gateway.uploads.keep(&self.holder, bytes)?.map(OnceLock::from).unwrap_or_default();
        let (gateway, holder, timeout_ms) = (self.gateway.clone(), self.holder.clone(), timeout_ms.or(self.timeout_ms));
        Ok(Caller { gateway, holder, key, timeout_ms, upload, ..*self })
    }

    pub fn in_stay(self, stay: Option<u64>) -> Caller {
        Caller { stay, ..self }
    }

    pub fn call(&self, object: &str, op: Op) -> Call {
        let timeout_ms = self.timeout_ms.map(owners_share_ms);
        // The register checks its asker itself, after the key. So a token that has ended itself still hears the outcome.
        let is_checked = matches!(&op, Op::Admin(admin) if matches!(&**admin, Admin::Tokens(it) if it.has_asker()));
        let bearer = self.bearer.filter(|_| !is_checked);
        let acting_for = Some(self.holder.clone());
        let extra = Extra { acting_for, bearer, timeout_ms, stay: self.stay, order: self.order, ..Extra::default() };
        Call { object: object.into(), op, extra: Some(Box::new(extra)), timeout_ms: self.timeout_ms() }
    }

    pub fn client(&self) -> &Client {
        self.gateway.sessions.shared(self.holder.role)
    }

    /// For a new stream, whose unread updates count towards its holder's.
    pub fn client_for_stream(&self) -> Result<Client, Error> {
        Ok(self.client().with_share(self.gateway.unread.admit(&self.holder)?))
    }

    /// Counts a large body for the shard that its request will wait for.
    fn count_body(&self, object: &str) -> Result<(), Error> {
        self.upload.get().map_or(Ok(()), |upload| upload.wait_for(self.client().map().shard_of(object).id))
    }

    /// Also for a change that is safe to repeat.
    pub async fn read(&self, object: &str, op: Op) -> Result<Reply, Error> {
        self.ask(self.call(object, op)).await
    }

    pub async fn ask(&self, call: Call) -> Result<Reply, Error> {
        self.count_body(&call.object)?;
        self.gateway.sessions.ask(self.holder.role, call, false).await.0
    }

    /// Makes a change under the caller's key or a new one, and answers with what `show` makes of the reply.
    pub async fn change<T: serde::Serialize>(
        &self,
        object: &str,
        op: Op,
        show: impl FnOnce(Reply) -> Option<T>,
    ) -> Answer {
        let (outcome, made_key) = self.apply(object, op, show).await;
        let header = made_key.map(|key| [(keys::HEADER, keys::format(&key))]);
        Ok((header, outcome.map(Json).map_err(Failure::from)).into_response())
    }

    /// Gives a change's outcome, and the key that was made for it if that key keeps the outcome.
    pub async fn apply<T>(
        &self,
        object: &str,
        op: Op,
        show: impl FnOnce(Reply) -> Option<T>,
    ) -> (Result<T, Error>, Option<Key>) {
        if let Err(error) = self.count_body(object) {
            return (Err(error), None);
        }
        let call = self.key.iter().cloned().fold(self.call(object, op), Call::key);
        let (outcome, made_key) = self.gateway.sessions.ask(self.holder.role, call, self.key.is_none()).await;
        let is_kept = self.key.is_none() && !matches!(outcome, Ok(Reply::Unchanged { .. }));
        let made_key = is_kept.then(|| made_key.unwrap_or_else(keys::unused));
        (outcome.and_then(|reply| show(reply).ok_or_else(unexpected)), made_key)
    }
}
