#nullable enable
using System;
using System.Text;

namespace Lanternfall
{
    /// <summary>Strings as C takes them, in a buffer that is used again so that sending makes no garbage.</summary>
    internal sealed class CStrings
    {
        private const byte NotUtf8 = 0xff;
        private const int MostBytesForAChar = 3;
        private static readonly UTF8Encoding Strict = new UTF8Encoding(false, throwOnInvalidBytes: true);

        private byte[] bytes = new byte[256];
        private int length;

        public byte[] Bytes => bytes;

        public int Length => length;

        public void Clear() => length = 0;

        /// <summary>Replaces the contents with one string.</summary>
        public byte[]? Of(string? text)
        {
            if (text == null) return null;
            Clear();
            Add(text);
            return bytes;
        }

        /// <summary>
        /// Returns where the string begins. One that C would cut short or that UTF-8 cannot hold becomes a byte
        /// that the library answers with <c>invalid</c>.
        /// </summary>
        public int Add(string text)
        {
            int start = length;
            int needed = checked(start + MostBytesForAChar * text.Length + 1);
            if (needed > bytes.Length) Array.Resize(ref bytes, Math.Max(needed, 2 * bytes.Length));
            if (!TryCopyAscii(text) && !TryEncode(text)) bytes[length++] = NotUtf8;
            bytes[length++] = 0;
            return start;
        }

        /// <summary>Under Mono, this is several times as quick as the encoder for short strings.</summary>
        private bool TryCopyAscii(string text)
        {
            byte[] into = bytes;
            int end = length;
            foreach (char letter in text)
            {
                if ((uint)(letter - 1) >= 127) return false;
                into[end++] = (byte)letter;
            }
            length = end;
            return true;
        }

        private bool TryEncode(string text)
        {
            if (text.Contains('\0')) return false;
            try
            {
                length += Strict.GetBytes(text, 0, text.Length, bytes, length);
                return true;
            }
            catch (EncoderFallbackException)
            {
                return false;
            }
        }
    }
}
