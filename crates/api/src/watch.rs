//! A stream's updates as named events.

use crate::objects::{check_ids, visible_to};
use lanternfall_client::{Client, Progress, RegionNews, RegionStream, RegionUpdate, Update};
use lanternfall_model::changes::{Bases, Earlier};
use lanternfall_model::items::SentInventories;
use lanternfall_model::protocol::ObjectView;
use lanternfall_model::{Code, Error, Name, Packed, Principal, is_like_vector_key, things};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::borrow::Cow;

#[derive(Deserialize)]
pub struct Form {
    #[serde(default)]
    items: Extent,
    #[serde(default)]
    state: Extent,
    /// For a region's stream that is to give cursors: the last one, or `START`.
    after: Option<String>,
}

const START: &str = "start";

/// Programs that were written for a release expect every item and field in every view, so `Changed` must be asked for. It saves
/// 135 KB a view at 5,000 kinds (journal/changed-items.md), and 3.8 KB for a 4 KB object that moves (journal/changed-fields.md).
/// Any reader that keeps the last view should use it.
#[derive(Clone, Copy, Default, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum Extent {
    #[default]
    All,
    Changed,
}

impl Form {
    /// An `EventSource` connects again with its first address, so the id of its `last_event` counts for more.
    pub fn follow_region(
        &self,
        client: &Client,
        region: &str,
        holder: Option<Principal>,
        last_event: Option<&str>,
    ) -> Result<RegionStream, Error> {
        let Some(after) = &self.after else { return Ok(client.follow_region_for(region, holder)) };
        let cursor = (after != START).then(|| after.parse()).transpose()?;
        Ok(client.resume_region_for(region, holder, last_event.and_then(|id| id.parse().ok()).or(cursor)))
    }
}

/// Writes events in the form in which they travel.
pub trait Writer {
    type Text;

    fn event(&self, name: &str, data: &impl Serialize) -> Self::Text;

    fn cursor(&self, cursor: &str) -> Self::Text {
        self.event("cursor", &json!({ "cursor": cursor }))
    }

    fn whole_view(&self, holder: &Principal, view: &ObjectView) -> Self::Text {
        self.event("view", &visible_to(holder, view.clone()))
    }
}

/// Turns one stream's updates into events for its reader.
pub struct Narrator<W> {
    writer: W,
    holder: Principal,
    /// Each is present if the reader takes changes of that part.
    inventories: Option<SentInventories>,
    states: Option<Bases>,
}

#[derive(Serialize)]
struct Spawned<View> {
    #[serde(flatten)]
    view: View,
    life: u32,
}

/// A view that has changes in place of its state, its items or both.
#[derive(Serialize)]
struct ShortView<'a> {
    id: &'a Name,
    script: &'a Option<Name>,
    creator: &'a Name,
    #[serde(skip_serializing_if = "Option::is_none")]
    owner: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    state: Option<&'a Packed>,
    #[serde(skip_serializing_if = "Option::is_none")]
    changed_fields: Option<&'a Packed>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    removed_fields: Vec<Cow<'a, str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    items: Option<&'a Packed>,
    #[serde(skip_serializing_if = "Option::is_none")]
    changed_items: Option<&'a Packed>,
    #[serde(skip_serializing_if = "Option::is_none")]
    properties: Option<Packed>,
    version: u64,
    age_ms: u32,
}

/// The fields of `new` that are not so in `old`, and the names of those that only `old` has.
fn compare_fields<'a>(old: &'a Packed, new: &Packed) -> (Packed, Vec<Cow<'a, str>>) {
    let (mut olds, mut removed) = (old.fields().peekable(), Vec::new());
    let changed = Packed::build(|writer| {
        writer.map();
        for field @ (name, value) in new.fields() {
            removed.extend(std::iter::from_fn(|| olds.next_if(|(old, _)| *old < name)));
            if olds.next_if(|(old, _)| *old == name) != Some(field) {
                writer.chunk(name);
                writer.chunk(value);
            }
        }
    });
    (changed, removed.into_iter().chain(olds).map(|(name, _)| String::from_utf8_lossy(name)).collect())
}

/// Whether JSON spells each field's name in one way, whatever other fields go with it, and spells no two alike.
fn has_plain_names(state: &Packed) -> bool {
    state.fields().all(|(name, _)| str::from_utf8(name).is_ok_and(|name| !is_like_vector_key(name)))
}

