//! Finds handlers that a script names but does not have, which would otherwise fail only when a timer fires.

use lanternfall_model::source::Token;

type Tokens<'a> = [(u32, Token<'a>)];

/// A call's arguments or a table's fields, from the tokens after its opening bracket.
fn arguments<'t, 'a>(tokens: &'t Tokens<'a>) -> Vec<&'t Tokens<'a>> {
    let (mut arguments, mut start, mut depth) = (Vec::new(), 0, 0);
    for (at, (_, token)) in tokens.iter().enumerate() {
        match token {
            Token::Sign(b'(' | b'{' | b'[') => depth += 1,
            Token::Sign(b')' | b'}' | b']') if depth > 0 => depth -= 1,
            Token::Sign(sign @ (b',' | b')' | b'}')) if depth == 0 => {
                arguments.push(&tokens[start..at]);
                start = at + 1;
                if *sign != b',' || arguments.len() == 4 {
                    break;
                }
            }
            _ => {}
        }
    }
    arguments
}

/// The value of `reply` in a table's tokens.
fn reply_in<'t, 'a>(table: &'t Tokens<'a>) -> Option<&'t Tokens<'a>> {
    let [(_, Token::Sign(b'{')), fields @ ..] = table else { return None };
    arguments(fields).into_iter().find_map(|field| match field {
        [(_, Token::Word("reply")), (_, Token::Sign(b'=')), value @ ..] => Some(value),
        _ => None,
    })
}

pub struct NamedHandler<'a> {
    pub line: u32,
    pub name: &'a str,
    /// Ending a timer or a sensor that only an earlier version of the script set is no mistake.
    pub may_be_absent: bool,
}

/// The script's own handlers that `world` calls name in literal strings.
pub fn named_handlers<'a>(tokens: &Tokens<'a>) -> Vec<NamedHandler<'a>> {
    let named = |at: usize| {
        let [
            (_, Token::Word("world")),
            (_, Token::Sign(b'.')),
            (_, Token::Word(call)),
            (_, Token::Sign(b'(')),
            rest @ ..,
        ] = &tokens[at..]
        else {
            return None;
        };
        let argument = match (*call, &arguments(rest)[..]) {
            ("cancel" | "sense", [name, ..]) | ("after" | "every" | "watch", [_, name, ..]) => *name,
            ("listen", [_, _, name]) => *name,
            ("send", [_, _, _, options]) => reply_in(options)?,
            (
                "send" | "call",
                [[(_, Token::Word("self")), (_, Token::Sign(b'.')), (_, Token::Word("id"))], name, ..],
            ) => *name,
            _ => return None,
        };
        let [(line, Token::Text(name))] = argument else { return None };
        Some(NamedHandler {
            line: *line,
            name,
            may_be_absent: *call == "cancel" || (*call == "sense" && arguments(rest).len() < 3),
        })
    };
    (0..tokens.len()).filter_map(named).collect()
}
