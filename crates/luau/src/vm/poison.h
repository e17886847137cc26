// Tells AddressSanitizer or valgrind which of Luau's blocks are free, since Luau and the arena carve them out of pages.
// Only a debug build tells valgrind.
#pragma once

#if defined(__SANITIZE_ADDRESS__)
#include <sanitizer/asan_interface.h>
#define poison(block, bytes) __asan_poison_memory_region(block, bytes)
#define unpoison(block, bytes) __asan_unpoison_memory_region(block, bytes)
#define isCheckingMemory() true
#elif defined(LUAU_ENABLE_ASSERT) && __has_include(<valgrind/memcheck.h>)
#include <valgrind/memcheck.h>
#define poison(block, bytes) (void)VALGRIND_MAKE_MEM_NOACCESS(block, bytes)
#define unpoison(block, bytes) (void)VALGRIND_MAKE_MEM_DEFINED(block, bytes)
#define isCheckingMemory() (RUNNING_ON_VALGRIND)
#else
#define poison(block, bytes) (void)0
#define unpoison(block, bytes) (void)0
#define isCheckingMemory() false
#endif
