//! Draws a scenario from a seed. A program calls only later programs, so every chain of calls ends.

use super::program::{A, OBJECTS, Object, Op, Part, Scenario, Target};
use fastrand::Rng;

/// The programs that events ask for, those that they call, and leaves.
const TIERS: [std::ops::Range<usize>; 3] = [0..3, 3..5, 5..8];

struct Author {
    rng: Rng,
    /// With fewer parts and objects in use, more handlers clash.
    parts: usize,
    objects: usize,
    has_routes: bool,
}

impl Author {
    fn part(&mut self) -> Part {
        [Part::P, Part::Q, Part::Items][self.rng.usize(..self.parts)]
    }

    fn object(&mut self) -> Object {
        if self.rng.u8(..6) == 0 { A } else { self.rng.usize(1..self.objects) }
    }

    fn target(&mut self) -> Target {
        match self.rng.u8(..12) {
            0..4 if self.has_routes => Target::Route,
            4 => Target::Hidden(self.object()),
            _ => Target::Named(self.object()),
        }
    }

    /// A line that ends no turn.
    fn plain(&mut self, may_trade: bool) -> Op {
        match self.rng.u8(..15) {
            0..3 => Op::Get(self.part()),
            3..6 => Op::Add(self.part()),
            6 | 7 => Op::View(self.target()),
            8 if may_trade => Op::Trade(self.target()),
            9 => Op::Set(Part::Clock),
            10 | 11 if self.has_routes => Op::Redirect(self.object()),
            _ => Op::Set(self.part()),
        }
    }

    fn callee(&mut self, tier: usize) -> usize {
        let tier = if self.rng.bool() { tier + 1 } else { TIERS.len() - 1 };
        self.rng.usize(TIERS[tier].clone())
    }

    /// A wait, with the lines that belong to it.
    fn wait(&mut self, tier: usize, may_repeat: &mut bool) -> Vec<Op> {
        let letter = match self.rng.u8(..3) {
            0 => Op::Write(self.target()),
            _ => Op::Call(self.target(), self.callee(tier)),
        };
        match self.rng.u8(..16) {
            0 => vec![Op::Sleep],
            1 => vec![Op::Also(self.target(), self.callee(tier)), letter],
            2 => vec![Op::If(self.part(), 1), if self.rng.bool() { Op::Sleep } else { letter }],
            3 | 4 => vec![letter, Op::Rescue(1), self.plain(true)],
            5 if std::mem::take(may_repeat) => vec![self.plain(true), letter, Op::Repeat(2)],
            _ => vec![letter],
        }
    }

    fn program(&mut self, tier: usize) -> Vec<Op> {
        let is_leaf = tier == TIERS.len() - 1;
        let waits = match tier {
            0 => [0, 1, 1, 1, 2, 2][self.rng.usize(..6)],
            1 => [1, 1, 2][self.rng.usize(..3)],
            _ => usize::from(self.rng.u8(..6) == 0),
        };
        let (mut ops, mut may_repeat) = (Vec::new(), true);
        for turn in 0..=waits {
            for _ in 0..self.rng.usize(..=1) + usize::from(waits == 0) {
                ops.push(self.plain(!is_leaf));
            }
            if turn < waits {
                ops.extend(if is_leaf { vec![Op::Sleep] } else { self.wait(tier, &mut may_repeat) });
            }
        }
        ops
    }
}

pub fn generate(seed: u64) -> Scenario {
    let mut rng = Rng::with_seed(seed);
    let (parts, objects, has_routes) = (rng.usize(1..=3), rng.usize(2..=OBJECTS), rng.u8(..3) == 0);
    let mut author = Author { rng: rng.fork(), parts, objects, has_routes };
    let tiers = TIERS.iter().enumerate().flat_map(|(tier, programs)| programs.clone().map(move |_| tier));
    let mut programs = Vec::from_iter(tiers.map(|tier| author.program(tier)));
    // Half of the scenarios have events at other objects too, which are outsiders to `A` and can deadlock with it.
    let has_outsiders = rng.bool();
    let event = |number: usize| {
        let object = if has_outsiders && number > 0 { rng.usize(..objects) } else { A };
        (object, rng.usize(TIERS[0].clone()))
    };
    let events = Vec::from_iter((0..author.rng.usize(2..=3)).map(event));
    let deploy = (rng.u8(..6) == 0).then(|| {
        // A leaf may become one that calls, so long as it calls no leaf that is replaced.
        let (old, new) = (rng.usize(..programs.len()), programs.len());
        let tier = TIERS.iter().position(|tier| tier.contains(&old)).expect("it is in a tier").min(1);
        let fresh = std::iter::repeat_with(|| author.program(tier));
        let calls_old = |op: &Op| matches!(op, Op::Call(_, it) | Op::Also(_, it) if *it == old);
        programs.extend(fresh.filter(|ops| !ops.iter().any(calls_old)).take(1));
        (old, new)
    });
    Scenario {
        programs,
        events,
        routes: [(); OBJECTS].map(|()| author.object()),
        deploy,
        timeouts: u8::from(rng.u8(..4) == 0),
        failovers: u8::from(rng.u8(..4) == 0),
        has_guesses: rng.u8(..3) == 0,
        cut_off: None,
        reaction: None,
        has_client: rng.u8(..3) == 0,
    }
}
