//! Marks a test as expected to fail. The tests in Luau, in Python and of the console each have a function like this.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// Runs the test of an open bug, which has this number in docs/known-issues.md.
///
/// # Panics
///
/// Unless `test` panics with a message that holds `words`, which should be those of the bug's own assertion. So a test
/// that breaks in another way fails, and so does one whose bug is gone.
#[track_caller]
pub fn known_bug(number: u32, words: &str, test: impl FnOnce()) {
    assert!(!words.is_empty(), "name the assertion that bug {number} fails");
    let Err(panic) = catch_unwind(AssertUnwindSafe(test)) else {
        panic!("bug {number} no longer shows: remove its mark, and its line among the known issues")
    };
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    if !message.is_some_and(|message| message.contains(words)) {
        resume_unwind(panic)
    }
}

#[cfg(test)]
mod tests {
    use super::known_bug;

    #[test]
    fn a_marked_test_passes_while_its_own_assertion_fails() {
        known_bug(0, "a coin is lost", || panic!("a coin is lost"));
        known_bug(0, "a coin is lost", || assert_eq!([1].len(), 2, "a coin is lost"));
    }

    #[test]
    #[should_panic(expected = "bug 0 no longer shows")]
    fn it_fails_once_the_bug_is_gone() {
        known_bug(0, "a coin is lost", || ());
    }

    #[test]
    #[should_panic(expected = "the set-up broke")]
    fn it_fails_for_any_other_reason() {
        known_bug(0, "a coin is lost", || panic!("the set-up broke"));
    }
}
