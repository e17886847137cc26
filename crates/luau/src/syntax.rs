//! A source's syntax tree, from the parser that Luau's compiler uses, so the two always agree on what a source means.
//!
//! `syntax.cpp` writes the tree as postcard, in the order of the variants and fields below. Types are left out.

use serde::Deserialize;
use std::ffi::c_void;

/// The parser has resolved names, so each declaration of a local has its own number.
pub type Local = u32;
pub type Block = Vec<Statement>;

#[derive(Debug, Deserialize)]
pub enum Statement {
    /// It is nested so deeply that it has been left out, which keeps the tree safe to recurse on.
    TooDeep,
    Do(Block),
    /// The `if` and each `elseif`, and then the `else`.
    If(Vec<(Expression, Block)>, Block),
    While(Expression, Block),
    Repeat(Block, Expression),
    NumericFor(Local, Vec<Expression>, Block),
    GenericFor(Vec<Local>, Vec<Expression>, Block),
    Break,
    Continue,
    Return(Vec<Expression>),
    Call(Expression),
    Declare(Vec<Local>, Vec<Expression>),
    DeclareFunction(Local, Function),
    Assign(Vec<Expression>, Vec<Expression>),
    /// Such as `+=`.
    Update(Binary, Expression, Expression),
}

#[derive(Debug, Deserialize)]
pub struct Expression {
    pub line: u32,
    pub form: Form,
}

#[derive(Debug, Deserialize)]
pub enum Form {
    TooDeep,
    Nil,
    Boolean(bool),
    Number(f64),
    Text(Vec<u8>),
    Local(Local),
    Global(String),
    Varargs,
    /// In parentheses, or with a type, which leaves one value.
    Single(Box<Expression>),
    Call(Box<Expression>, Vec<Expression>),
    MethodCall(Box<Expression>, String, Vec<Expression>),
    Index(Box<Expression>, Box<Expression>),
    Function(Function),
    /// Each entry's key, unless it is an element of the list, and its value.
    Table(Vec<(Option<Expression>, Expression)>),
    Unary(Unary, Box<Expression>),
    Binary(Binary, Box<Expression>, Box<Expression>),
    IfElse(Box<[Expression; 3]>),
    Interpolation(Vec<Expression>),
}

#[derive(Debug, Deserialize)]
pub struct Function {
    /// A method's `self` comes first.
    pub parameters: Vec<Local>,
    pub body: Block,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash, Deserialize)]
pub enum Unary {
    Not,
    Minus,
    Length,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash, Deserialize)]
pub enum Binary {
    Add,
    Subtract,
    Multiply,
    Divide,
    FloorDivide,
    Modulo,
    Power,
    Concatenate,
    NotEqual,
    Equal,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    And,
    Or,
}

type Receiver = unsafe extern "C" fn(*mut c_void, *const u8, usize);

/// Returns `None` if the source has a syntax error. It takes time in proportion to the source's length, and Luau's parser
/// bounds its own recursion.
#[allow(unsafe_code)]
pub fn parse(source: &str) -> Option<Block> {
    unsafe extern "C" {
        fn lanternfall_parse(source: *const u8, length: usize, receive: Receiver, encoded: *mut c_void);
    }
    unsafe extern "C" fn receive(encoded: *mut c_void, bytes: *const u8, length: usize) {
        // SAFETY: `encoded` is the vector below, and the bytes last until this returns.
        unsafe { (*encoded.cast::<Vec<u8>>()).extend_from_slice(std::slice::from_raw_parts(bytes, length)) }
    }
    let mut encoded = Vec::<u8>::new();
    // SAFETY: it keeps none of the pointers, and lets no exception out.
    unsafe { lanternfall_parse(source.as_ptr(), source.len(), receive, (&raw mut encoded).cast()) };
    postcard::from_bytes(&encoded).ok()
}
