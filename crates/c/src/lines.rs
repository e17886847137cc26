//! The lines that `lf_poll` returns. The header promises the order of their fields, and that no space lies between them.

use lanternfall_api::{Refusal, StatusCode, status_of, watch::Writer};
use lanternfall_model::Error;
use serde::Serialize;
use std::ffi::CString;

#[derive(Serialize)]
struct Answer<Body> {
    tag: u64,
    status: u16,
    body: Body,
}

#[derive(Serialize)]
struct Event<'a, Data> {
    tag: u64,
    event: &'a str,
    data: Data,
}

fn line(fields: &impl Serialize) -> CString {
    CString::new(serde_json::to_vec(fields).expect("it has a JSON form")).expect("JSON escapes each zero")
}

pub fn success(tag: u64, body: impl Serialize) -> CString {
    line(&Answer { tag, status: StatusCode::OK.as_u16(), body })
}

pub fn failure(tag: u64, error: Error) -> CString {
    line(&Answer { tag, status: status_of(&error).as_u16(), body: Refusal::from(error) })
}

/// Writes the events of the watch that has this tag.
pub struct Tagged(pub u64);

impl Writer for Tagged {
    type Text = CString;

    fn event(&self, event: &str, data: &impl Serialize) -> CString {
        line(&Event { tag: self.0, event, data })
    }
}
