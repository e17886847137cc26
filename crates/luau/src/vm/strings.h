// Replaces the functions that search Luau's table of strings.
//
// Most strings that a handler gets are new, such as its avatar's id. To learn that from Luau's table took two cache
// misses, one for the bucket and one for a string in it. So young strings have a small table of their own, and each
// bucket of old strings has a byte, with two bits set for each string. A new string seldom touches more than that byte.
#pragma once

static uint8_t maskOf(unsigned hash)
{
    unsigned mixed = hash * 0x9e3779b9u;
    return 1 << (mixed >> 29) | 1 << (mixed >> 26 & 7);
}

// A table that has outgrown the bytes is searched without them.
static uint8_t* bitsOf(global_State* g, unsigned hash)
{
    return g->strt.size <= int(sizeof(g->nursery.oldBits)) ? &g->nursery.oldBits[lmod(hash, g->strt.size)] : nullptr;
}

static void recountBits(global_State* g, unsigned hash)
{
    if (uint8_t* bits = bitsOf(g, hash))
    {
        *bits = 0;
        // Colliding strings must not make each one that is freed walk past all the others again.
        int count = 0;
        for (TString* string = g->strt.hash[lmod(hash, g->strt.size)]; string && *bits != 0xff; string = string->next)
            *bits |= ++count < 8 ? maskOf(string->hash) : 0xff;
    }
}

static TString** youngBucket(global_State* g, unsigned hash)
{
    return &g->nursery.strings[hash % (sizeof(g->nursery.strings) / sizeof(TString*))];
}

static TString* findString(global_State* g, const char* text, size_t length, unsigned hash)
{
    g->nursery.stringsPassed = 0;
    auto search = [&](TString* string)
    {
        for (; string; string = string->next, g->nursery.stringsPassed++)
            if (string->hash == hash && string->len == length && memcmp(text, string->data, length) == 0)
                break;
        return string;
    };
    uint8_t* bits = bitsOf(g, hash);
    TString* old = !bits || (maskOf(hash) & ~*bits) == 0 ? search(g->strt.hash[lmod(hash, g->strt.size)]) : nullptr;
    if (old && isdead(g, obj2gco(old)))
        changewhite(obj2gco(old));
    return old ? old : search(*youngBucket(g, hash));
}

LUAU_NOINLINE void luaS_resize(lua_State* L, int size)
{
    stockResize(L, size);
    for (int bucket = 0; bucket < size; bucket++)
        recountBits(L->global, bucket);
}

static void linkString(lua_State* L, TString* string)
{
    global_State* g = L->global;
    TString** bucket = isyoung(string) ? youngBucket(g, string->hash) : &g->strt.hash[lmod(string->hash, g->strt.size)];
    string->next = *bucket;
    *bucket = string;
    if (isyoung(string))
        return;
    if (uint8_t* bits = bitsOf(g, string->hash))
        *bits |= maskOf(string->hash);
    if (++g->strt.nuse > uint32_t(g->strt.size) && g->strt.size <= INT_MAX / 2)
        luaS_resize(L, g->strt.size * 2);
}

// A buffer that turned out to equal another string is in no bucket.
static bool unlinkYoung(global_State* g, TString* string)
{
    TString** link = youngBucket(g, string->hash);
    while (*link && *link != string)
        link = &(*link)->next;
    bool isLinked = *link;
    if (isLinked)
        *link = string->next;
    return isLinked;
}

static void makeOld(lua_State* L, GCObject* object)
{
    bool isLinked = object->gch.tt == LUA_TSTRING && isyoung(object) && unlinkYoung(L->global, &object->ts);
    object->gch.marked &= ~YOUNG;
    if (isLinked)
        linkString(L, &object->ts);
}

LUAU_NOINLINE __attribute__((flatten)) TString* luaS_newlstr(lua_State* L, const char* text, size_t length)
{
    unsigned hash = luaS_hash(text, length);
    if (TString* found = findString(L->global, text, length, hash))
        return found;
    TString* string = luaS_bufstart(L, length);
    memcpy(string->data, text, length);
    string->data[length] = 0;
    string->hash = hash;
    linkString(L, string);
    return string;
}

TString* luaS_buffinish(lua_State* L, TString* string)
{
    unsigned hash = luaS_hash(string->data, string->len);
    if (TString* found = findString(L->global, string->data, string->len, hash))
        return found;
    string->data[string->len] = 0;
    string->hash = hash;
    linkString(L, string);
    return string;
}

void luaS_free(lua_State* L, TString* string, lua_Page* page)
{
    if (isyoung(string))
        unlinkYoung(L->global, string);
    else if (unlinkstr(L, string))
    {
        L->global->strt.nuse--;
        recountBits(L->global, string->hash);
    }
    luaM_freegco(L, string, sizestring(string->len), string->memcat, page);
}
