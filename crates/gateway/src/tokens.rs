//! Bearer tokens: `role.name.id.signature`, signed with the cluster's secret so that any node can check one alone.
//!
//! A token's regions follow its name and a `~`. They are in base64, since a shell would expand a `*`.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use lanternfall_model::creators::BanMarks;
use lanternfall_model::presence::Regions;
use lanternfall_model::tokens::{Bearer, ERAS, RETIRED, TokenHolder, TokenId, TokenRole, UNLISTED_TOKENS};
use lanternfall_model::{Cause, Code, Error, Map, OPERATOR, Principal, Set};
use ring::hmac;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, RwLock};
use std::time::{Duration, Instant};

/// The id that the root token shows.
const ROOT_SHOWN: u64 = 0;
/// The id of the nodes' own operator token.
const NODES: u64 = 1;
/// Signed in front of the claims of every token that the register knows. Older tokens lack it.
const LISTED: &str = "listed:";
const VERIFIED_TOKENS: usize = 4_096;

/// What a good token says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    pub holder: Principal,
    pub id: TokenId,
    pub marks: Option<BanMarks>,
}

fn marks_of(holder: &TokenHolder) -> Option<BanMarks> {
    (holder.role == TokenRole::Creator).then(|| BanMarks::of(&holder.name))
}

impl Grant {
    pub(crate) fn new(holder: TokenHolder, id: TokenId) -> Result<Grant, Error> {
        let (marks, TokenHolder { role, name, regions }) = (marks_of(&holder), holder);
        let role = role.in_world().ok_or_else(|| Code::Denied.because("a metrics token can only read /metrics"))?;
        Ok(Grant { holder: Principal { role, name, regions }, id, marks })
    }

    /// The token as the register knows it. What the nodes' own token makes has no maker.
    pub fn asker(&self) -> Option<TokenId> {
        Some(self.id).filter(|id| id.number != NODES)
    }
}

pub struct Tokens {
    key: hmac::Key,
    signer: u64,
    revoked: RwLock<Set<u64>>,
    /// For how many microseconds after `made` that list can be relied on. It is 0 until it first can.
    current_us: AtomicU64,
    made: Instant,
    /// Tokens whose signatures were good, since HTTP shows one with every request.
    verified: Mutex<Map<Box<str>, (TokenHolder, TokenId)>>,
}

impl Tokens {
    pub fn new(secret: &[u8]) -> Tokens {
        let key = hmac::Key::new(hmac::HMAC_SHA256, secret);
        let signer = *hmac::sign(&key, b"signer").as_ref().first_chunk().expect("a tag has 32 bytes");
        let (revoked, verified) = Default::default();
        Tokens {
            key,
            signer: u64::from_le_bytes(signer),
            revoked,
            current_us: u64::MAX.into(),
            made: Instant::now(),
            verified,
        }
    }

    /// From now on, every token that could be revoked gets `refused`, except while the list is vouched for.
    pub fn doubt(&self) {
        self.current_us.store(0, Ordering::Release);
    }

    /// It runs out by itself, since this thread may wake from a pause before the core's does.
    pub fn vouch_for(&self, span: Duration) {
        self.current_us.store((self.made.elapsed() + span).as_micros() as u64, Ordering::Release);
    }

    pub(crate) fn is_current(&self) -> bool {
        u128::from(self.current_us.load(Ordering::Acquire)) > self.made.elapsed().as_micros()
    }

    /// What an owner needs to check the token again. The nodes' own needs no check.
    pub(crate) fn bearer(&self, id: TokenId, marks: Option<BanMarks>) -> Option<Bearer> {
        (id.number != NODES).then_some(Bearer { id, signer: self.signer, marks })
    }

    /// Names the secret. It is also the root token's number, so that a backup which revokes one cluster's root token
    /// spares another's.
    pub fn signer(&self) -> u64 {
        self.signer
    }

    /// A new cluster's first operator token.
    pub fn root(&self) -> String {
        self.sign("", format!("operator.{OPERATOR}.{ROOT_SHOWN:016x}"))
    }

    /// The operator token of a node's own clients. It is written nowhere, and cannot be revoked.
    pub fn nodes(&self) -> String {
        self.token_of(&Tokens::root_holder(), NODES)
    }

    /// The same for a node that asks a seed, which must not take it for one of its own machine's gateways.
    pub fn joiners(&self) -> String {
        self.token_of(&TokenHolder { name: "joiner".into(), ..Tokens::root_holder() }, NODES)
    }

    pub fn root_holder() -> TokenHolder {
        TokenHolder::new(TokenRole::Operator, OPERATOR.into())
    }

    /// The token that nodes show each other. No client can get it, not even an operator.
    pub fn peer(&self) -> String {
        self.sign("", "peer".into())
    }

