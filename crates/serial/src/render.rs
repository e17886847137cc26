//! Writes a market's handlers as Luau.
//!
//! The trail is kept in locals, with operators and one call for a note. A function for it would be code that the whitelist
//! cannot see into, so no handler would be plain.

use crate::lines::{
    APPLES, Act, CARDS, COINS, Deal, GOODS, HIGHEST_PRICE, LOCALS, Letter, Line, MARKS, Other, Place, QUEUE, SCORES,
    Style, Sum, TALLIES, TIMERS, Test, Voice, Way, flatten,
};
use crate::market::Market;

const LOCAL_NAMES: [&str; LOCALS] = ["a", "b", "c"];
const CAST: &str = "local common, book, buyer = visit.common, visit.here.book, visit.here.buyer";
/// `told` is what the book has been sent, and `news` the rest. `at` is the last line that could raise.
const TRAIL: &str = r#"local told, news, acts, noting, at, a, b, c = "", "", visit.acts, false, 0, 0, 0, 0"#;
const REPORT: &str = r#""<" .. visit.run .. " 0 " .. #told + #news .. ":" .. told .. news .. ">""#;
const NOTE: &str = r#"if acts then noting = true; world.send(book, "write_down", "<" .. visit.run .. " " .. #told .. " " .. #news .. ":" .. news .. ">"); told, news, noting = told .. news, "", false end"#;
const KEYED_NOTE: &str = "if acts then noting = true; trails:set(visit.run, news); noting = false end";
/// Sends `more` in place of `news`, which stays as it is if that fails.
const NOTE_MORE: &str = r#"world.send(book, "write_down", "<" .. visit.run .. " " .. #told .. " " .. #more .. ":" .. more .. ">"); told, news = told .. more, """#;
/// Of a `pcall` that needs one of the shop's items.
const OUTCOME: &str = r#"got = if ok then 1 elseif why.code == "insufficient" then 0 else -1; acts = acts or ok"#;
const PROBLEM: &str = r#"(got.code or "script_error") .. " " .. (got.message or got)"#;

struct Writer<'a> {
    market: &'a Market,
    handler: usize,
    /// The code that takes a note.
    note: &'static str,
    helpers: String,
    text: String,
    depth: usize,
    is_in_try: bool,
    is_in_branch: bool,
}

impl Market {
    pub fn source(&self) -> String {
        let handlers: String = (0..self.handlers.len()).map(|handler| self.source_of(handler)).collect();
        format!("{}{handlers}\nreturn shop\n", include_str!("shop.luau"))
    }

    fn source_of(&self, handler: usize) -> String {
        let own = &self.handlers[handler];
        let note = if own.voice == Voice::Book { NOTE } else { KEYED_NOTE };
        let (helpers, text, depth, is_in_try, is_in_branch) = Default::default();
        let mut writer = Writer { market: self, handler, note, helpers, text, depth, is_in_try, is_in_branch };
        let is_reply = own.has(|act| matches!(act, Act::HearReply));
        let visit =
            if is_reply { "local visit = event.args.context or event.args" } else { "local visit = event.args" };
        for code in [visit, CAST, TRAIL] {
            writer.put(code);
        }
        for line in &own.lines {
            writer.line(line);
            if own.quiet_from() == Some(line.id) {
                writer.note = "do end";
            }
        }
        writer.put(writer.note);
        writer.put(&format!("return {REPORT}"));
        format!("\n{}function shop.h{handler}(self: Self, event: Event)\n{}end\n", writer.helpers, writer.text)
    }

    /// A handler's source with its bookkeeping cut short, for people to read.
    pub(crate) fn listing(&self, handler: usize) -> String {
        self.source_of(handler)
            .replace(NOTE, "NOTE")
            .replace(KEYED_NOTE, "KEYED_NOTE")
            .replace(NOTE_MORE, "NOTE")
            .replace(REPORT, "REPORT")
            .replace(PROBLEM, "PROBLEM")
    }
}

fn parent_of(place: Place) -> (Place, &'static str) {
    place.rsplit_once('.').unwrap_or(("", place))
}

