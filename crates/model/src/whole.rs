//! Whole numbers that are too large to be held exactly.
//!
//! A value's numbers are Luau's, which past 2^53 skip whole numbers, so two long ids would become one. A number that is
//! written out in digits is therefore refused there. One with an exponent, such as `1e300`, never claimed to be exact.

use crate::limits::COUNT_END;
use crate::{Code, Error};
use serde::de::{self, Deserialize, Deserializer};

/// How many digits 2^53 has.
const EXACT_DIGITS: usize = 16;

pub fn too_large(number: impl std::fmt::Display) -> Error {
    Code::Invalid.because(format!(
        "{number:.60} is beyond 2^53, where whole numbers cannot be held exactly; write it as a string, in quotes"
    ))
}

/// Whether `number` is written out in digits, and is beyond 2^53.
fn is_too_large(number: &str) -> bool {
    let unsigned = number.trim_start_matches(['-', '+']);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    if whole.len() < EXACT_DIGITS || !is_digits(whole) || !is_digits(fraction) {
        return false;
    }
    // JSON writers, ours too, give a float of up to 10^16 as its exact digits and `.0`.
    let is_float = || !fraction.is_empty() && whole.parse::<f64>().is_ok_and(|held| format!("{held:.0}") == whole);
    !whole.parse::<u64>().is_ok_and(|whole| whole <= COUNT_END) && !is_float()
}

/// The rule inside scripts, which may compute with floats of any size: such a number must print as it was written.
pub fn loses_digits(number: &str) -> bool {
    if let Some(whole) = number.strip_prefix("0x").and_then(|digits| u64::from_str_radix(digits, 16).ok()) {
        return whole as f64 as u128 != u128::from(whole);
    }
    let digits = number.trim_start_matches(['-', '+', '0']).split('.').next().unwrap_or_default();
    is_too_large(number) && digits.parse::<f64>().is_ok_and(|held| held.is_finite() && held.to_string() != digits)
}

/// Whether there is a run of that many digits, other than a fraction. Any such run covers one of the bytes that this looks at.
fn has_long_digits(text: &[u8]) -> bool {
    let is_digit = |byte: &&u8| byte.is_ascii_digit();
    (0..text.len()).step_by(EXACT_DIGITS).filter(|at| text[*at].is_ascii_digit()).any(|at| {
        let start = at - text[..at].iter().rev().take(EXACT_DIGITS).take_while(is_digit).count();
        let is_first = !matches!(text[..start].last(), Some(b'.' | b'0'..=b'9'));
        is_first && text[start..].iter().take(EXACT_DIGITS).take_while(is_digit).count() == EXACT_DIGITS
    })
}

/// The first number in JSON text that is too large. A parser cannot be asked, because it reads the longest of them as floats.
pub fn too_large_in(json: &[u8]) -> Option<&str> {
    if !has_long_digits(json) {
        return None;
    }
    let mut rest = json;
    while let Some((&first, after)) = rest.split_first() {
        let length = match first {
            b'"' => {
                let mut is_escaped = false;
                let is_end = |byte: &u8| {
                    let was_escaped = std::mem::replace(&mut is_escaped, false);
                    is_escaped = !was_escaped && *byte == b'\\';
                    !was_escaped && *byte == b'"'
                };
                after.iter().position(is_end)? + 2
            }
            b'-' | b'0'..=b'9' => {
                let length = rest.iter().take_while(|byte| byte.is_ascii_digit() || b"+-.eE".contains(byte)).count();
                if let Some(number) = str::from_utf8(&rest[..length]).ok().filter(|number| is_too_large(number)) {
                    return Some(number);
                }
                length
            }
            _ => 1,
        };
        rest = &rest[length..];
    }
    None
}

/// Parses JSON that a user wrote.
pub fn parse_json<T: serde::de::DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    let parsed = serde_json::from_slice(json)?;
    too_large_in(json).map_or(Ok(parsed), |number| Err(serde::de::Error::custom(too_large(number).message)))
}

