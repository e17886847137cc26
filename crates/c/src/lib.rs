//! The C library. `clients/c/include/lanternfall.h` is its contract, and says what each function needs of its pointers.
//!
//! A game's thread only copies its arguments into a queue. The library's own thread parses them with `lanternfall_api`,
//! sends them through the Rust client, and writes each answer as a line of JSON for `lf_poll`.

#![allow(clippy::missing_safety_doc, reason = "the header has the contract")]
#![expect(unsafe_code, reason = "C passes raw pointers")]

mod connection;
mod floats;
mod frames;
mod inbox;
mod lines;
mod outbox;
mod process;
mod requests;
mod watches;
mod worker;

use connection::Connection;
use inbox::{Arguments, Job};
use lanternfall_model::space::Point;
use lanternfall_model::{Code, Error};
use std::ffi::{CStr, c_char};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{ptr, slice, time::Duration};

/// A queue's buffer is used again, unless a burst has made it larger than this.
const KEPT_BYTES: usize = 4 << 20;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn text<'a>(what: &str, bytes: &'a [u8]) -> Result<&'a str, Error> {
    str::from_utf8(bytes).map_err(|_| Code::Invalid.because(format!("{what} is not valid text in UTF-8")))
}

/// No panic may unwind into C, and no game's settings for floating point may apply here.
fn guarded<T>(work: impl FnOnce() -> T) -> Option<T> {
    let _settings = floats::use_defaults();
    catch_unwind(AssertUnwindSafe(work)).ok()
}

unsafe fn bytes<'a>(pointer: *const c_char) -> Option<&'a [u8]> {
    (!pointer.is_null()).then(|| unsafe { CStr::from_ptr(pointer) }.to_bytes())
}

unsafe fn required<'a>(what: &str, pointer: *const c_char) -> Result<&'a [u8], Error> {
    unsafe { bytes(pointer) }.ok_or_else(|| null(what))
}

fn null(what: &str) -> Error {
    Code::Invalid.because(format!("{what} is a null pointer"))
}

/// Cuts the message between characters, and always ends it with a zero.
unsafe fn write_message(message: &str, buffer: *mut c_char, size: usize) {
    if !buffer.is_null() && size > 0 {
        let length = message.floor_char_boundary(size - 1);
        unsafe {
            ptr::copy_nonoverlapping(message.as_ptr(), buffer.cast(), length);
            buffer.add(length).write(0);
        }
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lf_open(cluster_json: *const c_char, error: *mut c_char, size: usize) -> *mut Connection {
    let opened =
        guarded(|| Connection::open(text("cluster_json", unsafe { required("cluster_json", cluster_json) }?)?));
    let (connection, message) = match opened.unwrap_or_else(|| Err(Code::Refused.because("the library failed"))) {
        Ok(connection) => (Box::into_raw(Box::new(connection)), String::new()),
        Err(failure) => (ptr::null_mut(), failure.to_string()),
    };
    unsafe { write_message(&message, error, size) };
    connection
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lf_request(
    connection: *const Connection,
    tag: u64,
    method: *const c_char,
    path: *const c_char,
    body: *const c_char,
    key: *const c_char,
) {
    let copy = |into: &mut Arguments| unsafe {
        let (method, path) = (required("the method", method)?, required("the path", path)?);
        let body = requests::bounded(bytes(body).unwrap_or_default())?;
        let [method, path, body] = [method, path, body].map(|text| into.add_text(text));
        Ok(Job::Request { method, path, body, key: bytes(key).map(|key| into.add_text(key)) })
    };
    let send = |connection: &Connection| {
        // An earlier watch under this tag ends even if this one is refused.
        if unsafe { bytes(path) }.is_some_and(requests::is_watch) {
            connection.cancel(tag);
        }
        connection.send(tag, copy)
    };
    guarded(|| unsafe { connection.as_ref() }.map(send));
}

unsafe fn array<'a, T>(what: &str, pointer: *const T, count: usize) -> Result<&'a [T], Error> {
    match count {
        0 => Ok(&[]),
        _ if pointer.is_null() => Err(null(what)),
        _ => Ok(unsafe { slice::from_raw_parts(pointer, count) }),
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lf_frame(
    connection: *const Connection,
    tag: u64,
    region: *const c_char,
    number: u64,
    ids: *const *const c_char,
    xyz: *const Point,
    count: usize,
) {
    let copy = |into: &mut Arguments| unsafe {
        let region = into.add_text(required("the region", region)?);
        frames::check_count(count)?;
        let (ids, points) = (array("ids", ids, count)?, array("xyz", xyz, count)?);
        let ids = into.add_ids(ids.iter().map(|id| required("an id", *id)))?;
        Ok(Job::Frame { region, number, ids, points: into.add_points(points) })
    };
    guarded(|| unsafe { connection.as_ref() }.map(|connection| connection.send(tag, copy)));
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lf_cancel(connection: *const Connection, tag: u64) {
    guarded(|| unsafe { connection.as_ref() }.map(|connection| connection.cancel(tag)));
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lf_poll(connection: *const Connection, wait_ms: u32) -> *const c_char {
    let line = guarded(|| unsafe { connection.as_ref() }?.poll(Duration::from_millis(wait_ms.into())));
    line.flatten().unwrap_or(ptr::null())
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lf_close(connection: *mut Connection) {
    if !connection.is_null() {
        guarded(|| unsafe { Box::from_raw(connection) }.close());
    }
}