fn key(key: &str) -> String {
    if key == "$" { "common.who".into() } else { format!("\"{key}\"") }
}

fn index(table: &str, path: &str) -> String {
    let keys = path.split_terminator('.').map(|key| if key == "$" { "[common.who]".into() } else { format!(".{key}") });
    keys.fold(table.into(), |text: String, key| text + &key)
}

/// A field, or the store that holds a place.
fn reach(place: Place, style: Style) -> String {
    let (root, rest) = place.split_once('.').unwrap_or((place, ""));
    match (root, style) {
        (SCORES | CARDS, Style::Alias) => format!("world.store(\"{root}\")"),
        (SCORES | CARDS, Style::Computed) => format!("world.store(common.blank .. \"{root}\")"),
        (SCORES | CARDS, _) => root.into(),
        (_, Style::Alias | Style::StateHelper) => index("state", place),
        (_, Style::Computed) => index(&format!("self.state[common.blank .. \"{root}\"]"), rest),
        _ => index("self.state", place),
    }
}

fn load(place: Place, style: Style) -> String {
    let (it, keys) = (reach(place, style), Vec::from_iter(place.split('.')));
    match keys[0] {
        SCORES => format!("got = {it}:get({}) or 0", key(keys[1])),
        CARDS => format!("got = ({it}:get({}) or {{}}).{} or 0", key(keys[1]), keys[2]),
        _ => format!("got = {it} or 0"),
    }
}

fn store(place: Place, style: Style) -> String {
    let (it, keys, value) = (reach(place, style), Vec::from_iter(place.split('.')), "if got == 0 then nil else got");
    match keys[0] {
        SCORES => format!("{it}:set({}, {value})", key(keys[1])),
        CARDS => {
            let (key, field) = (key(keys[1]), keys[2]);
            let set = format!("{it}:set({key}, {{ {field} = {value} }})");
            format!("local card = {it}:get({key}); if card then card.{field} = {value} else {set} end")
        }
        _ if TALLIES.contains(&place) => format!("{it} = got"),
        _ => format!("{it} = {value}"),
    }
}

fn name_of(other: Other) -> &'static str {
    if other == Other::Book { "book" } else { "buyer" }
}

fn tell(letter: Letter) -> String {
    match letter {
        Letter::Write(other) => format!("got = world.write({}, {{ add = {{ told = 1 }} }})", name_of(other)),
        Letter::Agree => r#"got = world.call(book, "agree")"#.into(),
        Letter::Decline => r#"world.call(book, "decline", common.raises)"#.into(),
        Letter::Gift => r#"world.call(book, "supply", visit.here.id)"#.into(),
        Letter::Purchase => r#"world.call(book, "sell", nil, { offer = { give = { tokens = 1 } } })"#.into(),
    }
}

fn sum(Sum(local, plus): Sum) -> String {
    local.map_or(plus.to_string(), |local| format!("{} + {plus}", LOCAL_NAMES[local]))
}

fn holds(Test(local, least, most): Test) -> String {
    format!("{0} >= {least} and {0} <= {most}", LOCAL_NAMES[local])
}

/// Adds `got` to the trail.
fn log(id: usize, kind: char) -> String {
    format!("news ..= \"{id}{kind}\" .. got .. \";\"")
}

fn log_text(id: &str, kind: &str) -> String {
    format!("news ..= {id} .. {kind} .. #got .. \":\" .. got")
}