    pub fn check_peer(&self, token: &str) -> Result<(), Error> {
        match self.verify(token)? {
            ("peer", false) => Ok(()),
            _ => Err(Code::Denied.because("the token is not a node's")),
        }
    }

    /// The token for one of the register's records.
    pub(crate) fn token_of(&self, holder: &TokenHolder, number: u64) -> String {
        let regions = holder.regions.joined().map(|text| format!("~{}", BASE64_URL_SAFE_NO_PAD.encode(text)));
        let regions = regions.unwrap_or_default();
        self.sign(LISTED, format!("{}.{}{regions}.{number:016x}", holder.role.as_str(), holder.name))
    }

    pub fn check(&self, token: &str) -> Result<Grant, Error> {
        self.identify(token).and_then(|(holder, id)| Grant::new(holder, id))
    }

    pub(crate) fn identify(&self, token: &str) -> Result<(TokenHolder, TokenId), Error> {
        // Read first, since the list is filled before it is vouched for.
        self.identify_if(self.is_current(), token)
    }

    /// Makes do with a list that has been current since the node started.
    pub(crate) fn identify_by_old_list(&self, token: &str) -> Result<(TokenHolder, TokenId), Error> {
        self.identify_if(self.current_us.load(Ordering::Acquire) > 0, token)
    }

    /// Makes do with whatever list the node has.
    pub(crate) fn identify_in_doubt(&self, token: &str) -> Result<(TokenHolder, TokenId), Error> {
        self.identify_if(true, token)
    }

    fn identify_if(&self, has_list: bool, token: &str) -> Result<(TokenHolder, TokenId), Error> {
        let (holder, id) = self.read(token)?;
        // An old list is right about a revocation, but a suspension may have ended since.
        self.check_bearer(self.bearer(id, marks_of(&holder).filter(|_| has_list)))?;
        if !has_list && id.number != NODES {
            let why = "this node has just started or is cut off, or waits for `lanternfall found`, and cannot tell which tokens are revoked. If other nodes are down, start them, or run `lanternfall status --credentials FOLDER`";
            return Err(Code::Refused.because(why).caused_by(Cause::CutOff));
        }
        Ok((holder, id))
    }

    pub(crate) fn check_bearer(&self, bearer: Option<Bearer>) -> Result<(), Error> {
        let revoked = self.revoked.read().expect("no holder of the lock panics");
        bearer.map_or(Ok(()), |bearer| bearer.check(|number| revoked.contains(number)))
    }

    /// Fails if the token has been revoked since, or its creator banned.
    pub fn check_again(&self, grant: &Grant) -> Result<(), Error> {
        self.check_bearer(self.bearer(grant.id, grant.marks))
    }

    fn read(&self, token: &str) -> Result<(TokenHolder, TokenId), Error> {
        let mut verified = self.verified.lock().expect("no holder of the lock panics");
        if let Some(known) = verified.get(token) {
            return Ok(known.clone());
        }
        let (claims, is_listed) = self.verify(token)?;
        let (holder, shown) = parse(claims).ok_or_else(|| Code::Denied.because("the token is not a client's"))?;
        let id = TokenId { number: self.number_of(shown), is_unlisted: !is_listed && shown != ROOT_SHOWN };
        if verified.len() >= VERIFIED_TOKENS {
            verified.clear();
        }
        verified.insert(token.into(), (holder.clone(), id));
        Ok((holder, id))
    }

    pub(crate) fn is_revoked(&self, id: TokenId) -> bool {
        self.check_bearer(self.bearer(id, None)).is_err()
    }

    /// Refuses these tokens from now on, on this node.
    pub fn revoke(&self, numbers: impl IntoIterator<Item = u64>) {
        self.revoked.write().expect("no holder of the lock panics").extend(numbers);
    }

    /// A token's id, as the token itself and the API show it.
    pub(crate) fn format_id(&self, number: u64) -> String {
        match number {
            UNLISTED_TOKENS => "unlisted".into(),
            _ => format!("{:016x}", if number == self.signer { ROOT_SHOWN } else { number }),
        }
    }

    pub(crate) fn parse_id(&self, text: &str) -> Result<u64, Error> {
        match u64::from_str_radix(text, 16) {
            _ if text == "unlisted" => Ok(UNLISTED_TOKENS),
            Ok(NODES) => Err(Code::Invalid.because("that is the nodes' own token, which never leaves them")),
            Ok(mark) if mark == RETIRED || ERAS.contains(&mark) => Err(Code::Invalid.because("no token has that id")),
            Ok(shown) if text.len() == 16 && !text.starts_with('+') => Ok(self.number_of(shown)),
            _ => Err(Code::Invalid.because("a token's id is the 16 hex digits before its last dot")),
        }
    }

