// Writes what Luau's parser finds as postcard, for the types in syntax.rs. Each enum here has the order of its twin there.

#include "Luau/Parser.h"

#include <cstring>
#include <stdexcept>
#include <string>
#include <unordered_map>

using namespace Luau;

namespace {

// The parser reads `a + b + c` and `a.b.c` in a loop, so its own limit does not bound a tree's depth.
constexpr int kMaxDepth = 200;

enum class Statement {
    TooDeep, Do, If, While, Repeat, NumericFor, GenericFor, Break, Continue, Return, Call, Declare, DeclareFunction, Assign,
    Update,
};

enum class Form {
    TooDeep, Nil, Boolean, Number, Text, Local, Global, Varargs, Single, Call, MethodCall, Index, Function, Table, Unary,
    Binary, IfElse, Interpolation,
};

struct Writer {
    std::string bytes;
    std::unordered_map<AstLocal*, size_t> locals;
    int depth = 0;

    template<typename... Parts>
    void all(const Parts&... parts) { (put(parts), ...); }

    void put(size_t number) {
        for (; number >= 0x80; number >>= 7)
            bytes.push_back(char(number | 0x80));
        bytes.push_back(char(number));
    }

    void put(Statement variant) { put(size_t(variant)); }
    void put(Form variant) { put(size_t(variant)); }
    void put(char byte) { bytes.push_back(byte); }
    void put(double number) { bytes.append(reinterpret_cast<const char*>(&number), sizeof number); }
    void put(AstLocal* local) { put(locals.try_emplace(local, locals.size()).first->second); }
    void put(AstStatBlock* block) { put(block->body); }

    void put(AstName name) {
        put(strlen(name.value));
        bytes.append(name.value);
    }

    template<typename Item>
    void put(const AstArray<Item>& list) {
        put(list.size);
        for (const Item& item : list)
            put(item);
    }

    void put(const AstExprTable::Item& entry) {
        put(char(entry.key != nullptr));
        if (entry.key)
            put(entry.key);
        put(entry.value);
    }

    void put(AstExpr* expression) {
        line(expression);
        if (++depth > kMaxDepth)
            put(Form::TooDeep);
        else
            form(expression);
        depth--;
    }

    void put(AstStat* node) {
        if (++depth > kMaxDepth)
            put(Statement::TooDeep);
        else
            statement(node);
        depth--;
    }

    void line(AstNode* node) { put(size_t(node->location.begin.line + 1)); }

    void function(AstExprFunction* function) {
        put(function->args.size + (function->self != nullptr));
        if (function->self)
            put(function->self);
        for (AstLocal* parameter : function->args)
            put(parameter);
        put(function->body);
    }

    void form(AstExpr* node) {
        if (node->is<AstExprConstantNil>())
            put(Form::Nil);
        else if (auto it = node->as<AstExprConstantBool>())
            all(Form::Boolean, char(it->value));
        else if (auto it = node->as<AstExprConstantNumber>())
            all(Form::Number, it->value);
        else if (auto it = node->as<AstExprConstantString>())
            all(Form::Text, it->value);
        else if (auto it = node->as<AstExprLocal>())
            all(Form::Local, it->local);
        else if (auto it = node->as<AstExprGlobal>())
            all(Form::Global, it->name);
        else if (node->is<AstExprVarargs>())
            put(Form::Varargs);
        else if (auto it = node->as<AstExprGroup>())
            all(Form::Single, it->expr);
        else if (auto it = node->as<AstExprTypeAssertion>())
            all(Form::Single, it->expr);
        else if (auto it = node->as<AstExprInstantiate>())
            all(Form::Single, it->expr);
        else if (auto it = node->as<AstExprCall>()) {
            if (auto method = it->self ? it->func->as<AstExprIndexName>() : nullptr)
                all(Form::MethodCall, method->expr, method->index, it->args);
            else
                all(Form::Call, it->func, it->args);
        } else if (auto it = node->as<AstExprIndexName>()) {
            all(Form::Index, it->expr);
            line(it);
            all(Form::Text, it->index);
        } else if (auto it = node->as<AstExprIndexExpr>())
            all(Form::Index, it->expr, it->index);
        else if (auto it = node->as<AstExprFunction>()) {
            put(Form::Function);
            function(it);
        } else if (auto it = node->as<AstExprTable>())
            all(Form::Table, it->items);
        else if (auto it = node->as<AstExprUnary>())
            all(Form::Unary, size_t(it->op), it->expr);
        else if (auto it = node->as<AstExprBinary>())
            all(Form::Binary, size_t(it->op), it->left, it->right);
        else if (auto it = node->as<AstExprIfElse>())
            all(Form::IfElse, it->condition, it->trueExpr, it->falseExpr);
        else if (auto it = node->as<AstExprInterpString>()) {
            all(Form::Interpolation, it->strings.size + it->expressions.size);
            for (size_t at = 0; at < it->strings.size; at++) {
                line(it);
                all(Form::Text, it->strings.data[at]);
                if (at < it->expressions.size)
                    put(it->expressions.data[at]);
            }
        } else
            throw std::logic_error("a new kind of expression");
    }

