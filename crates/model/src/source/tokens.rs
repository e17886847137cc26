//! Splits Luau source into tokens, in one pass and with no recursion, so it is safe where the compiler is not.

/// The sign of `..` and `...`, which must not look like the dot before a field.
const DOTS: u8 = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Token<'a> {
    Word(&'a str),
    Number(&'a str),
    /// What stands between a string's quotes.
    Text(&'a str),
    /// One character of an operator, a bracket, or a backtick for a piece of an interpolated string.
    Sign(u8),
}

/// The length of the `[[...]]` or `[==[...]==]` that `text` starts with, and its contents.
fn long_bracket(text: &str) -> Option<(usize, &str)> {
    let level = text.strip_prefix('[')?.bytes().take_while(|byte| *byte == b'=').count();
    let rest = text[1 + level..].strip_prefix('[')?;
    let end = rest.find(&format!("]{}]", "=".repeat(level)));
    Some(end.map_or((text.len(), rest), |end| (end + 2 * (level + 2), &rest[..end])))
}

/// Where the first of `ends` stands after the opening character, escapes aside.
fn string_end(text: &str, ends: &[u8]) -> usize {
    let mut at = 1;
    while let Some(byte) = text.as_bytes().get(at).filter(|byte| !ends.contains(byte)) {
        at += if *byte == b'\\' { 2 } else { 1 };
    }
    at.min(text.len())
}

fn number_length(text: &[u8]) -> usize {
    let is_part = |at: &usize| match text[*at] {
        b'+' | b'-' => matches!(text[at - 1], b'e' | b'E') && !matches!(text[1], b'x' | b'X'),
        byte => byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'.'),
    };
    1 + (1..text.len()).take_while(is_part).count()
}

/// Each token with its line. A source that is not Luau gives tokens of some sort, and is for the compiler to refuse.
pub fn tokens(source: &str) -> Vec<(u32, Token<'_>)> {
    let (mut tokens, mut rest, mut line) = (Vec::new(), source, 1);
    // For each open brace, whether it is a hole in an interpolated string.
    let mut braces = Vec::new();
    while let Some(&first) = rest.as_bytes().first() {
        let (length, token) = match (first, rest.as_bytes().get(1)) {
            (b'-', Some(b'-')) => match long_bracket(&rest[2..]) {
                Some((length, _)) => (2 + length, None),
                None => (rest.find('\n').unwrap_or(rest.len()), None),
            },
            (b'[', _) if let Some((length, text)) = long_bracket(rest) => (length, Some(Token::Text(text))),
            (b'"' | b'\'', _) => {
                let end = string_end(rest, &[first]);
                (end + 1, Some(Token::Text(&rest[1..end])))
            }
            (b'`' | b'}', _) if first == b'`' || braces.pop() == Some(true) => {
                let end = string_end(rest, b"`{");
                braces.extend(rest[end..].starts_with('{').then_some(true));
                (end + 1, Some(Token::Sign(b'`')))
            }
            (b'.', Some(b'.')) => (rest.bytes().take_while(|byte| *byte == b'.').count(), Some(Token::Sign(DOTS))),
            (b'0'..=b'9', _) | (b'.', Some(b'0'..=b'9')) => {
                let length = number_length(rest.as_bytes());
                (length, Some(Token::Number(&rest[..length])))
            }
            (b'a'..=b'z' | b'A'..=b'Z' | b'_', _) => {
                let length = rest.bytes().take_while(|byte| byte.is_ascii_alphanumeric() || *byte == b'_').count();
                (length, Some(Token::Word(&rest[..length])))
            }
            _ => {
                braces.extend((first == b'{').then_some(false));
                (rest.ceil_char_boundary(1), first.is_ascii_graphic().then_some(Token::Sign(first)))
            }
        };
        tokens.extend(token.map(|token| (line, token)));
        let (passed, after) = rest.split_at(length.min(rest.len()));
        (rest, line) = (after, line + passed.bytes().filter(|byte| *byte == b'\n').count() as u32);
    }
    tokens
}

#[cfg(test)]
mod tests {
    use super::{Token::*, *};

    #[test]
    fn strings_and_comments_hide_what_is_in_them() {
        let source = "a -- b\n--[==[ c ]]\n]==] 'd\\'' [[e\n]] `f{ {1e-3} }g` .5";
        let expected = [
            (1, Word("a")),
            (3, Text("d\\'")),
            (3, Text("e\n")),
            (4, Sign(b'`')),
            (4, Sign(b'{')),
            (4, Number("1e-3")),
            (4, Sign(b'}')),
            (4, Sign(b'`')),
            (4, Number(".5")),
        ];
        assert_eq!(tokens(source), expected);
    }

    #[test]
    fn any_text_gives_no_more_tokens_than_it_has_bytes() {
        let pieces = ["-", "[", "]", "=", "'", "\\", "`", "{", "}", "é", "1", "e", ".", "\n"];
        for seed in 0..50_000_u64 {
            let picks = xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()).to_le_bytes();
            let source: String = picks.iter().map(|pick| pieces[usize::from(*pick) % pieces.len()]).collect();
            assert!(tokens(&source).len() <= source.len());
        }
    }
}
