//! Draws scenarios from seeds: new ones, and named cases with a few lines changed.

use crate::hold::cases;
use crate::hold::program::Op::{self, *};
use crate::hold::program::{A, Ask, B, C, OBJECTS, Scenario, X, Y};
use crate::hold::spec::Rule;
use fastrand::Rng;

/// Lines drawn evenly would seldom meet, so each scenario keeps to a theme. A letter stands for a kind of line in `line`.
type Theme = &'static str;
const DRAFTS: Theme = "ggppssvvfffnnttiuxw";
const CALLS: Theme = "ggppsscccwwfozl";
const TIMERS: Theme = "ggpsaabbqftczw";
const ANYTHING: Theme = "ggppsvfnttiuxwcczaqoeblmkyj";
const GOODS: Theme = "gpmmmkkkffttiuxwc";
const REPLIES: Theme = "ggpsvvfyyyjawc";
/// A handler of this theme ends in a letter.
const BELLS: Theme = "ggpsvvfitwwcc";
const SENDS: Theme = "ggpsfeeewccx";
/// A handler of these two mostly has a letter in the middle.
const SHARERS: Theme = "gggppsddvnftiwc";
const PLAIN: Theme = "gggppssddddiuxnaqe";
const THEMES: [Theme; 13] =
    [DRAFTS, CALLS, TIMERS, ANYTHING, BELLS, SENDS, GOODS, REPLIES, SHARERS, SHARERS, SHARERS, PLAIN, PLAIN];

/// Returns the strictest rule that the scenario must keep. Every sixth must keep `Rule::Alone`, which chance gives seldom.
pub fn generate(seed: u64) -> (Scenario, Rule) {
    let mut author = Author { rng: Rng::with_seed(seed), programs: Vec::new() };
    loop {
        let scenario = if seed % 3 == 2 { author.vary_a_case() } else { author.scenario() };
        let scenario = Scenario { is_guessing: author.rng.bool() && !scenario.is_misproved, ..scenario };
        if hides_overlap(&scenario) {
            return (scenario, Rule::Alone);
        } else if seed % 6 != 1 {
            return (scenario, Rule::AsWritten);
        }
    }
}

/// Whether no one is placed to tell that handlers overlap. Clients ask only A, and never read. No leaf looks outside.
/// After an effect, plain code takes no view, and counts no field that has another use.
fn hides_overlap(scenario: &Scenario) -> bool {
    let (ops, asks) = (|| scenario.programs.iter().flatten(), || scenario.clients.iter().flatten());
    let has_other_use = |field| {
        ops().any(|op| matches!(*op, Get(it) | Put(it) | Set(it, _) if it == field))
            || asks().any(|ask| matches!(*ask, Ask::Write(_, it, _) if it == field))
    };
    let lands_late = |lines: &Vec<Op>| {
        let mut rest = lines.iter().skip_while(|op| !matches!(op, Write(..) | Call(..) | Trade | Redeem | Sleep));
        rest.any(|op| op.is_read() || matches!(*op, Add(field) if has_other_use(field)))
    };
    let looks = |op: &Op| matches!(op, View(_) | Fresh(_) | Now | Sleep);
    let is_witness = |op: &Op| match *op {
        Send(..) | Open(..) | Both(..) | After(_) | Also(_) | Inquire(..) => true,
        // A passer may find the purse emptied by the holder's callee.
        Call(_, callee) if scenario.programs[callee].contains(&Trade) => true,
        Call(_, callee) => scenario.is_leaf(callee) && scenario.programs[callee].iter().any(looks),
        _ => false,
    };
    let is_troubled = scenario.is_redeployed
        || scenario.is_misproved
        || scenario.timeouts > 0
        || scenario.watch.is_some()
        || scenario.start.is_some();
    let shows = ops().any(is_witness) || (scenario.is_plain && scenario.programs.iter().any(lands_late));
    !is_troubled && !shows && asks().all(|ask| matches!(ask, Ask::Run(A, _) | Ask::Write(A, ..)))
}

struct Author {
    rng: Rng,
    programs: Vec<Vec<Op>>,
}

impl Author {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    fn one_in(&mut self, count: u8) -> bool {
        self.rng.u8(..count) == 0
    }

