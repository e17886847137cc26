//! Turns a source into a vetted [`Script`].

use crate::budget::{BYTECODE_BYTES, LOAD_COST};
use crate::bytecode::{Chunk, parameters, rewrite::rewrite, scan};
use crate::heap::Heap;
use crate::library::{self, GUARDED_FAST_CALLS};
use crate::luau::{Kind, Stack};
use crate::meter::{Mode, Usage};
use crate::{Finding, Needs, Script, module};
use bytes::Bytes;
use lanternfall_model::limits::{DEFAULT_MAX_AGE_MS, SOURCE_BYTES};
use lanternfall_model::{Code, Error, Name, check_name};

/// Compiles and vets a source. A hostile source can abort or stall the compiler, so servers use a [`crate::Compiler`].
///
/// A fault in the source is `invalid`, with a message that starts with `name:line:`.
pub fn compile(name: &str, source: &str) -> Result<Script, Error> {
    compile_in(&mut Heap::new(None), name, source)
}

pub fn check_size(name: &str, source: &str) -> Result<(), Error> {
    check_name("script", name)?;
    if source.len() > SOURCE_BYTES {
        return Err(Code::Limit.because(format!("{name}: a script's source may be {SOURCE_BYTES} bytes long")));
    }
    Ok(())
}

pub fn compile_in(heap: &mut Heap, name: &str, source: &str) -> Result<Script, Error> {
    check_size(name, source)?;
    let vetted = to_bytecode(source).map_err(|finding| vec![finding]).and_then(|code| vet(heap, name, source, &code));
    heap.pace();
    vetted.map_err(|findings| Code::Invalid.because(format!("{name}:{}: {}", findings[0].line, findings[0].message)))
}

/// Splits the line number off the front of one of Luau's messages.
fn locate(message: &str) -> Finding {
    let located = message.split_once(':').and_then(|(_name, rest)| rest.split_once(": "));
    match located.and_then(|(line, message)| Some((line.parse().ok()?, message))) {
        Some((line, message)) => Finding { line, message: message.to_owned() },
        None => Finding { line: 1, message: message.to_owned() },
    }
}

pub fn to_bytecode(source: &str) -> Result<Vec<u8>, Finding> {
    let text = source.strip_prefix('\u{feff}').unwrap_or(source);
    // Luau would take it for the end of the source.
    if let Some(at) = text.find('\0') {
        return Err(Finding { line: text[..=at].lines().count() as u32, message: "the source has a NUL byte".into() });
    }
    let compiler = mlua::chunk::Compiler::new().set_optimization_level(1).set_debug_level(2);
    compiler.set_disabled_builtins(GUARDED_FAST_CALLS).compile(text).map_err(|error| match error {
        mlua::Error::SyntaxError { message, .. } => locate(&format!(":{message}")),
        other => locate(&other.to_string()),
    })
}

/// Returns at least one finding if the script is refused.
pub fn vet(heap: &mut Heap, name: &str, source: &str, bytecode: &[u8]) -> Result<Script, Vec<Finding>> {
    let refuse = |line, message: &str| vec![Finding { line, message: message.to_owned() }];
    let mut chunk = Chunk::read(bytecode).ok_or_else(|| refuse(1, "the script uses an unsupported Luau feature"))?;
    let changes = scan::changes(&chunk);
    let needs: Vec<_> = chunk.functions.iter().map(|function| parameters::needs(&chunk, function)).collect();
    let has_globals = scan::global_uses(&chunk).iter().any(|global| global.is_set);
    if chunk.strings.contains(&&b"__mode"[..]) {
        let line = source.lines().position(|line| line.contains("__mode")).unwrap_or(0) + 1;
        return Err(refuse(line as u32, "weak tables (__mode) are not available"));
    }
    check_constants(heap, &chunk.strings).map_err(|message| refuse(1, message))?;
    rewrite(&mut chunk).map_err(|line| refuse(line, "this block is too long; split it into functions"))?;
    let bytecode = Bytes::from(chunk.write());
    if bytecode.len() > BYTECODE_BYTES {
        return Err(refuse(1, &format!("a compiled script may be {BYTECODE_BYTES} bytes long")));
    }
    let digest = blake3::Hasher::new().update(name.as_bytes()).update(b":").update(source.as_bytes()).finalize();
    let mut script = Script {
        name: Name::new(name),
        hash: u128::from_le_bytes(*digest.as_bytes().first_chunk().expect("a digest has 32 bytes")),
        source: Bytes::copy_from_slice(source.as_bytes()),
        bytecode,
        handlers: Vec::new(),
        max_age_ms: DEFAULT_MAX_AGE_MS,
        has_globals,
        needs: Needs::NOTHING,
        longest_string: chunk.strings.iter().map(|string| string.len() as u32).max().unwrap_or(0),
    };

    let loaded = module::load(heap, &script, Mode::Live).map_err(|error| vec![locate(&error.message)])?;
    let stack = heap.vm.main();
    stack.push_ref(&loaded.handlers);
    let mut findings: Vec<_> = describe(stack, &mut script, source, &needs).err().into_iter().collect();
    stack.set_top(0);
    stack.release(loaded.handlers);

    let mut lasting = loaded.lasting_functions;
    lasting.sort_unstable();
    lasting.dedup();
    findings.extend(lasting.into_iter().flat_map(|function| &changes[function]).map(|change| Finding {
        line: change.line,
        message: format!(
            "this changes the module variable `{}`, and module variables are constants; keep what changes in \
             self.state, or in a local of the handler",
            change.name
        ),
    }));
    findings.sort();
    findings.dedup();
    if findings.is_empty() { Ok(script) } else { Err(findings) }
}

/// Luau makes all of a script's strings in one step as it loads, where the meter cannot see them collide.
fn check_constants(heap: &Heap, strings: &[&[u8]]) -> Result<(), &'static str> {
    let stack = heap.vm.main();
    stack.meter().begin_slice(Usage::default(), 0, Mode::Live);
    for string in strings {
        stack.new_text(string);
        if stack.meter().spent() > LOAD_COST {
            return Err("too many of the script's strings have the same hash");
        }
    }
    Ok(())
}

/// Reads the handlers' names and the staleness bound from the module's table, which is on top. `needs` has those
/// of each function in the bytecode.
fn describe(stack: Stack, script: &mut Script, source: &str, needs: &[Needs]) -> Result<(), Finding> {
    for name in library::names_in(stack) {
        stack.get_field(&name);
        if stack.kind(-1) == Kind::Function {
            let own = stack.function_number().map_or(Needs::EVERYTHING, |number| needs[number]);
            script.needs = script.needs.with(own);
            script.handlers.extend(check_name("handler", &name).ok().map(|()| Name::new(name)));
        }
        stack.pop(1);
    }
    stack.get_field("max_age_ms");
    if stack.kind(-1) != Kind::Nil {
        let bound = stack.number(-1).filter(|ms| (0.0..=u32::MAX.into()).contains(ms));
        script.max_age_ms = bound.map(|ms| ms as u32).ok_or_else(|| Finding {
            line: source.lines().position(|line| line.contains("max_age_ms")).unwrap_or(0) as u32 + 1,
            message: "max_age_ms must be a number of milliseconds, 0 or more".into(),
        })?;
    }
    Ok(())
}