impl Writer<'_> {
    fn put(&mut self, code: &str) {
        self.text += &format!("{}{code}\n", "    ".repeat(self.depth + 1));
    }

    fn block(&mut self, opening: &str, lines: &[Line], closing: &str) {
        self.put(opening);
        self.depth += 1;
        lines.iter().for_each(|line| self.line(line));
        self.depth -= 1;
        self.put(closing);
    }

    /// Code that may read and set `got`, in the line's style.
    fn styled(&mut self, line: &Line, code: String) -> String {
        let (name, uses_state) = (format!("help{}_{}", self.handler, line.id), code.contains("state"));
        let (parameter, argument) = match line.style {
            Style::Alias if uses_state => return format!("local state = self.state; {code}"),
            Style::Direct | Style::Alias | Style::Computed => return code,
            Style::StateHelper if uses_state => (", state: any", ", self.state"),
            _ if code.contains("self") => (", self: Self", ", self"),
            _ => ("", ""),
        };
        self.helpers += &format!("local function {name}(visit: any, got: number{parameter})\n");
        self.helpers += &format!("    {CAST}\n    {code}\n    return got\nend\n");
        format!("got = {name}(visit, got{argument})")
    }

    fn line(&mut self, line: &Line) {
        let (id, note) = (line.id, self.note);
        if self.is_in_try && !self.is_in_branch {
            self.put(&format!("at = {id}"));
        }
        match &line.act {
            Act::If(test, lines) => self.block(&format!("if {} then", holds(*test)), lines, "end"),
            Act::Twice(lines) => self.block("for _ = 1, 2 + #common.blank do", lines, "end"),
            Act::Closure(lines) => {
                self.block(&format!("local function part{id}()"), lines, &format!("end; part{id}()"))
            }
            Act::Try(lines) => {
                let was_in_try = std::mem::replace(&mut self.is_in_try, true);
                self.block("do local ok, got = pcall(function()", lines, "end)");
                self.is_in_try = was_in_try;
                // A turn whose note could not be sent must not stand.
                let log = log_text("at", "\"!\"");
                self.put(&format!("if noting then error(got) elseif not ok then got = {PROBLEM}; {log} end end"));
            }
            Act::All(branches) => {
                let acts = flatten(branches).iter().any(|it| !matches!(it.act, Act::Branch(_) | Act::Look(_)));
                self.is_in_branch = true;
                self.block(if acts { "acts = true; world.all({" } else { "world.all({" }, branches, "})");
                self.is_in_branch = false;
            }
            Act::Branch(lines) => self.block("function()", lines, &format!("{note} end,")),
            Act::Spin => self.put("for _ = 1, 70000 do end"),
            Act::Require { test, raises } => {
                let message = if self.is_in_try { "\"declined\"" } else { REPORT };
                let raise = format!("error({{ code = common.raises, message = {message} }})");
                let exit = if *raises { raise } else { format!("{note}; return {REPORT}") };
                self.put(&format!("if not ({}) then {exit} end", holds(*test)));
            }
            _ => {
                let code = self.step(line);
                self.put(&format!("do local got = 0; {code} end"));
            }
        }
    }

    /// The code of a line that leaves events in the trail.
    fn step(&mut self, line: &Line) -> String {
        let Line { id, style, .. } = *line;
        let (begin, done) = (format!("{}; {}", log(id, '?'), self.note), log(id, '='));
        let keep = |local: usize| format!("{done}; {} = got", LOCAL_NAMES[local]);
        let own = if style == Style::Computed { "visit.here.id" } else { "self.id" };
        match line.act {
            Act::Load(local, place) => format!("{}; {}", self.styled(line, load(place, style)), keep(local)),
            Act::LoadOwnView(local, place) => {
                format!("{begin}; got = {} or 0; {}", index(&format!("world.read({own}).state"), place), keep(local))
            }
            Act::LoadCallersView(local) => {
                format!("{begin}; got = world.read(event.from :: string).state.stock or 0; {}", keep(local))
            }
            Act::Count(local, place) => {
                let count = match (place, reach(place, style)) {
                    (QUEUE, list) => format!("got = #{list}"),
                    (SCORES, store) => format!("got = {store}:count()"),
                    (_, table) => format!("for _ in {table} do got += 1 end"),
                };
                format!("{}; {}", self.styled(line, count), keep(local))
            }
            Act::Total(local) => {
                let total = format!("for _, entry in {}:page() do got += entry.value end", reach(SCORES, style));
                format!("{}; {}", self.styled(line, total), keep(local))
            }
            Act::Store { place, value, replaces } => {
                let (parent, key) = parent_of(place);
                let replace = || format!("{} = {{ {key} = if got == 0 then nil else got }}", reach(parent, style));
                let change = self.styled(line, if replaces { replace() } else { store(place, style) });
                format!("got = {}; {change}; acts = true; {done}", sum(value))
            }
            // An error in a branch does not undo its turn, so the note must be sent before the change is made.
            Act::Add { place, .. } if self.is_in_branch => {
                let field = reach(place, Style::Direct);
                let note = format!("local more = news .. \"{id}=\" .. got .. \";\"; {NOTE_MORE}");
                format!("got = ({field} or 0) + 1; {note}; {field} = got")
            }
            Act::Add { place, across: Some(look) } => {
                let (table, key) = (reach(parent_of(place).0, Style::Direct), parent_of(place).1);
                let add = format!("got = (kept.{key} or 0) + 1; kept.{key} = if got == 0 then nil else got");
                format!("local kept = {table}; {begin}; {look}; {add}; acts = true; {done}")
            }
            Act::Add { place, .. } => {
                let add = self.styled(line, format!("{}; got += 1; {}", load(place, style), store(place, style)));
                format!("{add}; acts = true; {done}")
            }
            Act::Tally(place) => {
                let tally = self.styled(line, format!("{0} += 1; got = {0}", reach(place, style)));
                format!("{tally}; acts = true; {done}")
            }
            Act::Push(value) => {
                let push = self.styled(line, format!("table.insert({}, got)", reach(QUEUE, style)));
                format!("got = {}; {push}; acts = true; {done}", sum(value))
            }
            Act::Pop(local) => {
                let pop = self.styled(line, format!("got = table.remove({}, 1) or 0", reach(QUEUE, style)));
                format!("{pop}; acts = true; {}", keep(local))
            }
            Act::CountItems(local, item) => {
                let count = match style {
                    Style::Alias => format!("got = world.items(self.id).{item} or 0"),
                    _ => format!("got = world.count({own}, \"{item}\")"),
                };
                format!("{begin}; {}; {}", self.styled(line, count), keep(local))
            }
            Act::Audit => format!("{begin}; got = world.count(buyer, \"pearls\", {{ fresh = true }}); {done}"),
            Act::Look(call) => format!("{begin}; {}; {done}", self.styled(line, call.into())),
            Act::Sight { of, is_fresh } => {
                let read = format!("got = world.read({}, {{ fresh = {is_fresh} }}).version", name_of(of));
                format!("{begin}; {}; {done}", self.styled(line, read))
            }
            Act::Now => {
                let cycle = self.market.clock_cycle_ms.map(|ms| format!(" % {ms}")).unwrap_or_default();
                format!("{}; {done}", self.styled(line, format!("got = world.now(){cycle}")))
            }
            Act::SetTimer(which) => {
                let (ms, ringer, name) = (self.market.timer_ms, self.market.ringer(), TIMERS[which]);
                let args = format!("{{ run = visit.run .. \"/{id}\", here = visit.here, common = common }}");
                let set = format!("world.after({ms}, \"h{ringer}\", {args}, {{ id = \"{name}\" }})");
                format!("{}; acts = true; {done}", self.styled(line, set))
            }
            Act::CancelTimer(which) => {
                let cancel = format!("world.cancel(\"h{}\", \"{}\")", self.market.ringer(), TIMERS[which]);
                format!("{}; acts = true; {done}", self.styled(line, cancel))
            }
            Act::Post => {
                let send = format!("world.send(book, \"write_down\", \"<\" .. visit.run .. \"+{id} 0 0:>\")");
                format!("{}; acts = true; {done}", self.styled(line, send))
            }
            Act::Inquire => {
                let context = format!("{{ run = visit.run .. \"/{id}\", here = visit.here, common = common }}");
                let reply = format!("{{ reply = \"h{}\", context = {context} }}", self.market.ringer());
                let send = format!("world.send(book, \"stamp\", nil, {reply})");
                format!("{}; acts = true; {done}", self.styled(line, send))
            }
            Act::CancelReplies => {
                let cancel = format!("world.cancel(\"h{}\")", self.market.ringer());
                format!("{}; acts = true; {done}", self.styled(line, cancel))
            }
            Act::HearReply => format!("got = event.args.result or 0; {done}"),
            Act::Mint => format!("{}; acts = true; {done}", self.styled(line, format!("world.mint(\"{APPLES}\")"))),
            Act::Burn => format!("local ok, why = pcall(world.burn, \"{APPLES}\"); {OUTCOME}; {done}"),
            Act::PlaceOffer => {
                format!("got = if event.offer then event.offer.give.{MARKS} else 0; acts = true; {done}")
            }
            Act::LookAtOffer(local) => {
                let look = format!("local offer = world.offer(buyer); got = if offer then offer.give.{MARKS} else 0");
                format!("{}; {}", self.styled(line, look), keep(local))
            }
            Act::Tell(letter) => {
                // With no note before its letter, a handler may be one that has only read.
                let is_terse = self.market.handlers[self.handler].voice == Voice::Key && line.act.wares().is_none();
                format!(
                    "{}{begin}; {}; {done}",
                    if is_terse { "" } else { "acts = true; " },
                    self.styled(line, tell(letter))
                )
            }
            Act::HandBack => {
                let trade = "local ok, why = pcall(world.trade, { with = book, give = { swords = 1 } })";
                format!("{begin}; {trade}; {OUTCOME}; {done}")
            }
            Act::Sleep { ms, holds } => {
                format!("{begin}; {}; {done}", self.styled(line, format!("world.sleep({ms}, {{ hold = {holds} }})")))
            }
            Act::Lock { holds } => {
                let lock = format!("world.lock(\"till\", {{ hold = {holds} }})");
                format!("{begin}; {}; {done}", self.styled(line, lock))
            }
            Act::Destroy => format!("{}; acts = true; {done}", self.styled(line, "world.destroy()".into())),
            Act::Trade(deal, price) => {
                let side = |sign: i64| {
                    let goods = GOODS.into_iter().zip(deal.costs(2)).filter(|(_, gain)| gain * sign > 0);
                    let amount =
                        |(item, gain): (&str, i64)| format!("{item} = {}", if gain.abs() == 2 { "got" } else { "1" });
                    goods.map(amount).collect::<String>()
                };
                let terms = format!("with = buyer, give = {{ {} }}, take = {{ {} }}", side(-1), side(1));
                let terms = match deal {
                    Deal::Consign => format!("{{ {terms} }}, {{ with = book, give = {{ {COINS} = got }} }}"),
                    _ => terms,
                };
                let trade = self.styled(line, format!("world.trade({{ {terms} }})"));
                format!("got = {} % {HIGHEST_PRICE} + 1; {begin}; {trade}; acts = true; {done}", LOCAL_NAMES[price])
            }
            Act::Invoke { handler, way, local } => {
                let (here, there) = if way == Way::Across { ("there", "here") } else { ("here", "there") };
                let cast = format!("here = visit.{here}, there = visit.{there}, common = common");
                // Only their notes say in what order two branches' calls ran.
                let run = format!("run = visit.run .. \"/{id}\", name = \"h{handler}\", acts = {}", self.is_in_branch);
                let target = match way {
                    Way::Own => format!("{own}, \"h{handler}\""),
                    Way::Back => "book, \"relay\"".into(),
                    Way::Across => format!("visit.there.id, \"h{handler}\""),
                };
                let arguments = format!("{target}, {{ {run}, {cast} }}, {{ timeout_ms = common.patience }}");
                let call = match style {
                    Style::Direct => format!("pcall(world.call, {arguments})"),
                    _ => format!("pcall(function() return world.call({arguments}) end)"),
                };
                let log = log_text(&id.to_string(), "(if ok then \">\" else \"!\")");
                let keep = format!("{} = if ok then 1 else 0", LOCAL_NAMES[local]);
                format!(
                    "acts = true; {begin}; local ok; ok, got = {call}; if not ok then got = {PROBLEM} end; {log}; {keep}"
                )
            }
            _ => unreachable!("`line` writes those that leave no events"),
        }
    }
}
