//! Bearer tokens: `role.name.id.signature`, signed with the cluster's secret so that any node can check one alone.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use lanternfall_model::{Code, Error, OPERATOR, Principal, Role, Set, check_name};
use ring::hmac;
use std::sync::RwLock;

const ROLES: [(Role, &str); 3] = [(Role::Operator, "operator"), (Role::Game, "game"), (Role::Creator, "creator")];
/// The id of the tokens that come from the secret alone. They cannot be revoked, because the nodes use them.
const ROOT_ID: u64 = 0;

/// What a good token says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    pub holder: Principal,
    pub id: u64,
}

pub struct Tokens {
    key: hmac::Key,
    revoked: RwLock<Set<u64>>,
}

impl Tokens {
    pub fn new(secret: &[u8]) -> Tokens {
        Tokens { key: hmac::Key::new(hmac::HMAC_SHA256, secret), revoked: RwLock::default() }
    }

    /// The cluster's own operator token, which is the same on every node and at every start.
    pub fn root(&self) -> String {
        self.sign(format!("operator.{OPERATOR}.{ROOT_ID:016x}"))
    }

    /// The token that nodes show each other. No client can get it, not even an operator.
    pub fn peer(&self) -> String {
        self.sign("peer".into())
    }

    pub fn check_peer(&self, token: &str) -> Result<(), Error> {
        if self.verify(token)? == "peer" { Ok(()) } else { Err(Code::Denied.because("the token is not a node's")) }
    }

    /// A new token, with its id.
    pub fn issue(&self, holder: &Principal) -> Result<(String, u64), Error> {
        check_name("token holder", &holder.name)?;
        if holder.role == Role::Creator && holder.name == OPERATOR {
            return Err(Code::Invalid.because(format!("the creator name {OPERATOR:?} belongs to the operators")));
        }
        let (_, role) = ROLES.iter().find(|(role, _)| *role == holder.role).expect("every role is listed");
        let id = getrandom::u64().expect("the system has randomness").max(ROOT_ID + 1);
        Ok((self.sign(format!("{role}.{}.{id:016x}", holder.name)), id))
    }

    pub fn check(&self, token: &str) -> Result<Grant, Error> {
        let grant = parse(self.verify(token)?).ok_or_else(|| Code::Denied.because("the token is not a client's"))?;
        if self.is_revoked(grant.id) {
            return Err(Code::Denied.because("the token has been revoked"));
        }
        Ok(grant)
    }

    pub fn is_revoked(&self, id: u64) -> bool {
        id != ROOT_ID && self.revoked.read().expect("no holder of the lock panics").contains(&id)
    }

    /// Refuses these tokens from now on, on this node.
    pub fn revoke(&self, ids: impl IntoIterator<Item = u64>) {
        self.revoked.write().expect("no holder of the lock panics").extend(ids);
    }

    fn sign(&self, claims: String) -> String {
        let signature = BASE64_URL_SAFE_NO_PAD.encode(hmac::sign(&self.key, claims.as_bytes()));
        format!("{claims}.{signature}")
    }

    fn verify<'a>(&self, token: &'a str) -> Result<&'a str, Error> {
        let signed = token.rsplit_once('.').filter(|(claims, signature)| {
            let signature = BASE64_URL_SAFE_NO_PAD.decode(signature).unwrap_or_default();
            hmac::verify(&self.key, claims.as_bytes(), &signature).is_ok()
        });
        signed.map(|(claims, _)| claims).ok_or_else(|| Code::Denied.because("the token is not one of this cluster's"))
    }
}

/// Reads a token's id, as `POST /v1/tokens` gave it.
pub fn revocable_id(text: &str) -> Result<u64, Error> {
    match u64::from_str_radix(text, 16) {
        Ok(ROOT_ID) => Err(Code::Invalid.because("the cluster's own token changes only with its credentials")),
        Ok(id) if text.len() == 16 => Ok(id),
        _ => Err(Code::Invalid.because("a token's id is the 16 hex digits before its last dot")),
    }
}

fn parse(claims: &str) -> Option<Grant> {
    let (role, rest) = claims.split_once('.')?;
    let (name, id) = rest.rsplit_once('.')?;
    let (role, _) = ROLES.into_iter().find(|(_, text)| *text == role)?;
    Some(Grant { holder: Principal { role, name: name.into() }, id: u64::from_str_radix(id, 16).ok()? })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn creator(name: &str) -> Principal {
        Principal { role: Role::Creator, name: name.into() }
    }

    #[test]
    fn a_token_works_until_it_is_changed_or_revoked() {
        let tokens = Tokens::new(b"secret");
        let (token, id) = tokens.issue(&creator("ann.b")).unwrap();
        assert_eq!(tokens.check(&token), Ok(Grant { holder: creator("ann.b"), id }));
        assert!(tokens.check(&token.replace("creator", "operator")).is_err());
        assert!(Tokens::new(b"another").check(&token).is_err());
        tokens.revoke([id]);
        assert!(tokens.check(&token).is_err());
    }

    #[test]
    fn nodes_and_clients_cannot_pass_for_each_other() {
        let tokens = Tokens::new(b"secret");
        assert_eq!(tokens.check(&tokens.root()).unwrap().holder, Principal::operator());
        assert_eq!(tokens.check_peer(&tokens.peer()), Ok(()));
        assert!(tokens.check_peer(&tokens.root()).is_err());
        assert!(tokens.check(&tokens.peer()).is_err());
        assert!(tokens.issue(&creator(OPERATOR)).is_err());
        assert!(tokens.issue(&creator("a/b")).is_err());
    }
}