    /// A mostly deals with B, and the others with A.
    fn partner_of(&mut self, object: usize) -> usize {
        if object == A { self.pick(&[B, B, B, C]) } else { self.pick(&[A, A, A, B + C - object]) }
    }

    /// `depth` is how many calls or sends lead to the line.
    fn line(&mut self, object: usize, depth: usize, theme: Theme) -> Op {
        let (other, field, value) = (self.partner_of(object), self.pick(&[X, X, Y]), self.rng.i8(1..4));
        let kind = self.pick(theme.as_bytes());
        let mut program_at = |object| self.program(object, depth + 1, theme);
        match kind {
            b'p' => Put(field),
            b's' => Set(field, value - 1),
            b'd' => Add(field),
            b'v' => View(other),
            b'f' => Fresh(other),
            b'n' => Now,
            b't' => Trade,
            b'i' => StopIf,
            b'u' => StopUnless,
            b'x' => Fail,
            b'z' => Sleep,
            b'w' => Write(other, field, value),
            b'q' => Cancel,
            b'm' => Mint,
            b'k' => Burn,
            b'j' => CancelReplies,
            b'y' if depth == 0 => Inquire(other, program_at(other), program_at(object)),
            b'a' if depth == 0 => After(program_at(object)),
            b'b' if depth == 0 => Also(program_at(object)),
            b'l' if depth == 0 => Both(program_at((object + 1) % OBJECTS), program_at((object + 2) % OBJECTS)),
            b'e' if depth < 2 => Send(other, program_at(other)),
            b'c' if depth < 2 => Call(other, program_at(other)),
            b'o' if depth < 2 => Open(other, program_at(other)),
            _ => Get(field),
        }
    }

    fn lines(&mut self, object: usize, depth: usize, theme: Theme, most: usize) -> Vec<Op> {
        (0..self.rng.usize(1..=most)).map(|_| self.line(object, depth, theme)).collect()
    }

    fn program(&mut self, object: usize, depth: usize, theme: Theme) -> usize {
        let may_share = matches!(theme, SHARERS | PLAIN) && !self.one_in(5);
        let lines = match depth {
            0 if theme == BELLS => [self.lines(object, 0, theme, 3), vec![self.letter(object)]].concat(),
            0 if may_share => {
                let before = if self.one_in(6) { Vec::new() } else { self.lines(object, 0, theme, 2) };
                let after = self.pick(&[PLAIN, PLAIN, PLAIN, SHARERS]);
                [before, vec![self.letter(object)], self.lines(object, 1, after, 2)].concat()
            }
            0 => self.lines(object, 0, theme, 4),
            _ => self.lines(object, depth, theme, 2),
        };
        self.programs.push(lines);
        self.programs.len() - 1
    }

    fn letter(&mut self, object: usize) -> Op {
        let other = self.partner_of(object);
        match self.rng.bool() {
            true => Write(other, self.pick(&[X, Y]), self.rng.i8(1..4)),
            false => Call(other, self.program(other, 2, DRAFTS)),
        }
    }

    fn plain_request(&mut self) -> Ask {
        match self.rng.u8(..7) {
            0 | 1 => Ask::Write(B, self.pick(&[X, X, Y]), 4),
            2 => Ask::Write(A, self.pick(&[X, Y]), 5),
            3 | 4 => Ask::Read(self.pick(&[A, B])),
            5 => Ask::Fund,
            _ => Ask::Tick,
        }
    }

    fn scenario(&mut self) -> Scenario {
        let theme = self.pick(&THEMES);
        let is_for_sharers = matches!(theme, SHARERS | PLAIN);
        let mut scenario = Scenario {
            coins: self.rng.u8(..3),
            patience: self.rng.u8(..2),
            is_plain: !self.one_in(if is_for_sharers { 6 } else { 2 }),
            is_keyed: self.rng.bool(),
            is_misproved: is_for_sharers && self.one_in(12),
            ..Scenario::default()
        };
        self.add_clients(&mut scenario, theme);
        match self.rng.u8(..14) {
            0 | 1 => scenario.lagging = vec![A, B],
            2..6 => {
                let object = self.pick(&[A, A, B]);
                (scenario.lagging, scenario.failover) = (vec![object], Some(object));
            }
            6..10 => scenario.timeouts = 1,
            10 => scenario.is_redeployed = true,
            11 => {
                let program = self.program(A, 1, theme);
                self.programs[program].insert(0, View(B));
                scenario.watch = Some(program);
            }
            _ => {}
        }
        if theme == GOODS && self.rng.bool() {
            scenario.clients.push(vec![Ask::Discard(A)]);
        }
        if self.one_in(8) {
            let object = self.pick(&[A, B, B]);
            scenario.start = Some((object, self.program(object, 1, CALLS)));
        }
        scenario.unknown = self.one_in(3).then_some(B);
        scenario.has_no_avatar = scenario.is_piped && self.one_in(3);
        Scenario { programs: std::mem::take(&mut self.programs), ..scenario }
    }

