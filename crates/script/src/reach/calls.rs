//! The calls that the walk can follow, and what each reaches.

use super::advice::{Burden, Trail};
use super::tables::Passed;
use super::values::Held;
use super::walk::{Function, Path, RESULTS, Results, Walk};
use super::{Unshown, Walked};
use crate::luau::Known;
use crate::plain::{Access, Builtin, Reach};
use lanternfall_model::Name;

/// How deep helpers may call each other.
const DEPTH_MAX: usize = 8;

/// No results means that the call ends at a sleep.
type Called<'a> = Walked<Option<Results<'a>>>;

impl<'a> Walk<'a> {
    pub fn call(&mut self, function: Held<'a>, arguments: &[Held<'a>]) -> Called<'a> {
        self.spend(arguments.len())?;
        let (before, mut after, mut results) = (self.trail.clone(), None, None::<Results>);
        let functions = self.members(function);
        // A call of nil fails, and adds nothing to the paths through the other functions.
        for function in functions.iter().filter(|it| **it != Held::Nil) {
            self.trail.clone_from(&before);
            let Some(more) = self.call_one(*function, arguments)? else { continue };
            results =
                Some(results.map_or(more, |earlier| std::array::from_fn(|at| self.either(earlier[at], more[at]))));
            Trail::merge(&mut after, &self.trail);
        }
        self.trail = after.or(before);
        Ok(if functions[..] == [Held::Nil] { Some([Held::Nil; RESULTS]) } else { results })
    }

    fn call_one(&mut self, function: Held<'a>, arguments: &[Held<'a>]) -> Called<'a> {
        let helper = match function {
            Held::Closure(number) => self.functions[number].clone(),
            Held::Known(value) if let Some(closure) = value.closure() => {
                if self.only_computes(value, arguments) {
                    self.has_passed_helper = true;
                    return Ok(Some([Held::Data; RESULTS]));
                }
                Function::of(closure)
            }
            Held::Known(value) => return self.call_builtin(self.builtins.get(value).ok_or(Unshown::Code)?, arguments),
            _ => return Err(Unshown::Code),
        };
        if self.depth >= DEPTH_MAX {
            return Err(Unshown::Code);
        }
        self.spend(helper.prototype.registers() / 4)?;
        // The last of a call's results stands for all that follow it.
        let more = arguments.last().filter(|last| arguments.len() >= RESULTS && **last == Held::Data);
        let arguments = arguments.iter().chain(more.into_iter().cycle());
        let arguments = arguments.map(|held| self.settle(*held)).take(helper.prototype.parameters());
        let (path, place) = (Path::entering(helper.prototype, arguments), self.place);
        self.depth += 1;
        let results = self.follow(&helper, 0, path);
        self.depth -= 1;
        let results = results?;
        self.place = place;
        Ok(results)
    }

    /// What `pcall` returns. Its function may fail anywhere, even before a sleep that no other path avoids.
    pub fn protected(&mut self, results: Option<Results<'a>>) -> Walked<Results<'a>> {
        let mut all = [Held::Data; RESULTS];
        for (at, result) in results.into_iter().flatten().enumerate() {
            match all.get_mut(at + 1).filter(|_| at + 2 < RESULTS) {
                Some(slot) => *slot = self.either(Held::Data, result),
                None => self.pass(result, Passed::ForGood)?,
            }
        }
        Ok(all)
    }

    fn call_builtin(&mut self, builtin: Builtin, arguments: &[Held<'a>]) -> Called<'a> {
        let argument = |at: usize| arguments.get(at).copied().unwrap_or(Held::Nil);
        let mut results = [self.computed(); RESULTS];
        match builtin {
            Builtin::Pcall => {
                let results = self.call(argument(0), arguments.get(1..).unwrap_or_default())?;
                return self.protected(results).map(Some);
            }
            Builtin::All => return self.call_all(argument(0)).map(Some),
            Builtin::Pairs | Builtin::Iterate => return self.iterate(builtin, [0, 1, 2].map(argument)).map(Some),
            Builtin::Edit => {
                arguments.iter().try_for_each(|held| self.operand(*held))?;
                results[0] = self.index(argument(0), Held::Data)?;
                self.assign(argument(0), Held::Data, results[0])?;
                arguments.iter().skip(1).try_for_each(|held| self.assign(argument(0), Held::Data, *held))?;
                return Ok(Some(results));
            }
            Builtin::Sort => {
                self.pass_all(arguments, Passed::ByCopy)?;
                let any = self.index(argument(0), Held::Data)?;
                return self.assign(argument(0), Held::Data, any).map(|()| Some(results));
            }
            Builtin::Open => results[0] = argument(0).text().map(Held::Store).ok_or(Unshown::Code)?,
            Builtin::Get | Builtin::Set | Builtin::List => {
                results[0] = self.use_store(builtin, argument(0), argument(1))?;
                return self.pass_all(arguments.get(1..).unwrap_or_default(), Passed::ByCopy).map(|()| Some(results));
            }
            Builtin::Pure => return self.pass_all(arguments, Passed::ForGood).map(|()| Some(results)),
            Builtin::Now => self.note(Reach::Clock, Access::Changes),
            Builtin::Read | Builtin::Count => self.view(builtin, argument(0))?,
            Builtin::ReadAll => {
                let ids = self.index(argument(0), Held::Data)?;
                self.view(builtin, ids)?
            }
            Builtin::Write | Builtin::Call => {
                let is_call = builtin == Builtin::Call;
                self.pass_all(arguments, Passed::ByCopy)?;
                self.post(argument(0), is_call.then(|| argument(1)), argument(if is_call { 3 } else { 2 }))?;
                return Ok(Some([Held::Data; RESULTS]));
            }
            Builtin::Trade => self.trade(argument(0))?,
            Builtin::Sleep => return self.sleep(arguments),
            Builtin::Send => self.send(argument(0), argument(3))?,
            Builtin::Emit => self.note(Reach::Emits, Access::Changes),
            Builtin::Mint => self.note(Reach::Items, Access::Changes),
            Builtin::Offer => self.note(Reach::Offers, Access::Reads),
            // Options may give a timer an id, which is not followed.
            Builtin::SetTimer => self.use_names(argument(1), argument(3), Reach::Timer, Reach::Timers),
            Builtin::Cancel => self.use_names(argument(0), argument(1), Reach::Timer, Reach::Timers),
            Builtin::Watch => self.use_names(argument(0), Held::Nil, Reach::Watch, Reach::Watches),
            Builtin::Listen => self.note(Reach::Watches, Access::Changes),
            Builtin::Lock if self.is_rehearsing() => self.advise_on_burden(Burden::HasLetOthersIn),
            Builtin::Spawn | Builtin::Lifecycle if self.is_rehearsing() => self.advise_on_burden(Burden::Lifecycle),
            Builtin::Lock => return Err(Unshown::Holds),
            Builtin::Spawn | Builtin::Lifecycle => return Err(Unshown::Lifecycle),
            Builtin::Indirect => return Err(Unshown::Code),
        }
        self.pass_all(arguments, Passed::ByCopy).map(|()| Some(results))
    }

    fn pass_all(&mut self, arguments: &[Held<'a>], passed: Passed) -> Walked<()> {
        arguments.iter().try_for_each(|held| self.pass(*held, passed))
    }

    fn call_all(&mut self, list: Held<'a>) -> Walked<Results<'a>> {
        let (before, mut after) = (self.trail.clone(), None);
        self.side_by_side(|walk| {
            let functions = walk.index(list, Held::Data)?;
            for function in walk.members(functions).into_iter().filter(|it| *it != Held::Nil) {
                walk.trail.clone_from(&before);
                let results = walk.call_one(function, &[])?;
                results.into_iter().try_for_each(|results| walk.pass(results[0], Passed::ForGood))?;
                Trail::merge(&mut after, &walk.trail);
            }
            Ok(())
        })?;
        self.trail = after.or(before);
        self.waits += 1;
        Ok([Held::Data; RESULTS])
    }

    /// The three values with which a loop runs.
    fn iterate(&mut self, builtin: Builtin, [first, table, control]: [Held<'a>; 3]) -> Walked<Results<'a>> {
        let is_function = |held: &Held| match held {
            Held::Known(value) => value.table().is_none(),
            _ => matches!(held, Held::Iterator | Held::Closure(_)),
        };
        // Data with more beside it is a function of the library's, such as `utf8.codes` gives.
        let is_ready = self.members(first).iter().any(is_function) || table != Held::Nil;
        if builtin == Builtin::Iterate && is_ready {
            return Ok([first, table, control, Held::Nil, Held::Nil]);
        }
        self.operand(first)?;
        Ok([Held::Iterator, first, Held::Nil, Held::Nil, Held::Nil])
    }

    fn use_store(&mut self, method: Builtin, store: Held<'a>, key: Held<'a>) -> Walked<Held<'a>> {
        let name = match store {
            Held::Store(name) => Some(name),
            Held::Known(store) => store
                .table()
                .filter(|it| it.metatable().is_some_and(|it| self.stack.is_known(it, Known::StoreMeta)))
                .map(|it| it.field(self.stack.known(Known::Name))),
            _ => None,
        };
        let store = name.and_then(|name| Held::Known(name).name()).ok_or(Unshown::Code)?;
        let parts = match self.keys(key).filter(|_| method != Builtin::List) {
            Some(keys) => Vec::from_iter(keys.into_iter().map(|key| Reach::Key(store.clone(), key))),
            None => vec![Reach::Store(store)],
        };
        let mut values = Vec::new();
        for part in parts {
            self.note(part.clone(), if method == Builtin::Set { Access::Changes } else { Access::Reads });
            values.extend((method != Builtin::Set).then(|| Held::Stored(self.route_to(part))));
        }
        Ok(self.one_of(values))
    }

    fn use_names(&mut self, name: Held<'a>, id: Held<'a>, one: fn(Name) -> Reach, all: Reach) {
        match self.keys(name).filter(|_| id == Held::Nil) {
            Some(names) => names.into_iter().for_each(|name| self.note(one(name), Access::Changes)),
            None => self.note(all, Access::Changes),
        }
    }

    /// Every use of another object counts as a change of it, so that even views keep their order.
    fn use_others(&mut self, ids: Held<'a>) -> Walked<Vec<Name>> {
        let ids = self.targets(ids)?;
        if ids.contains(&self.run.object) {
            return Err(Unshown::OwnObject);
        }
        ids.iter().for_each(|id| self.note(Reach::Other(id.clone()), Access::Changes));
        self.waits += 1;
        Ok(ids)
    }

    fn view(&mut self, builtin: Builtin, id: Held<'a>) -> Walked<()> {
        if builtin == Builtin::Count && id.name().as_ref() == Some(&self.run.object) {
            self.note(Reach::Items, Access::Reads);
            self.waits += 1;
        } else {
            self.use_others(id)?;
        }
        self.advise_on_view();
        Ok(())
    }

    /// Whether a table of options may say this of `hold`. One from the state or from an answer may say `hold = true`.
    fn may_say_hold(&mut self, options: Held<'a>, hold: bool) -> Walked<bool> {
        let said = self.index(options, Held::Known(self.stack.new_text(b"hold")))?;
        let is_unknown = |it: &Held| *it == Held::Data || it.route().is_some();
        // In advice, a field that the first turn has fetched would be a known table.
        let may_be_unknown = hold && self.trail.is_none();
        Ok(self.members(said).iter().any(|it| *it == Held::Bool(hold) || (may_be_unknown && is_unknown(it))))
    }

    /// The walk goes on behind a letter that says `hold = false`, since another path may have set that option.
    fn post(&mut self, id: Held<'a>, handler: Option<Held<'a>>, options: Held<'a>) -> Walked<()> {
        let handlers = handler.map_or(Ok(Vec::new()), |handler| self.targets(handler))?;
        let ids = self.use_others(id);
        if self.trail.is_some() && self.may_say_hold(options, false)? {
            let ids = if self.is_rehearsing() { Ok(()) } else { ids.map(drop) };
            return ids.map(|()| self.advise_on_burden(Burden::HasLetOthersIn));
        }
        self.advise_on_wait(Some(&handlers));
        let ids = ids?;
        if self.may_say_hold(options, true)? {
            return Err(Unshown::Holds);
        }
        // The other side may give anything in return.
        if self.index(options, Held::Known(self.stack.new_text(b"offer")))? != Held::Nil {
            self.note(Reach::Items, Access::Changes);
        }
        self.spend(ids.len() * handlers.len())?;
        self.found.has_effects_elsewhere = true;
        self.found.callees.extend(ids.iter().flat_map(|id| handlers.iter().map(|name| (id.clone(), name.clone()))));
        Ok(())
    }

    fn trade(&mut self, terms: Held<'a>) -> Walked<()> {
        let with = Held::Known(self.stack.new_text(b"with"));
        // The terms are one leg, or a list of them.
        let (party, first_leg) = (self.index(terms, with)?, self.index(terms, Held::Number(1.0))?);
        let has_legs = match terms {
            Held::Known(value) => {
                party == Held::Nil
                    || value.table().is_some_and(|it| it.element_count() > 0 || self.may_have_added_element(it))
            }
            _ => first_leg != Held::Nil,
        };
        self.use_others(party)?;
        if has_legs {
            let legs = self.index(terms, Held::Data)?;
            let parties = self.index(legs, with)?;
            self.use_others(parties)?;
        }
        self.found.has_effects_elsewhere = true;
        self.note(Reach::Items, Access::Changes);
        self.note(Reach::Offers, Access::Changes);
        if self.advise_on_trade() {
            self.note(Reach::Items, Access::Changes);
        }
        Ok(())
    }

    fn sleep(&mut self, arguments: &[Held<'a>]) -> Called<'a> {
        self.pass_all(arguments, Passed::ByCopy)?;
        let options = arguments.get(1).copied().unwrap_or(Held::Nil);
        let said = self.index(options, Held::Known(self.stack.new_text(b"hold")))?;
        if !self.members(said).iter().all(|it| matches!(it, Held::Nil | Held::Bool(false))) {
            self.advise_on_wait(None);
            return Err(Unshown::Holds);
        }
        if self.trail.is_some() && !self.is_in_branch {
            self.advise_on_burden(Burden::HasLetOthersIn);
            return Ok(Some([Held::Nil; RESULTS]));
        }
        self.found.may_sleep = true;
        if self.is_in_branch { Err(Unshown::SleepingBranch) } else { Ok(None) }
    }

    fn send(&mut self, id: Held<'a>, options: Held<'a>) -> Walked<()> {
        match self.targets(id) {
            Ok(ids) => ids.into_iter().for_each(|id| self.note(Reach::Other(id), Access::Changes)),
            Err(_) => {
                self.has_lacked_name = true;
                self.note(Reach::Others, Access::Changes)
            }
        }
        self.note(Reach::Sends, Access::Changes);
        // A reply is a timer.
        if options != Held::Nil {
            self.note(Reach::Timers, Access::Changes);
        }
        Ok(())
    }
}