    fn number_of(&self, shown: u64) -> u64 {
        if shown == ROOT_SHOWN { self.signer } else { shown }
    }

    fn sign(&self, prefix: &str, claims: String) -> String {
        let signature = hmac::sign(&self.key, [prefix, &claims].concat().as_bytes());
        format!("{claims}.{}", BASE64_URL_SAFE_NO_PAD.encode(signature))
    }

    /// The claims, and whether they were signed as listed.
    fn verify<'a>(&self, token: &'a str) -> Result<(&'a str, bool), Error> {
        let (claims, signature) = token.rsplit_once('.').unwrap_or_default();
        let signature = BASE64_URL_SAFE_NO_PAD.decode(signature).unwrap_or_default();
        let fits = |prefix: &&str| hmac::verify(&self.key, [prefix, claims].concat().as_bytes(), &signature).is_ok();
        let prefix = [LISTED, ""].into_iter().find(fits);
        let signed = prefix.map(|prefix| (claims, prefix == LISTED));
        signed.ok_or_else(|| Code::Denied.because(FOREIGN_TOKEN))
    }
}

/// Why a token is refused whose signature does not fit.
pub const FOREIGN_TOKEN: &str = "the token is not one of this cluster's";

/// Reads a token's holder and shown id, without checking it.
pub fn claims_of(token: &str) -> Option<(TokenHolder, u64)> {
    parse(token.rsplit_once('.')?.0)
}

fn parse(claims: &str) -> Option<(TokenHolder, u64)> {
    let (role, rest) = claims.split_once('.')?;
    let (name, id) = rest.rsplit_once('.')?;
    let role = TokenRole::ALL.into_iter().find(|known| known.as_str() == role)?;
    let (name, regions) = match name.split_once('~') {
        Some((name, encoded)) => (name, parse_regions(encoded)?),
        None => (name, Regions::UNSCOPED),
    };
    Some((TokenHolder { role, name: name.into(), regions }, u64::from_str_radix(id, 16).ok()?))
}

fn parse_regions(encoded: &str) -> Option<Regions> {
    Regions::of(String::from_utf8(BASE64_URL_SAFE_NO_PAD.decode(encoded).ok()?).ok()?.split(',')).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::Role;

    #[test]
    fn a_token_works_until_it_is_changed_or_revoked() {
        let tokens = Tokens::new(b"secret");
        let token = tokens.token_of(&TokenHolder::new(TokenRole::Creator, "ann.b".into()), 77);
        let holder = Principal::new(Role::Creator, "ann.b".into());
        assert_eq!(
            tokens.check(&token),
            Ok(Grant { holder, id: TokenId::listed(77), marks: Some(BanMarks::of("ann.b")) })
        );
        assert!(tokens.check(&token.replace("creator", "operator")).is_err());
        assert!(tokens.check(&format!("{LISTED}{token}")).is_err());
        assert!(Tokens::new(b"another").check(&token).is_err());
        tokens.revoke([77]);
        assert!(tokens.check(&token).is_err());
    }

    #[test]
    fn an_old_list_denies_a_revoked_token_but_cannot_tell_whether_a_suspension_has_ended() {
        let tokens = Tokens::new(b"secret");
        let [suspended, revoked] =
            [77, 78].map(|id| tokens.token_of(&TokenHolder::new(TokenRole::Creator, "ann".into()), id));
        tokens.revoke([78, BanMarks::of("ann").next()]);
        let codes = || [&suspended, &revoked].map(|token| tokens.check(token).unwrap_err().code);
        assert_eq!(codes(), [Code::Denied, Code::Denied]);
        tokens.doubt();
        assert_eq!(codes(), [Code::Refused, Code::Denied]);
    }

    #[test]
    fn nodes_and_clients_cannot_pass_for_each_other() {
        let tokens = Tokens::new(b"secret");
        assert_eq!(tokens.check(&tokens.root()).unwrap().holder, Principal::operator());
        assert_eq!(tokens.check_peer(&tokens.peer()), Ok(()));
        assert!(tokens.check_peer(&tokens.root()).is_err());
        assert!(tokens.check_peer(&tokens.nodes()).is_err());
        assert!(tokens.check(&tokens.peer()).is_err());
    }

    #[test]
    fn no_revocation_reaches_the_nodes_own_token_or_another_clusters_root() {
        let [tokens, others] = [b"secret", b"others"].map(|secret| Tokens::new(secret));
        for each in [&tokens, &others] {
            each.revoke([NODES, UNLISTED_TOKENS, tokens.signer()]);
        }
        assert!(tokens.check(&tokens.root()).is_err());
        assert!(tokens.check(&tokens.nodes()).is_ok() && others.check(&others.root()).is_ok());
    }
}
