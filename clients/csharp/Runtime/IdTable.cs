#nullable enable
using System;
using System.Collections.Generic;

namespace Lanternfall
{
    /// <summary>
    /// A frame's ids as C takes them. Most are the same strings as in the last frame, and those are not read again:
    /// fetching 5,000 strings from memory was a third of a tick's cost.
    /// </summary>
    internal sealed class IdTable
    {
        /// <summary>Room for several full frames. Past it, the texts of ids that have gone are dropped.</summary>
        private const int MostBytes = 1 << 20;

        private readonly CStrings texts = new CStrings();
        private Entry[] entries = Array.Empty<Entry>();
        private IntPtr[] pointers = Array.Empty<IntPtr>();

        private struct Entry
        {
            public string? Id;
            public int Start;
        }

        /// <summary>The memory that <see cref="PointersFrom"/> points into, which the caller pins.</summary>
        public byte[] Bytes => texts.Bytes;

        /// <summary>A null id becomes an empty one, which the library answers with <c>invalid</c>.</summary>
        public void Set(IReadOnlyList<string> ids, int count)
        {
            if (entries.Length < count)
            {
                Array.Resize(ref entries, 2 * count);
                pointers = new IntPtr[entries.Length];
            }
            if (texts.Length > MostBytes)
            {
                texts.Clear();
                Array.Clear(entries, 0, entries.Length);
            }
            for (int at = 0; at < count; at++)
            {
                string id = ids[at] ?? "";
                if (!ReferenceEquals(id, entries[at].Id)) entries[at] = new Entry { Id = id, Start = texts.Add(id) };
            }
        }

        public IntPtr[] PointersFrom(IntPtr bytes, int count)
        {
            for (int at = 0; at < count; at++) pointers[at] = bytes + entries[at].Start;
            return pointers;
        }
    }
}
