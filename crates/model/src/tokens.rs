//! The register of tokens, which the director keeps. It holds no secret: only a node can sign a token.
//!
//! A restore must end tokens that no one has a list of. It does so with marks in the list of revoked numbers, which
//! every node already has: one of [`ERAS`], with which each later token's number begins, and then [`RETIRED`].

use crate::creators::BanMarks;
use crate::presence::Regions;
use crate::{Cause, Code, Error, Name, Role, format_name};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// The object that holds the register. It shares the map's region, so one log entry can change both.
pub const TOKENS_OBJECT: &str = "$map:tokens";
/// Revoking this number ends every token that was made before there was a register.
pub const UNLISTED_TOKENS: u64 = u64::MAX;
/// Ends every token but the root token, those of a marked era, and those that are [spared](sparing).
pub const RETIRED: u64 = 1 << 31;
pub const ERAS: std::ops::Range<u64> = RETIRED + 1..u32::MAX as u64;
/// The bits of a token's number that follow its era.
pub const SERIAL_BITS: u32 = 32;

/// The mark that exempts one token from [`RETIRED`].
pub fn sparing(number: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenId {
    pub number: u64,
    /// Whether it was made before there was a register.
    pub is_unlisted: bool,
}

impl TokenId {
    pub fn listed(number: u64) -> TokenId {
        TokenId { number, is_unlisted: false }
    }

    pub fn is_among(self, has: impl Fn(&u64) -> bool) -> bool {
        has(&self.number) || (self.is_unlisted && has(&UNLISTED_TOKENS))
    }

    /// Whether a list of revoked numbers revokes or retires it. `signer` is the root token's number.
    pub fn is_dead(self, signer: u64, has: impl Fn(&u64) -> bool) -> bool {
        let era = self.number >> SERIAL_BITS;
        let is_exempt = || self.number == signer || (ERAS.contains(&era) && has(&era)) || has(&sparing(self.number));
        self.is_among(&has) || (has(&RETIRED) && !is_exempt())
    }
}

/// All that a list of revoked numbers can hold against a token. A gateway passes it on, for the owner to check against its own.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bearer {
    pub id: TokenId,
    pub signer: u64,
    /// Only a creator's token has these.
    pub marks: Option<BanMarks>,
}

impl Bearer {
    pub fn check(self, has: impl Fn(&u64) -> bool) -> Result<(), Error> {
        if self.id.is_dead(self.signer, &has) {
            return Err(revoked_error());
        }
        if self.marks.is_some_and(|marks| marks.counted(has).is_banned()) {
            return Err(revoked_error().reworded("an operator has suspended this token's creator"));
        }
        Ok(())
    }
}

/// It says nothing of an earlier try of the same request.
pub fn revoked_error() -> Error {
    Code::Denied.because("the token has been revoked, or retired by a restore").caused_by(Cause::Revoked)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TokenRole {
    Operator,
    Game,
    Creator,
    /// Reads `/metrics`, and never reaches an owner.
    Metrics,
    Login,
}

impl TokenRole {
    pub const ALL: [TokenRole; 5] =
        [TokenRole::Operator, TokenRole::Game, TokenRole::Creator, TokenRole::Metrics, TokenRole::Login];

    pub fn as_str(self) -> &'static str {
        ["operator", "game", "creator", "metrics", "login"][self as usize]
    }

    pub fn in_world(self) -> Option<Role> {
        [Some(Role::Operator), Some(Role::Game), Some(Role::Creator), None, Some(Role::Login)][self as usize]
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct TokenHolder {
    pub role: TokenRole,
    pub name: Name,
    #[serde(default, skip_serializing_if = "Regions::is_unscoped")]
    pub regions: Regions,
}

impl TokenHolder {
    pub fn new(role: TokenRole, name: Name) -> TokenHolder {
        TokenHolder { role, name, regions: Regions::UNSCOPED }
    }
}

/// The released records have only a role and a name, so in binary the regions follow the name and a space.
impl Serialize for TokenHolder {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.regions.joined() {
            _ if serializer.is_human_readable() => TokenHolder::serialize(self, serializer),
            Some(regions) => (self.role, format_name!("{} {regions}", self.name)).serialize(serializer),
            None => (self.role, &self.name).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for TokenHolder {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<TokenHolder, D::Error> {
        if deserializer.is_human_readable() {
            return TokenHolder::deserialize(deserializer);
        }
        let (role, name) = <(TokenRole, Name)>::deserialize(deserializer)?;
        let Some((name, regions)) = name.split_once(' ') else { return Ok(TokenHolder::new(role, name)) };
        Ok(TokenHolder {
            role,
            name: name.into(),
            regions: Regions::of(regions.split(',')).map_err(de::Error::custom)?,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRecord {
    pub number: u64,
    pub holder: TokenHolder,
    /// Revoking that token revokes this one.
    pub made_by: Option<TokenId>,
    pub unix_ms: u64,
    /// Names the secret that signs it. A backup can bring the record to a cluster where the token is worthless.
    pub signer: u64,
}

/// What is asked of the register. `asker` is the token that an operator showed, if the request came with one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TokenRequest {
    /// A page of records, in order of number.
    List {
        after: u64,
    },
    Make {
        holder: TokenHolder,
        asker: Option<TokenId>,
        signer: u64,
    },
    /// Revokes one token and makes another for its holder. `holder` stands in for a record that is not there.
    Rotate {
        number: u64,
        holder: Option<TokenHolder>,
        asker: Option<TokenId>,
        signer: u64,
    },
    /// Also revokes all that the token made, and that those made. It stops short of the asker.
    Revoke {
        number: u64,
        asker: Option<TokenId>,
    },
    /// Puts back records from a backup.
    Restore(Vec<TokenRecord>),
    /// A page of the revoked tokens' numbers, from this position in their list.
    ListRevoked {
        from: usize,
    },
    /// Puts back, for some tokens that rotations have made, the others that end when they are revoked.
    RestoreWards(Vec<(u64, Vec<u64>)>),
}

impl TokenRequest {
    /// Whether it makes a creator's token that has regions.
    pub fn binds_a_creator(&self) -> bool {
        matches!(self, TokenRequest::Make { holder, .. } | TokenRequest::Rotate { holder: Some(holder), .. }
            if holder.role == TokenRole::Creator && !holder.regions.is_unscoped())
    }

    pub fn has_asker(&self) -> bool {
        matches!(self, TokenRequest::Make { .. } | TokenRequest::Rotate { .. } | TokenRequest::Revoke { .. })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TokenReply {
    /// Those that were listed, or the one that was made.
    pub records: Vec<TokenRecord>,
    pub revoked: Vec<u64>,
}