    static AstStatIf* next_arm(AstStatIf* arm) { return arm->elsebody ? arm->elsebody->as<AstStatIf>() : nullptr; }

    void arms(AstStatIf* first) {
        size_t count = 1;
        AstStatIf* last = first;
        for (; next_arm(last); last = next_arm(last))
            count++;
        all(Statement::If, count);
        for (AstStatIf* arm = first; arm; arm = next_arm(arm))
            all(arm->condition, arm->thenbody);
        put(last->elsebody ? last->elsebody->as<AstStatBlock>()->body : AstArray<AstStat*>{});
    }

    void statement(AstStat* node) {
        if (auto it = node->as<AstStatBlock>())
            all(Statement::Do, it);
        else if (auto it = node->as<AstStatIf>())
            arms(it);
        else if (auto it = node->as<AstStatWhile>())
            all(Statement::While, it->condition, it->body);
        else if (auto it = node->as<AstStatRepeat>())
            all(Statement::Repeat, it->body, it->condition);
        else if (auto it = node->as<AstStatFor>()) {
            AstExpr* bounds[] = {it->from, it->to, it->step};
            all(Statement::NumericFor, it->var, AstArray<AstExpr*>{bounds, size_t(it->step ? 3 : 2)}, it->body);
        } else if (auto it = node->as<AstStatForIn>())
            all(Statement::GenericFor, it->vars, it->values, it->body);
        else if (node->is<AstStatBreak>())
            put(Statement::Break);
        else if (node->is<AstStatContinue>())
            put(Statement::Continue);
        else if (auto it = node->as<AstStatReturn>())
            all(Statement::Return, it->list);
        else if (auto it = node->as<AstStatExpr>())
            all(Statement::Call, it->expr);
        else if (auto it = node->as<AstStatLocal>())
            all(Statement::Declare, it->vars, it->values);
        else if (auto it = node->as<AstStatLocalFunction>()) {
            all(Statement::DeclareFunction, it->name);
            function(it->func);
        } else if (auto it = node->as<AstStatAssign>())
            all(Statement::Assign, it->vars, it->values);
        else if (auto it = node->as<AstStatFunction>())
            all(Statement::Assign, size_t(1), it->name, size_t(1), static_cast<AstExpr*>(it->func));
        else if (auto it = node->as<AstStatCompoundAssign>())
            all(Statement::Update, size_t(it->op), it->var, it->value);
        else if (node->is<AstStatTypeAlias>() || node->is<AstStatTypeFunction>())
            all(Statement::Do, size_t(0));
        else
            throw std::logic_error("a new kind of statement");
    }
};

} // namespace

// Calls `receive` once with the tree, or not at all if there is none.
extern "C" void lanternfall_parse(const char* source, size_t length, void (*receive)(void*, const char*, size_t), void* to) {
    try {
        Allocator allocator;
        AstNameTable names(allocator);
        ParseResult result = Parser::parse(source, length, names, allocator);
        if (!result.errors.empty())
            return;
        Writer writer;
        writer.put(result.root);
        receive(to, writer.bytes.data(), writer.bytes.size());
    } catch (const std::exception&) {
    }
}
