//! Compiling in a child process.

use lanternfall_model::Code;
use lanternfall_script::{Compiler, compile, serve_compiles};
use std::{env, process::Command};

const CHILD: &str = "--be-the-compiler";
const GOOD: &str = "return { go = function() end }";

fn child() -> Command {
    let mut command = Command::new(env::current_exe().unwrap());
    command.arg(CHILD);
    command
}

fn main() {
    if env::args().any(|argument| argument == CHILD) {
        return serve_compiles().unwrap();
    }
    let mut compiler = Compiler::new(child);
    assert_eq!(compiler.compile("s", GOOD).unwrap().bytecode, compile("s", GOOD).unwrap().bytecode);
    assert!(compiler.compile("s", "return {\n+").unwrap_err().message.starts_with("s:2: "));

    // Parenthesised chains evade the parser's depth limit, and overflow an ordinary stack.
    let chain = |link: &str| format!("return {}a{}", "(".repeat(35), format!("{})", link.repeat(900)).repeat(35));
    let slow_load = format!("local s, n = string.rep('1', 250000)\n{} return {{}}", "n = s + s\n".repeat(6_000));
    for source in [chain(".a"), chain("()"), chain("+a"), slow_load] {
        let error = compiler.compile("s", &source).unwrap_err();
        assert!(matches!(error.code, Code::Invalid | Code::Limit) && error.message.starts_with("s:"), "{error}");
        assert_eq!(compiler.compile("s", GOOD).unwrap().handlers, ["go"]);
    }

    let mut under_a_low_limit = Compiler::new(|| {
        let mut command = Command::new("sh");
        command.args(["-c", "ulimit -d 400000 && exec \"$0\" \"$1\""]).arg(env::current_exe().unwrap()).arg(CHILD);
        command
    });
    assert_eq!(under_a_low_limit.compile("s", GOOD).unwrap().handlers, ["go"]);

    // A child that dies in a compile is blamed on the source, and one that never starts is not.
    let shell = |script: &'static str| {
        Compiler::new(move || {
            let mut command = Command::new("sh");
            command.args(["-c", script]);
            command
        })
    };
    let error = shell("echo lanternfall compiler 2; head -c 1 >/dev/null").compile("s", GOOD).unwrap_err();
    assert_eq!(error.code, Code::Invalid);
    assert_eq!(shell("exit 1").compile("s", GOOD).unwrap_err().code, Code::Refused);
}
