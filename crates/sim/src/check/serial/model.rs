//! A shop's state as a plain value, on which turns run one at a time.

use crate::check::Verdict;
use crate::workload::market::QUEUE;
use serde_json::Value as Json;
use std::collections::{BTreeMap, VecDeque};

/// What a line did with a path, and the value that it got or left there.
#[derive(Clone, Debug)]
pub enum Access {
    Read(String, i64),
    /// Through `world.read(self.id)`.
    View(String, i64),
    Count(String, i64),
    Write(String, i64),
    /// A change that raised.
    Conflict(String),
    Push(i64),
    Pop(i64),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    /// By path. None is 0.
    numbers: BTreeMap<String, i64>,
    queue: VecDeque<i64>,
}

impl State {
    pub fn of(state: &Json) -> State {
        let mut model = State::default();
        model.add("", state);
        model
    }

    fn add(&mut self, path: &str, value: &Json) {
        match value {
            Json::Object(fields) => {
                fields.iter().for_each(|(key, value)| self.add(format!("{path}.{key}").trim_start_matches('.'), value))
            }
            Json::Array(list) => self.queue = list.iter().map(|it| it.as_i64().expect("a number")).collect(),
            _ => drop(self.numbers.insert(path.into(), value.as_i64().expect("a number"))),
        }
    }

    pub fn get(&self, path: &str) -> i64 {
        self.numbers.get(path).copied().unwrap_or(0)
    }

    /// Fails if the line saw something else than is here.
    pub fn apply(&mut self, access: &Access) -> Verdict {
        let (seen, here) = match access {
            Access::Read(path, seen) | Access::View(path, seen) => (*seen, self.get(path)),
            Access::Count(table, seen) if table == QUEUE => (*seen, self.queue.len() as i64),
            Access::Count(table, seen) => {
                (*seen, self.numbers.keys().filter(|it| it.starts_with(table)).count() as i64)
            }
            Access::Pop(seen) => (*seen, self.queue.pop_front().unwrap_or(0)),
            Access::Write(..) | Access::Push(_) | Access::Conflict(_) => (0, 0),
        };
        require!(seen == here, "it did {access:?}, where one turn at a time gives {here}");
        match access {
            Access::Write(path, 0) => _ = self.numbers.remove(path),
            Access::Write(path, value) => _ = self.numbers.insert(path.clone(), *value),
            Access::Push(value) => self.queue.push_back(*value),
            _ => {}
        }
        Ok(())
    }
}