impl<W: Writer> Narrator<W> {
    pub fn new(writer: W, holder: Principal, form: &Form) -> Narrator<W> {
        let inventories = (form.items == Extent::Changed).then(SentInventories::default);
        let states = (form.state == Extent::Changed).then(|| Bases::new(&holder));
        Narrator { writer, holder, inventories, states }
    }

    /// The event for a view with changes in it, unless the view must go whole.
    fn short_view(&mut self, view: &ObjectView) -> Option<W::Text> {
        if self.inventories.is_none() && self.states.is_none() {
            return None;
        }
        let mut view = visible_to(&self.holder, view.clone());
        let old_state = match self.states.as_mut().map(|states| states.exchange(&view)) {
            Some(Earlier::View(_, body)) if has_plain_names(&body.state) && has_plain_names(&view.state) => {
                Some(body.state)
            }
            _ => None,
        };
        let items_since = self.inventories.as_mut().and_then(|it| it.shorten(&view.id, view.version, &mut view.items));
        if old_state.is_none() && items_since.is_none() {
            return None;
        }
        // Every field is named, so that a new one cannot be left out.
        let ObjectView { id, script, creator, state, items, version, age_ms } = &view;
        let (changed_fields, removed) = old_state.as_ref().map(|old| compare_fields(old, state)).unzip();
        let counts = items.counts().0;
        let short = ShortView {
            id,
            script,
            creator,
            owner: things::owner_of(id),
            state: changed_fields.is_none().then_some(state),
            changed_fields: changed_fields.as_ref(),
            removed_fields: removed.unwrap_or_default(),
            items: items_since.is_none().then_some(&counts),
            changed_items: items_since.is_some().then_some(&counts),
            properties: Some(items.properties()).filter(Packed::has_fields),
            version: *version,
            age_ms: *age_ms,
        };
        Some(self.writer.event("view", &short))
    }

    fn forget(&mut self, id: &Name) {
        self.inventories.iter_mut().for_each(|inventories| inventories.forget(id));
        self.states.iter_mut().for_each(|states| _ = states.forget(id));
    }

    pub fn of_object(&mut self, update: Update) -> W::Text {
        match update {
            Update::View { object: Some(view), .. } => {
                self.short_view(&view).unwrap_or_else(|| self.writer.whole_view(&self.holder, &view))
            }
            Update::View { id, version, .. } => {
                self.forget(&id);
                self.writer.event("view", &json!({ "id": id, "version": version, "deleted": true }))
            }
            Update::Emit { id, name, data } => {
                self.writer.event("emit", &json!({ "id": id, "name": name, "data": data }))
            }
            Update::Missed { id } => self.writer.event("missed", &json!({ "id": id })),
        }
    }

    /// `life` is what the region's stream says of this update.
    pub fn of_region(&mut self, news: RegionNews, life: Option<u32>) -> W::Text {
        let update = match news {
            RegionNews::Update(update) => update,
            RegionNews::Progress(Progress::Unchanged(ids)) => {
                return self.writer.event("unchanged", &json!({ "ids": ids }));
            }
            RegionNews::Progress(Progress::Reached(cursor)) => return self.writer.cursor(&cursor.to_string()),
        };
        match &update {
            // A spawn is its object's first view, so it is noted and goes whole.
            RegionUpdate::Spawn(view) | RegionUpdate::View(view) => {
                if let Some(short) = self.short_view(view) {
                    return short;
                }
            }
            RegionUpdate::Delete { id } => self.forget(id),
            _ => {}
        }
        let (name, data) = update.to_json();
        match life {
            Some(life) => self.writer.event(name, &Spawned { view: data, life }),
            None => self.writer.event(name, &data),
        }
    }
}

#[derive(Deserialize)]
pub struct IdsInQuery {
    ids: String,
}

impl IdsInQuery {
    pub fn split(&self) -> Vec<Name> {
        self.ids.split(',').map(Name::from).collect()
    }
}

pub fn check_watch(holder: &Principal, ids: &[Name]) -> Result<(), Error> {
    check_ids(ids)?;
    ids.iter().try_for_each(|id| holder.check_follow(id))?;
    if ids.is_empty() {
        return Err(Code::Invalid.because("a watch needs at least one id"));
    }
    Ok(())
}
