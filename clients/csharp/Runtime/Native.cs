#nullable enable
using System;
using System.Runtime.InteropServices;

namespace Lanternfall
{
    /// <summary>The functions of lanternfall.h.</summary>
    internal static class Native
    {
        private const string Library = "lanternfall_c";
        private const CallingConvention C = CallingConvention.Cdecl;

        [DllImport(Library, EntryPoint = "lf_open", CallingConvention = C)]
        public static extern ClientHandle Open(byte[]? cluster, [Out] byte[] error, UIntPtr errorSize);

        // Mono calls into its runtime twice for each array that it passes, and not at all for a reference.
        [DllImport(Library, EntryPoint = "lf_request", CallingConvention = C)]
        public static extern void Request(IntPtr client, ulong tag, ref byte method, ref byte path, ref byte body, ref byte key);

        [DllImport(Library, EntryPoint = "lf_request", CallingConvention = C)]
        public static extern void Request(IntPtr client, ulong tag, ref byte method, ref byte path, ref byte body, IntPtr noKey);

        [DllImport(Library, EntryPoint = "lf_frame", CallingConvention = C)]
        public static extern void Frame(
            ClientHandle client, ulong tag, byte[]? region, ulong number, IntPtr[]? ids, float[]? xyz, UIntPtr count);

        [DllImport(Library, EntryPoint = "lf_cancel", CallingConvention = C)]
        public static extern void Cancel(ClientHandle client, ulong tag);

        [DllImport(Library, EntryPoint = "lf_poll", CallingConvention = C)]
        public static extern IntPtr Poll(IntPtr client, uint waitMs);

        [DllImport(Library, EntryPoint = "lf_close", CallingConvention = C)]
        public static extern void Close(IntPtr client);
    }

    /// <summary>Closes the C client once no call is using it.</summary>
    internal sealed class ClientHandle : SafeHandle
    {
        public ClientHandle() : base(IntPtr.Zero, ownsHandle: true) { }

        public override bool IsInvalid => handle == IntPtr.Zero;

        protected override bool ReleaseHandle()
        {
            Native.Close(handle);
            return true;
        }
    }
}
