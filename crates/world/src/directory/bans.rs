//! The director's part in bans. The marks among the revocations decide, and the object [`BANS_ID`] only names their creators.

use lanternfall_model::creators::{BANS_OBJECT, BanMarks, check_bannable};
use lanternfall_model::directory::Revocations;
use lanternfall_model::{Code, Error, Name, Packed, limits};

pub const BANS_ID: Name = Name::new_static(BANS_OBJECT);

/// The state of that object: a field for each banned creator.
pub struct Bans(pub Packed);

/// What an order still has to change. One that is repeated changes nothing.
pub struct BanChange {
    pub mark: Option<u64>,
    pub patch: Option<Packed>,
}

impl Bans {
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.fields().filter_map(|(name, _)| str::from_utf8(name).ok())
    }

    pub fn page(&self, after: &str) -> Vec<Name> {
        self.names().filter(|name| *name > after).take(limits::LIST_PAGE).map(Name::from).collect()
    }

    pub fn change(&self, creator: &str, is_banned: bool, revoked: &Revocations) -> Result<BanChange, Error> {
        check_bannable(creator)?;
        let (is_named, most) = (!self.0.field(creator.as_bytes()).is_empty(), limits::BANNED_CREATORS);
        if is_banned && !is_named && self.0.fields().count() >= most {
            return Err(Code::Limit.because(format!("{most} creators may be suspended at once")));
        }
        let marks = BanMarks::of(creator).counted(|mark| revoked.contains(mark));
        let field = if is_banned { Packed::build(|writer| writer.bool(true)) } else { Packed::NIL };
        Ok(BanChange {
            mark: (marks.is_banned() != is_banned).then(|| marks.next()),
            patch: (is_named != is_banned).then(|| Packed::map([(creator, field)])),
        })
    }
}
