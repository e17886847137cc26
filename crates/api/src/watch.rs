//! A stream's updates as named events.

use crate::objects::{check_ids, visible_to};
use lanternfall_client::{RegionUpdate, Update};
use lanternfall_model::items::SentInventories;
use lanternfall_model::protocol::ObjectView;
use lanternfall_model::{Code, Error, Name, Principal};
use serde::{Deserialize, Serialize};
use serde_json::json;

#[derive(Deserialize)]
pub struct Form {
    #[serde(default)]
    items: ItemsForm,
}

/// Programs that were written for a release expect every item in every view, so `Changed` must be asked for. It saves
/// 135 KB a view at 5,000 kinds (journal/changed-items.md), and any reader that keeps the last inventory should use it.
#[derive(Default, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum ItemsForm {
    #[default]
    All,
    Changed,
}

/// Writes events in the form in which they travel.
pub trait Writer {
    type Text;

    fn event(&self, name: &str, data: &impl Serialize) -> Self::Text;

    fn whole_view(&self, holder: &Principal, view: &ObjectView) -> Self::Text {
        self.event("view", &visible_to(holder, view.clone()))
    }
}

/// Turns one stream's updates into events for its reader.
pub struct Narrator<W> {
    writer: W,
    holder: Principal,
    items: ItemsForm,
    sent: SentInventories,
}

#[derive(Serialize)]
struct Spawned<View> {
    #[serde(flatten)]
    view: View,
    life: u32,
}

impl<W: Writer> Narrator<W> {
    pub fn new(writer: W, holder: Principal, form: Form) -> Narrator<W> {
        Narrator { writer, holder, items: form.items, sent: SentInventories::default() }
    }

    /// The event for a view with `changed_items` in place of `items`, unless the view must go whole.
    fn short_view(&mut self, view: &ObjectView) -> Option<W::Text> {
        let mut items = (self.items == ItemsForm::Changed).then(|| view.items.clone())?;
        self.sent.shorten(&view.id, view.version, &mut items)?;
        let mut short = json!(visible_to(&self.holder, ObjectView { items, ..view.clone() }));
        short["changed_items"] = short.as_object_mut()?.remove("items")?;
        Some(self.writer.event("view", &short))
    }

    pub fn of_object(&mut self, update: Update) -> W::Text {
        match update {
            Update::View { object: Some(view), .. } => {
                self.short_view(&view).unwrap_or_else(|| self.writer.whole_view(&self.holder, &view))
            }
            Update::View { id, version, .. } => {
                self.sent.forget(&id);
                self.writer.event("view", &json!({ "id": id, "version": version, "deleted": true }))
            }
            Update::Emit { id, name, data } => {
                self.writer.event("emit", &json!({ "id": id, "name": name, "data": data }))
            }
            Update::Missed { id } => self.writer.event("missed", &json!({ "id": id })),
        }
    }

    /// `life` is what the region's stream says of this update.
    pub fn of_region(&mut self, update: RegionUpdate, life: Option<u32>) -> W::Text {
        match &update {
            // A spawn is its object's first view, so it is noted and goes whole.
            RegionUpdate::Spawn(view) | RegionUpdate::View(view) => {
                if let Some(short) = self.short_view(view) {
                    return short;
                }
            }
            RegionUpdate::Delete { id } => self.sent.forget(id),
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
