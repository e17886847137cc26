//! Writes a guild's scripts as Luau. The bookkeeping is one local and some operators, so the code stays as easy to analyse as
//! a creator's.

use super::{Act, Guild, Line, PEARLS, Part, Script, Target};

const OPENING: &str =
    "local script = {}\n\nfunction script.where(self: Self): string\n    return self.state.next\nend\n";

impl Guild {
    /// Each script's name and source.
    pub fn sources(&self) -> [(&'static str, String); Guild::SCRIPTS] {
        let mut writer = Writer { guild: self, functions: Vec::new() };
        for (number, lines) in self.handlers.iter().enumerate() {
            writer.function(Script::Hall, &format!("h{number}"), lines);
        }
        Script::ALL.map(|script| {
            let own = writer.functions.iter().filter(|it| it.0 == script).map(|it| it.1.as_str());
            (script.name(), format!("{OPENING}{}\nreturn script\n", String::from_iter(own)))
        })
    }
}

struct Writer<'a> {
    guild: &'a Guild,
    functions: Vec<(Script, String)>,
}

/// The log's field, and the total that goes with it.
fn fields(state: &str, part: Part) -> (String, String) {
    match part {
        Part::Ledger => (format!("{state}.log"), format!("{state}.total")),
        Part::Memo => (format!("{state}.memo"), "\"0\"".into()),
        Part::Pearls => unreachable!("items are no field"),
    }
}

fn sight(line: usize, length: &str, total: &str) -> String {
    format!(r#"seen ..= "{line} " .. {length} .. " " .. {total} .. ";""#)
}

impl Writer<'_> {
    fn function(&mut self, script: Script, name: &str, lines: &[Line]) {
        let body = String::from_iter(lines.iter().map(|line| format!("    {}\n", self.statement(line))));
        let opening = format!("function script.{name}(self: Self, event: Event): string");
        let text = format!("\n{opening}\n    local args, seen = event.args, \"\"\n{body}    return seen\nend\n");
        self.functions.push((script, text));
    }

    fn name(&self, target: Target) -> String {
        match target {
            Target::Cast(slot) => format!("args.cast[{}]", slot + 1),
            Target::Constant(object) => format!("\"{}\"", self.guild.ids[object]),
            Target::Next => "self.state.next".into(),
            Target::Answer(slot) => format!("world.call({}, \"where\")", self.name(Target::Cast(slot))),
            Target::Each => "member".into(),
            Target::Caller => "event.from".into(),
        }
    }

    /// The arguments of a `world.call`, whose callee is written too.
    fn arguments(&mut self, id: usize, target: Target, lines: &[Line]) -> String {
        self.function(target.script(), &format!("c{id}"), lines);
        format!("{}, \"c{id}\", args", self.name(target))
    }

    fn call(&mut self, line: &Line) -> String {
        let Act::Call(target, lines) = &line.act else { unreachable!("{line:?} is no call") };
        format!("world.call({})", self.arguments(line.id, *target, lines))
    }

    fn statement(&mut self, line: &Line) -> String {
        let (id, weight) = (line.id, format!("args.weights.w{}", line.id));
        match &line.act {
            Act::Stamp(part) => {
                let (log, total) = fields("self.state", *part);
                format!(r#"{log} ..= args.run .. " {id} " .. {total} .. ";""#)
            }
            Act::Glance(part) => {
                let (log, total) = fields("self.state", *part);
                sight(id, &format!("#{log}"), &total)
            }
            Act::Tally => format!("self.state.total += {weight}"),
            Act::View(target) => {
                let (log, total) = fields("view.state", Part::Ledger);
                let sight = sight(id, &format!("#{log}"), &total);
                format!("do local view = world.read({}, {{ fresh = true }}); {sight} end", self.name(*target))
            }
            Act::Write(target) => format!("world.write({}, {{ add = {{ total = {weight} }} }})", self.name(*target)),
            Act::Give(target) => {
                format!("world.trade({{ with = {}, give = {{ {PEARLS} = {weight} }} }})", self.name(*target))
            }
            Act::Audit(target) => {
                sight(id, "\"0\"", &format!("world.count({}, \"{PEARLS}\", {{ fresh = true }})", self.name(*target)))
            }
            Act::Sleep { ms, holds } => format!("world.sleep({ms}, {{ hold = {holds} }})"),
            Act::Call(..) => format!("seen ..= {}", self.call(line)),
            Act::Try(target, lines) => {
                let call = format!(
                    "pcall(world.call, {}, {{ timeout_ms = args.patience }})",
                    self.arguments(id, *target, lines)
                );
                format!(r#"do local ok, got = {call}; seen ..= if ok then got else "{id};" end"#)
            }
            Act::Each(round) => format!("for _, member in args.members do {} end", self.statement(round)),
            Act::All(branches) => {
                let branches = branches.iter().map(|it| format!("function() return {} end", self.call(it)));
                format!("seen ..= table.concat(world.all({{ {} }}))", Vec::from_iter(branches).join(", "))
            }
        }
    }
}
