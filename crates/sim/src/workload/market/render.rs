//! Writes a market's handlers as Luau.

use super::{GOODS, HIGHEST_PRICE, Line, Market, Place, QUEUE, Sum};

const LOCAL_NAMES: [&str; super::LOCALS] = ["a", "b", "c"];

#[derive(Default)]
struct Writer {
    text: String,
    depth: usize,
    /// The path of each table in hand, and the local that holds it.
    kept: Vec<(Place, String)>,
    may_have_effect: bool,
    may_have_changed: bool,
}

impl Market {
    pub fn source(&self) -> String {
        let handlers: String = (0..self.handlers.len()).map(|handler| self.source_of(handler)).collect();
        format!("{}{handlers}\nreturn shop\n", include_str!("shop.luau"))
    }

    pub fn source_of(&self, handler: usize) -> String {
        let mut writer = Writer::default();
        writer.put("local run, who, buyer, a, b, c = begin(event), event.args.who, event.args.buyer, 0, 0, 0");
        self.handlers[handler].iter().for_each(|line| writer.line(line));
        writer.put(if Line::end_with_telling(&self.handlers[handler]) {
            "return report(run)"
        } else {
            "return finish(run)"
        });
        format!("\nfunction shop.h{handler}(self: Self, event: Event)\n{}end\n", writer.text)
    }
}

fn parent_of(place: Place) -> (Place, &'static str) {
    place.rsplit_once('.').unwrap_or(("", place))
}

fn index(table: &str, path: &str) -> String {
    let keys = path.split_terminator('.').map(|key| if key == "$" { "[who]".into() } else { format!(".{key}") });
    keys.fold(table.into(), |text: String, key| text + &key)
}

fn sum(Sum(local, plus): Sum) -> String {
    local.map_or(plus.to_string(), |local| format!("{} + {plus}", LOCAL_NAMES[local]))
}

impl Writer {
    fn put(&mut self, code: &str) {
        self.text += &format!("{}{code}\n", "    ".repeat(self.depth + 1));
    }

    fn reach(&self, place: Place) -> String {
        let (parent, key) = parent_of(place);
        match self.kept.iter().rfind(|(path, _)| *path == parent) {
            Some((_, table)) => index(table, key),
            None => index("self.state", place),
        }
    }

    fn list(&self) -> String {
        self.kept.iter().rfind(|(path, _)| *path == QUEUE).map_or(self.reach(QUEUE), |(_, table)| table.clone())
    }

    fn line(&mut self, line: &Line) {
        let is_pause = matches!(line, Line::Sleep(_) | Line::Lock | Line::Tell(_));
        if is_pause || (line.is_wait() && self.may_have_effect) {
            self.kept.clear();
        }
        self.may_have_effect |=
            matches!(line, Line::Trade { .. } | Line::Tell(_)) || (is_pause && self.may_have_changed);
        self.may_have_changed |= line.is_change();
        let code = self.code(line);
        self.put(&code);
    }

    fn code(&mut self, line: &Line) -> String {
        let set = |local: &usize, value: String| format!("{} = saw(run, {value})", LOCAL_NAMES[*local]);
        let wait = |call: &str| format!("note(run); {call}; saw(run, 1)");
        match line {
            Line::Load(local, place) => set(local, self.reach(place)),
            Line::LoadOwnView(local, place) => {
                format!("{}; {}", wait("local own = world.read(self.id)"), set(local, index("own.state", place)))
            }
            Line::Count(local, QUEUE) => set(local, format!("#{}", self.list())),
            Line::Count(local, place) => set(local, format!("count({})", self.reach(place))),
            Line::Keep(place) => {
                let path = if *place == QUEUE { QUEUE } else { parent_of(place).0 };
                let table = format!("kept{}", self.kept.len());
                self.kept.push((path, table.clone()));
                format!("local {table} = {}", index("self.state", path))
            }
            Line::Store { place, value, replaces: true } => {
                let (parent, key) = parent_of(place);
                self.kept.clear();
                format!("{} = {{ {key} = or_nil({}) }}; changed(run)", self.reach(parent), sum(*value))
            }
            Line::Store { place, value, .. } => {
                format!("{} = or_nil({}); changed(run)", self.reach(place), sum(*value))
            }
            Line::Push(value) => format!("table.insert({}, {}); changed(run)", self.list(), sum(*value)),
            Line::Pop(local) => format!("{}; changed(run)", set(local, format!("(table.remove({}, 1))", self.list()))),
            Line::Require { local, least, most, or_raise } => {
                let raise = |code| format!("error({{ code = \"{code}\", message = report(run) }})");
                let (local, exit) = (LOCAL_NAMES[*local], or_raise.map_or("return finish(run)".into(), raise));
                format!("if {local} < {least} or {local} > {most} then {exit} end")
            }
            Line::Look(call) => wait(call),
            Line::Trade { goods, price, pays_out } => {
                let goods = format!("{} = event.args.bit", GOODS[*goods]);
                let coins = format!("coins = {} % {HIGHEST_PRICE} + 1", LOCAL_NAMES[*price]);
                let terms = match pays_out {
                    true => format!("give = {{ {goods}, {coins} }}"),
                    false => format!("give = {{ {goods} }}, take = event.offer and {{ {coins} }}"),
                };
                format!("note(run); world.trade({{ with = buyer, {terms} }}); changed(run)")
            }
            Line::Tell(call) => format!("note_effect(run); {call}; saw(run, 1)"),
            Line::Sleep(ms) => wait(&format!("world.sleep({ms})")),
            Line::Lock => wait("world.lock(\"till\")"),
            Line::Spin => "for _ = 1, 70000 do end".into(),
            Line::Try(lines) => {
                self.put("try(run, function()");
                let outer = self.kept.clone();
                self.depth += 1;
                lines.iter().for_each(|line| self.line(line));
                self.depth -= 1;
                // Tables that were fetched inside are out of scope. If any were let go, all were.
                let is_intact =
                    self.kept.starts_with(&outer) && !Line::flatten(lines).iter().any(|it| matches!(it, Line::Keep(_)));
                self.kept = if is_intact { outer } else { Vec::new() };
                "end)".into()
            }
        }
    }
}
