//! Changes to Luau's VM. The last five keep `bit32.extract`, `bit32.replace` and `table.find` from overflowing near 2^31.
//! The others make `#` of a table with gaps the same in every run of a handler.
//!
//! `#` looks at a table's list part, and whole-number keys move there when the named part has no free node. In stock
//! Luau that moment depends on two things which a replay cannot repeat:
//!
//! - When the collector ran, since it unlinks removed keys. Here it leaves those that are strings, as if it had not run.
//! - Where keys such as tables and functions lie in memory, since that is their hash. Here a table that has had such a
//!   key is marked. Its list part changes only when live keys fill the named part, and `#` caches nothing in it, since
//!   the cache shares a field with the count of free nodes.
//!
//! The mark is a value of `safeenv`, which Luau reads only in tables of globals.

/// A file, some text that it has once, and what stands in its place.
pub const PATCHES: [(&str, &str, &str); 11] = [
    (
        "lgc.cpp",
        "        if (ttisnil(gval(n)))\n            removeentry(n); // remove empty entries",
        "        if (ttisnil(gval(n)) && ttisstring(gkey(n)) && !weakkey)
            stringmark(tsvalue(gkey(n)));
        else if (ttisnil(gval(n)))
            removeentry(n);",
    ),
    (
        "ltable.cpp",
        "#define dummynode (&luaH_dummynode)",
        "#define dummynode (&luaH_dummynode)
        static const uint8_t kHadAddressKey = 2;
        static thread_local bool marksTables = true;
        extern \"C\" void lanternfall_mark_tables(bool marks) { marksTables = marks; }",
    ),
    (
        "ltable.cpp",
        "    LuaNode* mp = mainpositiontagged<Tag>(t, hashkey);",
        "    if (Tag == LUA_TGCO && marksTables)
        t->safeenv = kHadAddressKey;
    LuaNode* mp = mainpositiontagged<Tag>(t, hashkey);",
    ),
    (
        "ltable.cpp",
        "        if (n == nullptr)\n        {\n",
        "        if (n == nullptr && t->safeenv == kHadAddressKey && t->node != dummynode && hashslotsused(t) < sizenode(t))
        {
            resize(L, t, t->sizearray, sizenode(t));
            return newkeytagged<Tag, IsIntKey>(L, t, key, hashkey, newintkey);
        }
        if (n == nullptr)
        {
",
    ),
    (
        "ltable.cpp",
        "    int boundary = getaboundary(t);",
        "    int boundary = t->safeenv == kHadAddressKey ? 0 : getaboundary(t);",
    ),
    (
        "ltable.cpp",
        "    if (tt->sizearray)\n",
        "    if (tt->safeenv == kHadAddressKey)
        t->safeenv = kHadAddressKey;
    if (tt->sizearray)
",
    ),
    ("lbitlib.cpp", "    if (f + w > NBITS)", "    if (f > NBITS - w)"),
    (
        "lbuiltins.cpp",
        "int w = int(a3);\n\n            if (f >= 0 && w > 0 && f + w <= 32)",
        "int w = int(a3);\n\n            if (f >= 0 && w > 0 && f <= 32 - w)",
    ),
    (
        "lbuiltins.cpp",
        "int w = int(a4);\n\n            if (f >= 0 && w > 0 && f + w <= 32)",
        "int w = int(a4);\n\n            if (f >= 0 && w > 0 && f <= 32 - w)",
    ),
    // The compiler packs a constant field and width by the same flawed test, and stored scripts keep what it made.
    (
        "lbuiltins.cpp",
        "        int w1 = fw >> 5;\n",
        "        int w1 = fw >> 5;
        if (w1 < 0 || w1 > 31 - f)
            return -1;
",
    ),
    ("ltablib.cpp", "    for (int i = init;; ++i)", "    for (int i = init; i > 0; ++i)"),
];
