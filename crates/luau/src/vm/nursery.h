// Frees all that a handler has made as soon as it ends, so that the next one gets the same memory while that is in the
// processor's cache, and the collector has nothing to do.
//
// While the nursery is open, each new object is listed and marked as young. Scripts' modules are frozen, so nothing
// older should ever come to hold a young object. But memory's safety does not rest on that. Luau already has a barrier
// at every store into an object, and each now notes whether a young value has escaped into an old one. After an
// escape, or anything else unusual, the young objects simply become old, and are left to the collector.
#pragma once

#define YOUNG 0x10
#define isyoung(o) (((const GCheader*)(o))->marked & YOUNG)
#define SPARE_LIST_SHAPES 13
#define SPARES_PER_SHAPE 24

struct Nursery
{
    bool isOpen;
    bool mustKeep;
    int count;
    // Of young objects, in the registry.
    int anchors;
    // The block that is about to be initialised, if it has been listed.
    void* newest;
    // See `spares.h`. There is a list for each length of a list, and for maps of four and of eight nodes.
    struct LuaTable* spares[SPARE_LIST_SHAPES + 2];
    int spareCount;
    int keptPageCount;
    struct KeptPage
    {
        struct lua_Page *page, **freePages, **allPages;
        uint8_t sizeClass;
    } keptPages[8];
    // See `strings.h`. The first counts the steps of the last search.
    size_t stringsPassed;
    TString* strings[128];
    uint8_t oldBits[16384];
    struct Entry
    {
        GCObject* object;
        struct lua_Page* page;
    } entries[1024];

    void list(void* block, lua_Page* page)
    {
        if (isOpen && count < int(sizeof(entries) / sizeof(Entry)))
            entries[count++] = {(GCObject*)(newest = block), page};
    }

    // An old object that is new gets its contents with no barrier, and a thread's stack never has one.
    uint8_t markOf(void* object, int type)
    {
        mustKeep |= object != newest || type == LUA_TTHREAD || type == LUA_TPROTO;
        return object == newest ? YOUNG : 0;
    }

    // Luau frees a page with its last block, and each handler would then have to make it anew.
    bool keeps(KeptPage page)
    {
        if (!isOpen || keptPageCount == int(sizeof(keptPages) / sizeof(KeptPage)))
            return false;
        keptPages[keptPageCount++] = page;
        return true;
    }

    void noteChange(const void* holder)
    {
        if (!isyoung(holder))
            mustKeep = true;
    }
};

#define noteStore(L, holder, value) (isyoung(value) ? (L)->global->nursery.noteChange(holder) : void())
