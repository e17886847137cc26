// Keeps the small tables of a handler that has ended, so that the next one fills them in place.
//
// A spare is still allocated, and its contents are stale, so the collector must never meet one: the engine frees them all
// before each of its steps. A script is charged the same for a spare as for a new table, and cannot tell the two apart.
#pragma once

// Tables of one shape have the same blocks. Returns the list of such spares, or null if none are kept.
static LuaTable** sparesOf(Nursery& nursery, int elements, int fields)
{
    if (fields == 0)
        return unsigned(elements) < SPARE_LIST_SHAPES ? &nursery.spares[elements] : nullptr;
    return elements == 0 && fields > 2 && fields <= 8 ? &nursery.spares[SPARE_LIST_SHAPES + (fields > 4)] : nullptr;
}

static size_t contentBytes(const LuaTable* t)
{
    return t->node == dummynode ? t->sizearray * sizeof(TValue) : sizenode(t) * sizeof(LuaNode);
}

// A spare has the next one in `gclist`, their number in `lastfree`, and its page in `metatable`. Like any free block, it
// does not count towards the next collection.
static bool keepAsSpare(lua_State* L, GCObject* object, lua_Page* page)
{
    Nursery& nursery = L->global->nursery;
    LuaTable* t = &object->h;
    if (object->gch.tt != LUA_TTABLE || t->memcat != L->activememcat || hasmetacache(t))
        return false;
    LuaTable** spares = sparesOf(nursery, t->sizearray, t->node == dummynode ? 0 : sizenode(t));
    if (!spares || (*spares && (*spares)->lastfree == SPARES_PER_SHAPE))
        return false;
    if (isstub(t))
        t->array = nullptr;
    t->gclist = (GCObject*)*spares;
    t->metatable = (LuaTable*)page;
    t->lastfree = *spares ? (*spares)->lastfree + 1 : 1;
    *spares = t;
    L->global->totalbytes -= sizeof(LuaTable) + contentBytes(t);
    return true;
}

static LuaTable* popSpare(global_State* g, LuaTable** spares)
{
    LuaTable* t = *spares;
    *spares = (LuaTable*)t->gclist;
    g->totalbytes += sizeof(LuaTable) + contentBytes(t);
    return t;
}

LUAU_NOINLINE __attribute__((flatten)) static LuaTable* allocateTable(lua_State* L, int elements, int fields)
{
    return stockNewTable(L, elements, fields);
}

LuaTable* luaH_new(lua_State* L, int elements, int fields)
{
    global_State* g = L->global;
    LuaTable** spares = sparesOf(g->nursery, elements, fields);
    if (!spares || !*spares || (*spares)->memcat != L->activememcat)
        return allocateTable(L, elements, fields);
    LuaTable* t = popSpare(g, spares);
    g->nursery.list(t, (lua_Page*)t->metatable);
    luaC_init(L, t, LUA_TTABLE);
    t->metatable = nullptr;
    t->tmcache = cast_byte(~0);
    t->readonly = t->safeenv = 0;
    t->lastfree = fields > 0 ? sizenode(t) : 0;
    size_t bytes = contentBytes(t);
    void* contents = fields > 0 ? (void*)t->node : t->array;
    // Only the engine closes a nursery, and its VMs have this callback.
    g->cb.onallocate(L, t, 0, sizeof(LuaTable), t->memcat, LUA_TTABLE, 0);
    if (bytes > 0)
    {
        static_assert(LUA_TNIL == 0, "zeros must be nils");
        memset(contents, 0, bytes);
        g->cb.onallocate(L, contents, 0, bytes, t->memcat, LUA_T_ALL, 0);
    }
    return t;
}

extern "C" void lanternfall_free_spares(lua_State* L)
{
    Nursery& nursery = L->global->nursery;
    // A panic may have left it open.
    nursery.isOpen = false;
    for (LuaTable*& spares : nursery.spares)
        while (spares)
        {
            LuaTable* t = popSpare(L->global, &spares);
            luaH_free(L, t, (lua_Page*)t->metatable);
        }
    while (nursery.keptPageCount > 0)
    {
        auto [page, freePages, allPages, sizeClass] = nursery.keptPages[--nursery.keptPageCount];
        if (--page->busyBlocks == 0)
            freeclasspage<AllocationPath::Frealloc, 0>(L, freePages, allPages, page, sizeClass);
    }
}
