//! What a session keeps of an object's last view, so that the next can come as changes.

use lanternfall_model::changes::{Body, Step};
use lanternfall_model::items::HeardItems;
use lanternfall_model::protocol::ObjectView;

/// How a view has come.
pub enum Form {
    /// Whole, and the next may be changes to it.
    Base,
    Changes(Vec<Step>),
    /// With its whole state, which need not be kept. If there is a version, it has only the items that have changed since.
    Plain(Option<u64>),
}

#[derive(Clone, Default)]
pub struct Heard {
    /// With its version.
    body: Option<Box<(u64, Body)>>,
    items: HeardItems,
}

impl Heard {
    /// Makes a view whole. False means that the session has missed a view, and needs a whole one.
    #[must_use]
    pub fn complete(&mut self, version: u64, view: Option<&mut ObjectView>, form: Form) -> bool {
        match (form, view) {
            (Form::Changes(steps), Some(view)) => {
                let after = |(held, body): &(u64, Body)| body.after(Step::needed(&steps, *held, version)?);
                let Some(body) = self.body.as_deref().and_then(after) else { return false };
                view.set_body(body.clone());
                *self = Heard { body: Some(Box::new((version, body))), items: HeardItems::default() };
                true
            }
            (Form::Base, Some(view)) => {
                self.body = Some(view.body()).filter(Body::is_large).map(|body| Box::new((version, body)));
                self.items.complete(version, Some(&mut view.items), None)
            }
            (form, view) => {
                let since = if let Form::Plain(since) = form { since } else { None };
                self.body = None;
                self.items.complete(version, view.map(|view| &mut view.items), since)
            }
        }
    }
}
