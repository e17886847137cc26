//! What the drill's world should hold, and what each command should make of that.

use crate::archive::json_lines;
use crate::cluster::lanternfall;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::path::Path;

#[derive(Clone, Default, PartialEq)]
pub struct Object {
    pub state: Value,
    /// Of its one store.
    pub keys: BTreeMap<String, Value>,
    pub coins: u64,
}

pub type Objects = BTreeMap<String, Object>;

#[derive(Clone, Default)]
pub struct Model {
    pub objects: Objects,
    /// The step at which each object was made.
    pub lives: BTreeMap<String, usize>,
    /// The day of each of the bank's payments. The first is of one coin, the second of two, and so on.
    pub payments: Vec<i64>,
    pub step: usize,
    pub day: i64,
}

/// A backup of the archive.
#[derive(Clone)]
pub struct Moment {
    pub name: String,
    pub model: Model,
}

pub struct Erasure {
    pub avatar: String,
    pub life: usize,
    pub step: usize,
}

impl std::fmt::Debug for Object {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let mut counts = BTreeMap::<_, usize>::new();
        self.keys.values().for_each(|value| *counts.entry(value.to_string()).or_default() += 1);
        write!(f, "{} with {} coins, and keys by value {counts:?}", self.state, self.coins)
    }
}

impl Object {
    pub fn erased() -> Object {
        Object { state: json!({ "erased": true }), ..Object::default() }
    }
}

/// None if `export` fails.
pub fn exported(from: &Path, options: &[&str]) -> Option<Objects> {
    let (output, mut objects) = (lanternfall().arg("export").arg(from).args(options).output().unwrap(), Objects::new());
    for line in json_lines(&output) {
        let object = objects.entry(line["id"].as_str().unwrap().into()).or_default();
        match line["key"].as_str() {
            Some(key) => _ = object.keys.insert(key.into(), line["value"].clone()),
            None => {
                (object.state, object.coins) = (line["state"].clone(), line["items"]["coins"].as_u64().unwrap_or(0))
            }
        }
    }
    output.status.success().then_some(objects)
}

impl Model {
    pub fn make(&mut self, id: &str, object: Object) {
        self.objects.insert(id.into(), object);
        self.lives.insert(id.into(), self.step);
    }

    /// Only an object of the same life is set back, and one that is gone is made again.
    pub fn revert(&mut self, id: &str, then: &Model) {
        let Some(saved) = then.objects.get(id) else { return };
        match self.objects.get_mut(id) {
            None => self.make(id, Object { coins: 0, ..saved.clone() }),
            Some(object) if self.lives[id] == then.lives[id] => {
                *object = Object { coins: object.coins, ..saved.clone() }
            }
            Some(_) => {}
        }
    }

    /// What a restore of this moment holds. A name that no one had then is kept from being taken.
    pub fn restored(&self, erasures: &[Erasure]) -> Objects {
        let mut objects = self.objects.clone();
        for Erasure { avatar, life, .. } in erasures.iter().filter(|erasure| erasure.step > self.step) {
            if !self.objects.contains_key(avatar) || self.lives[avatar] == *life {
                objects.insert(avatar.clone(), Object::erased());
            }
        }
        objects
    }
}
