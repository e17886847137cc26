// Finds the memory that a handler will touch, so that the engine can have it loaded into the processor's cache beforehand.
// An address is only ever prefetched, so one that has become stale does no harm.
#pragma once

#include <algorithm>

static const size_t kLineBytes = 64;

// The cache lines of a function and of what it can reach, nearest first.
struct Lines
{
    static const size_t kObjectsMax = 64;
    // Of one table's list or nodes, or of one function's code or constants. A run seldom touches more.
    static const size_t kPartBytesMax = 8 * kLineBytes;

    uintptr_t* lines;
    size_t most;
    size_t count = 0;
    GCObject* objects[kObjectsMax];
    size_t objectCount = 0;

    void add(const void* start, size_t bytes)
    {
        uintptr_t end = uintptr_t(start) + (bytes < kPartBytesMax ? bytes : kPartBytesMax);
        for (uintptr_t line = uintptr_t(start) & ~(kLineBytes - 1); bytes > 0 && line < end && count < most; line += kLineBytes)
            if (std::find(lines, lines + count, line) == lines + count)
                lines[count++] = line;
    }

    void meet(const TValue* values, size_t length, size_t stride = sizeof(TValue))
    {
        add(values, length * stride);
        for (size_t at = 0; at < length && at * stride < kPartBytesMax && objectCount < kObjectsMax; at++)
        {
            const TValue* value = (const TValue*)((const char*)values + at * stride);
            if (iscollectable(value) && std::find(objects, objects + objectCount, gcvalue(value)) == objects + objectCount)
                objects[objectCount++] = gcvalue(value);
        }
    }

    void visit(GCObject* object)
    {
        if (object->gch.tt == LUA_TSTRING)
            add(object, offsetof(TString, data) + std::min<size_t>(gco2ts(object)->len, kLineBytes));
        else if (object->gch.tt == LUA_TUPVAL)
            meet(gco2uv(object)->v, 1);
        else if (object->gch.tt == LUA_TFUNCTION)
            visit(gco2cl(object));
        else if (object->gch.tt == LUA_TTABLE)
            visit(gco2h(object));
    }

    void visit(Closure* closure)
    {
        add(closure, offsetof(Closure, l.uprefs));
        if (closure->isC)
            return;
        Proto* code = closure->l.p;
        add(closure->env, 1);
        add(code, offsetof(Proto, exectarget));
        add(code->code, code->sizecode * sizeof(Instruction));
        meet(code->k, code->sizek);
        meet(closure->l.uprefs, closure->nupvalues);
    }

    // A stub has no elements and no nodes.
    void visit(LuaTable* table)
    {
        add(table, sizeof(LuaTable));
        meet(table->array, table->sizearray);
        if (table->node != &luaH_dummynode)
            meet(&table->node->val, sizenode(table), sizeof(LuaNode));
    }
};

extern "C" size_t lanternfall_list_lines(const TValue* function, uintptr_t* lines, size_t most) noexcept
{
    Lines found{lines, most};
    found.objects[found.objectCount++] = gcvalue(function);
    for (size_t at = 0; at < found.objectCount && found.count < most; at++)
        found.visit(found.objects[at]);
    return found.count;
}

static void prefetchBytes(const void* start, size_t bytes)
{
    for (uintptr_t line = uintptr_t(start) & ~(kLineBytes - 1); line < uintptr_t(start) + bytes; line += kLineBytes)
        __builtin_prefetch((const void*)line);
}

// What every handler uses of a VM, as far as that can be found without reading it.
extern "C" void lanternfall_warm_vm(lua_State* main, lua_State* thread) noexcept
{
    // `lua_newstate` allocates them together.
    struct Both
    {
        lua_State main;
        global_State global;
    };
    global_State* g = &((Both*)main)->global;
    prefetchBytes(main, sizeof(lua_State) + offsetof(global_State, freepages));
    prefetchBytes(&g->registry, offsetof(global_State, ecb) - offsetof(global_State, registry));
    prefetchBytes(g->memcatbytes, 1);
    prefetchBytes(&g->peek, kLineBytes);
    prefetchBytes(&g->count, 1);
    prefetchBytes(&g->nursery, offsetof(Nursery, keptPages));
    prefetchBytes(thread, sizeof(lua_State));
}

// What that points to.
extern "C" void lanternfall_warm_thread(lua_State* thread) noexcept
{
    global_State* g = thread->global;
    prefetchBytes(thread->stack, std::min<size_t>(thread->stacksize * sizeof(TValue), 12 * kLineBytes));
    prefetchBytes(thread->base_ci, 3 * sizeof(CallInfo));
    prefetchBytes(g->nursery.arena, kLineBytes);
    prefetchBytes(g->nursery.lastStart, 16 * kLineBytes);
}
