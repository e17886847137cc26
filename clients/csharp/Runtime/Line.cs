#nullable enable
using System;
using System.Runtime.InteropServices;

namespace Lanternfall
{
    /// <summary>A line from <c>lf_poll</c>, split by the fixed form that lanternfall.h gives.</summary>
    internal readonly struct Line
    {
        public readonly ulong Tag;
        public readonly int Status;
        /// <summary>Null for an answer.</summary>
        public readonly string? Event;
        public readonly string Json;

        /// <summary>It may write over <paramref name="letters"/>.</summary>
        public Line(IntPtr text, char[] letters)
        {
            int at = "{\"tag\":".Length;
            Tag = ReadNumber(text, ref at);
            if (Marshal.ReadByte(text, at + ",\"".Length) == 's')
            {
                at += ",\"status\":".Length;
                Status = (int)ReadNumber(text, ref at);
                Event = null;
                at += ",\"body\":".Length;
            }
            else
            {
                at += ",\"event\":\"".Length;
                Status = 0;
                Event = Marshal.PtrToStringUTF8(text + at, CountUntil('"', text + at))!;
                at += Event.Length + "\",\"data\":".Length;
            }
            Json = ReadJson(text + at, letters);
        }

        /// <summary>Most answers are short and in ASCII. Under Mono, the decoder takes twice as long for those.</summary>
        private static string ReadJson(IntPtr text, char[] letters)
        {
            for (int count = 0; count < letters.Length; count++)
            {
                byte letter = Marshal.ReadByte(text, count);
                if (letter == 0) return new string(letters, 0, count - "}".Length);
                if (letter > 127) break;
                letters[count] = (char)letter;
            }
            return Marshal.PtrToStringUTF8(text, CountUntil('\0', text) - "}".Length)!;
        }

        private static ulong ReadNumber(IntPtr text, ref int at)
        {
            ulong number = 0;
            for (int digit; (digit = Marshal.ReadByte(text, at)) != ','; at++) number = 10 * number + (ulong)(digit - '0');
            return number;
        }

        private static int CountUntil(char end, IntPtr text)
        {
            int count = 0;
            while (Marshal.ReadByte(text, count) != end) count++;
            return count;
        }
    }
}
