//! Which links a channel's bundles set out on.

use super::Station;
use crate::bundle::Target;
use crate::channel::Spread;
use crate::router::Exit;
use crate::{StationId, is_client};

/// Where one copy of a channel's bundles sets out: the link, and the fields of its `Target` that differ by copy.
#[derive(Clone, Copy, PartialEq)]
pub struct Start {
    pub link: usize,
    pub path: u8,
    pub flags: u8,
    pub way: StationId,
}

/// For the first path, the second, and a detour.
pub type Starts = [Option<Start>; 3];

/// A channel's starts while all is well, kept for as long as their exits stay open. It has none until it has found them.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Usual([Option<Kept>; 2]);

/// A `Start`, whose link the exit names.
#[derive(Clone, Copy)]
struct Kept {
    exit: Exit,
    path: u8,
    flags: u8,
    way: StationId,
}

impl Kept {
    #[inline]
    fn start(&self) -> Start {
        Start { link: self.exit.link(), path: self.path, flags: self.flags, way: self.way }
    }
}

impl Usual {
    #[inline]
    pub fn exit_at(&mut self, start: Start) -> Option<&mut Exit> {
        self.0.iter_mut().flatten().find(|kept| kept.start() == start).map(|kept| &mut kept.exit)
    }

    /// If that is its only start.
    pub fn direct_link(&self) -> Option<usize> {
        if let [Some(kept), None] = &self.0 { Some(kept.exit.link()) } else { None }
    }
}

impl Station {
    #[inline]
    pub(super) fn usual_starts(&mut self, key: usize) -> Starts {
        let (class, Usual(kept)) = (self.channels[key].class, &self.usual[key]);
        if kept[0].is_some() && kept.iter().flatten().all(|kept| self.router.is_open(&kept.exit, class)) {
            return [kept[0].map(|it| it.start()), kept[1].map(|it| it.start()), None];
        }
        self.find_usual_starts(key)
    }

    #[cold]
    fn find_usual_starts(&mut self, key: usize) -> Starts {
        let starts = self.starts(key, false);
        let (peer, class) = (self.channels[key].peer, self.channels[key].class);
        // A link that stands in for a missing one may have been drawn by chance, and the next bundle draws again.
        let is_lasting = |&Start { link, path, way, .. }: &Start| {
            let next = if is_client(self.me) || is_client(peer) && way != self.me { way } else { peer };
            self.router.peer(link) == next || self.router.usual_link_towards(next, path.into()) == Some(link)
        };
        let keep = |start: Start| {
            let Start { link, path, flags, way } = start;
            Some(Kept { exit: self.router.new_exit(link, class).filter(|_| is_lasting(&start))?, path, flags, way })
        };
        self.usual[key] = match [starts[0].map(keep), starts[1].map(keep)] {
            [Some(Some(first)), Some(Some(second))] => Usual([Some(first), Some(second)]),
            [Some(Some(only)), None] if self.router.standing_link_to(peer).is_some() => Usual([Some(only), None]),
            _ => Usual::default(),
        };
        starts
    }

    pub(super) fn starts(&mut self, key: usize, is_wide: bool) -> Starts {
        let (me, router, channel) = (self.me, &mut self.router, &mut self.channels[key]);
        let peer = channel.peer;
        let ways =
            if is_client(me) { router.first_hops(peer).map_or([None; 2], |it| it.map(Some)) } else { channel.ways };
        let has_client = is_client(me) || is_client(peer);
        let direct = router.standing_link_to(peer).map(|link| {
            let way = if is_client(me) { peer } else { me };
            Start { link, path: u8::from(ways[1] == Some(way)), flags: 0, way }
        });
        if direct.is_some() && !is_wide {
            return [direct, None, None];
        }
        let [first, second] = [0, 1].map(|path| {
            let (link, flags) = match ways[path] {
                _ if !has_client => router.link_towards(peer, path)?,
                Some(way) if is_client(me) => {
                    (router.link_to(way)?, if ways[0] == ways[1] { Target::FORKS } else { 0 })
                }
                Some(way) if way == me => (router.link_to(peer)?, 0),
                way => router.link_towards(way?, path)?,
            };
            Some(Start { link, path: path as u8, flags, way: ways[path].unwrap_or(0) })
        });
        let is_distinct = first.map(|it| (it.link, it.way)) != second.map(|it| (it.link, it.way));
        let detour = match is_wide {
            true if has_client => direct.filter(|_| ![first, second].contains(&direct)),
            true => {
                let taken = [first, second].map(|start| start.map(|it| it.link));
                let known = channel.detour.and_then(|(machine, flags)| Some((router.link_to(machine)?, flags)));
                let detour = known.or_else(|| router.any_link(taken));
                channel.detour = detour.map(|(link, flags)| (router.peer(link), flags));
                detour.map(|(link, flags)| Start { link, path: 0, flags, way: 0 })
            }
            false => None,
        };
        [first, second.filter(|_| is_distinct), detour.map(|it| Start { flags: it.flags | Target::DETOUR, ..it })]
    }
}

/// `all` has a detour, or a client's second way, where `usual` has not.
#[inline]
pub fn choose(spread: Spread, usual: Starts, all: Starts) -> Starts {
    let first_heard = |heard: u8| (0..3).filter(|copy| heard >> copy & 1 == 1).find_map(|copy| all[copy]);
    let is_unusual = |start: &Start| usual.iter().flatten().all(|it| it.link != start.link);
    match spread {
        Spread::Everywhere => all,
        Spread::Usual { .. } if all == usual => usual,
        Spread::Usual { heard } => [usual[0], usual[1], first_heard(heard).filter(is_unusual)],
        Spread::Path(path) => usual[usize::from(path)].map_or(usual, |start| [Some(start), None, None]),
        Spread::Once { heard } => first_heard(heard).map_or(usual, |start| [Some(start), None, None]),
    }
}