/// A field's whole number. Many languages have only floats, and write 1 as `1.0`.
struct Whole<T>(T);

impl<'de, T: TryFrom<u64>> Deserialize<'de> for Whole<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Whole<T>, D::Error> {
        let number = serde_json::Number::deserialize(deserializer)?;
        let is_exact = |float: &f64| float.fract() == 0.0 && (0.0..=COUNT_END as f64).contains(float);
        let whole = number.as_u64().or_else(|| number.as_f64().filter(is_exact).map(|float| float as u64));
        let fitting = whole.and_then(|whole| T::try_from(whole).ok()).map(Whole);
        fitting.ok_or_else(|| de::Error::custom(format!("{number} is negative, too large or not whole")))
    }
}

/// For `deserialize_with` on a field of JSON, as is `optional`.
pub fn required<'de, D: Deserializer<'de>, T: TryFrom<u64>>(deserializer: D) -> Result<T, D::Error> {
    Whole::deserialize(deserializer).map(|whole| whole.0)
}

pub fn optional<'de, D: Deserializer<'de>, T: TryFrom<u64>>(deserializer: D) -> Result<Option<T>, D::Error> {
    Ok(Option::<Whole<T>>::deserialize(deserializer)?.map(|whole| whole.0))
}

/// None unless the sum is within 2^53.
pub fn add(one: f64, other: f64) -> Option<f64> {
    let (sum, end) = (one + other, COUNT_END as f64);
    // 2^53 + 1 rounds to 2^53.
    (sum.abs() < end || (sum.abs() == end && sum - one == other && sum - other == one)).then_some(sum)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Packed;
    use serde_json::json;

    #[test]
    fn numbers_that_would_lose_digits_are_found_in_json() {
        for number in
            ["9007199254740993", "-9007199254740993", "76561198000000000", "76561198000000001.0", &"9".repeat(40)]
        {
            let json = format!(r#"{{"a\\": "\"", "b": [1, {number}]}}"#);
            for indent in 0..EXACT_DIGITS {
                assert_eq!(too_large_in((" ".repeat(indent) + &json).as_bytes()), Some(number));
            }
        }
        let fine = r#"[9007199254740992, -9007199254740992, 1e300, 7.6561198e16, 9100000000000000.0, 0.12345678901234567890,
            "76561198000000001", "\"76561198000000001", {"76561198000000001": 1}]"#;
        assert_eq!(too_large_in(fine.as_bytes()), None);
    }

    #[test]
    fn a_value_that_was_made_from_one_is_refused_by_name() {
        for number in [json!(76561198000000001_u64), json!(-9007199254740993_i64), json!(u64::MAX)] {
            let error = Packed::from_json(&json!({ "ids": [number] })).check("args").unwrap_err();
            assert!(error.code == Code::Invalid && error.message.contains(&number.to_string()), "{error}");
        }
    }

    #[test]
    fn every_float_survives_json() {
        for step in 0..20_000_u64 {
            let number = f64::from_bits(xxhash_rust::xxh3::xxh3_64(&step.to_le_bytes()));
            for number in [number, (COUNT_END + step * 999_999_999_998) as f64].into_iter().filter(|it| it.is_finite())
            {
                let value = Packed::number(number);
                assert_eq!(parse_json::<Packed>(&serde_json::to_vec(&value).unwrap()).unwrap(), value);
            }
        }
    }

    #[test]
    fn a_sum_stays_within_the_exact_range() {
        let end = COUNT_END as f64;
        assert_eq!([add(end - 1.0, 1.0), add(0.5, 0.25), add(end, -1.0)], [Some(end), Some(0.75), Some(end - 1.0)]);
        assert_eq!([add(end, 1.0), add(1.0, end), add(end - 1.0, 2.0), add(-end, -1.0), add(1e308, 1e308)], [None; 5]);
    }
}