    fn add_clients(&mut self, scenario: &mut Scenario, theme: Theme) {
        let first = self.program(A, 0, theme);
        let rival_at = if self.one_in(if matches!(theme, CALLS | SENDS) { 2 } else { 4 }) { B } else { A };
        let mut second = Vec::from_iter((0..self.rng.usize(..3)).map(|_| self.plain_request()));
        let place = self.rng.usize(..second.len() + 2).min(second.len());
        second.insert(place, Ask::Run(rival_at, self.program(rival_at, 0, theme)));
        scenario.clients = vec![vec![Ask::Run(A, first)], second];
        match self.rng.u8(..6) {
            0 => scenario.clients.push(vec![self.plain_request(), self.plain_request()]),
            1 => scenario.clients.push(vec![Ask::Run(A, self.program(A, 1, theme))]),
            2 => {
                // A client's plain request may pass its own event while that waits for another object.
                let waits =
                    |op: &Op| matches!(op, View(_) | Fresh(_) | Trade | Redeem | Call(..) | Write(..) | Both(..));
                let kinds = if self.programs[first].iter().any(waits) { 1 } else { 3 };
                let later = match self.rng.u8(..kinds) {
                    0 => Ask::Run(A, self.program(A, 1, theme)),
                    1 => Ask::Write(A, self.pick(&[X, Y]), 6),
                    _ => Ask::Read(A),
                };
                scenario.clients[0].push(later);
                scenario.is_piped = true;
            }
            _ => {}
        }
    }

    /// The named cases lie where chance seldom gets, so their neighbours are worth a look.
    fn vary_a_case(&mut self) -> Scenario {
        let named = [cases::mistakes(), cases::served_circles(), cases::circles_that_conflict()].into_iter().flatten();
        let mut named = Vec::from_iter(named.map(|case| case.scenario).filter(|scenario| !scenario.is_piped));
        let mut scenario = named.swap_remove(self.rng.usize(..named.len()));
        self.programs = std::mem::take(&mut scenario.programs);
        let as_event = |ask: &Ask| if let Ask::Run(object, program) = *ask { Some((object, program)) } else { None };
        let events = Vec::from_iter(scenario.clients.iter().flatten().filter_map(as_event));
        for _ in 0..self.rng.usize(1..4) {
            let (object, program) = self.pick(&events);
            self.vary_a_line(object, program);
        }
        scenario.coins = scenario.coins.max(self.rng.u8(..2));
        scenario.patience = self.rng.u8(..2);
        scenario.is_plain |= self.rng.bool();
        match self.rng.u8(..6) {
            0 => scenario.failover = Some(self.pick(&[A, B])),
            1 => scenario.timeouts = 1,
            _ => {}
        }
        Scenario { programs: std::mem::take(&mut self.programs), ..scenario }
    }

    /// Adds or replaces a line of the program, or of its first callee.
    fn vary_a_line(&mut self, object: usize, program: usize) {
        let as_callee = |op: &Op| if let Call(other, callee) = *op { Some((other, callee)) } else { None };
        let callee = self.programs[program].iter().find_map(as_callee);
        let (object, program) = callee.filter(|_| self.one_in(3)).unwrap_or((object, program));
        let depth = self.rng.usize(1..3);
        let (line, length) = (self.line(object, depth, ANYTHING), self.programs[program].len());
        let (at, is_full) = (self.rng.usize(..=length), length > 5);
        if at < length && (is_full || self.one_in(3)) {
            self.programs[program][at] = line;
        } else if !is_full {
            self.programs[program].insert(at, line);
        }
    }
}
