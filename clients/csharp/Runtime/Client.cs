#nullable enable
using System;
using System.Collections.Generic;
using System.Runtime.InteropServices;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Pending = System.Threading.Tasks.TaskCompletionSource<Lanternfall.Answer>;

namespace Lanternfall
{
    /// <summary>
    /// One connection to a cluster. Any thread may send. Call <see cref="Poll"/> once a tick, since only that completes tasks.
    /// </summary>
    public sealed class Client : IDisposable
    {
        private sealed class PendingWatch : Pending
        {
            public readonly Action<string, string> OnEvent;
            public CancellationTokenRegistration Cancellation;

            public PendingWatch(Action<string, string> onEvent) => OnEvent = onEvent;
        }

        private readonly ClientHandle handle;
        private readonly object pollLock = new object();
        // It is held only while a poll reads a line, and never while a handler runs, so Dispose can wait for it.
        private readonly object lineLock = new object();
        private readonly char[] letters = new char[1024];
        private volatile bool isDisposed;

        // This lock guards the fields below it.
        private readonly object sendLock = new object();
        private readonly Dictionary<ulong, Pending> pending = new Dictionary<ulong, Pending>();
        private readonly CStrings texts = new CStrings();
        private readonly IdTable idTable = new IdTable();
        private ulong lastTag;

        /// <summary>Connects, and blocks until then.</summary>
        /// <param name="cluster">A cluster file's text, or its path.</param>
        /// <exception cref="LanternfallException">The message is "CODE: MESSAGE".</exception>
        public Client(string cluster)
        {
            var error = new byte[1024];
            handle = Native.Open(new CStrings().Of(cluster), error, (UIntPtr)error.Length);
            if (handle.IsInvalid)
            {
                throw new LanternfallException(Encoding.UTF8.GetString(error, 0, Array.IndexOf(error, (byte)0)));
            }
            // Compiling a tick's code takes several milliseconds, so do it now. The library refuses these two by itself.
            _ = Request("", "");
            _ = Frame("", 0, new[] { string.Empty }, new float[3]);
            while (pending.Count > 0) Poll(waitMs: 100);
        }

        /// <summary>Sends a request with a path and a body of the HTTP API, and perhaps an idempotency key.</summary>
        public Task<Answer> Request(string method, string path, string? body = null, string? key = null)
        {
            var request = new Pending();
            Send(request, method, path, body, key);
            return request.Task;
        }

        /// <summary>Sends all of a region's positions. <paramref name="xyz"/> begins with three floats for each id.</summary>
        public Task<Answer> Frame(string region, ulong number, IReadOnlyList<string> ids, float[] xyz)
        {
            // The library takes a null array for an empty one only if the count is 0.
            int count = ids?.Count ?? 1;
            if (ids != null && xyz?.Length < 3L * count)
            {
                throw new ArgumentException("It needs three floats for each id.", nameof(xyz));
            }
            var frame = new Pending();
            lock (sendLock)
            {
                if (ids != null) idTable.Set(ids, count);
                var pin = GCHandle.Alloc(idTable.Bytes, GCHandleType.Pinned);
                try
                {
                    IntPtr[]? pointers = ids == null ? null : idTable.PointersFrom(pin.AddrOfPinnedObject(), count);
                    Native.Frame(handle, Register(frame), texts.Of(region), number, pointers, xyz, (UIntPtr)count);
                }
                finally
                {
                    pin.Free();
                }
            }
            return frame.Task;
        }

        /// <summary>
        /// Watches objects or a region. <see cref="Poll"/> gives each event's name and JSON to <paramref name="onEvent"/>.
        /// The task ends only if the watch fails or is cancelled. Only /v1/watch takes a body, which lists the ids.
        /// </summary>
        public Task<Answer> Watch(
            string path, Action<string, string> onEvent, string? body = null, CancellationToken cancellation = default)
        {
            var watch = new PendingWatch(onEvent);
            lock (sendLock)
            {
                ulong tag = Send(watch, body == null ? "GET" : "POST", path, body, null);
                watch.Cancellation = cancellation.Register(() => Cancel(tag)?.TrySetCanceled(cancellation));
            }
            return watch.Task;
        }

        /// <summary>Completes tasks and delivers events on this thread, and returns how many.</summary>
        /// <param name="waitMs">How long to wait if nothing has come.</param>
        /// <param name="most">The rest are left for the next call, so that a backlog cannot stall a tick.</param>
        public int Poll(uint waitMs = 0, int most = 10_000)
        {
            if (isDisposed) throw new ObjectDisposedException(nameof(Client));
            lock (pollLock)
            {
                int count = 0;
                for (; count < most && TryRead(count == 0 ? waitMs : 0, out Line line); count++) Deliver(line);
                return count;
            }
        }

        /// <summary>Waits for the requests under way. Tasks that are not complete are cancelled, though their requests may have applied.</summary>
        public void Dispose()
        {
            List<Pending> left;
            lock (sendLock)
            {
                bool wasOpen = !isDisposed;
                isDisposed = true;
                // The library refuses this at once, which wakes a poll that waits.
                if (wasOpen) Native.Frame(handle, 0, null, 0, null, null, UIntPtr.Zero);
                left = new List<Pending>(pending.Values);
                pending.Clear();
            }
            lock (lineLock) handle.Dispose();
            foreach (Pending request in left)
            {
                (request as PendingWatch)?.Cancellation.Dispose();
                request.TrySetCanceled();
            }
        }

        private bool TryRead(uint waitMs, out Line line)
        {
            lock (lineLock)
            {
                IntPtr text = isDisposed ? IntPtr.Zero : Native.Poll(handle.DangerousGetHandle(), waitMs);
                line = text == IntPtr.Zero ? default : new Line(text, letters);
                GC.KeepAlive(handle);
                return text != IntPtr.Zero && !isDisposed;
            }
        }

        private ulong Register(Pending request)
        {
            if (isDisposed) throw new ObjectDisposedException(nameof(Client));
            pending.Add(++lastTag, request);
            return lastTag;
        }

        private ulong Send(Pending request, string method, string path, string? body, string? key)
        {
            lock (sendLock)
            {
                ulong tag = Register(request);
                texts.Clear();
                // The library answers an empty method or path with `invalid`.
                int methodAt = texts.Add(method ?? ""), pathAt = texts.Add(path ?? ""), bodyAt = texts.Add(body ?? "");
                int keyAt = key == null ? 0 : texts.Add(key);
                byte[] text = texts.Bytes;
                // Dispose takes this lock before it closes the handle.
                IntPtr client = handle.DangerousGetHandle();
                if (key == null) Native.Request(client, tag, ref text[methodAt], ref text[pathAt], ref text[bodyAt], IntPtr.Zero);
                else Native.Request(client, tag, ref text[methodAt], ref text[pathAt], ref text[bodyAt], ref text[keyAt]);
                GC.KeepAlive(handle);
                return tag;
            }
        }

        private Pending? Cancel(ulong tag)
        {
            lock (sendLock)
            {
                if (pending.Remove(tag, out Pending? watch)) Native.Cancel(handle, tag);
                return watch;
            }
        }

        private void Deliver(in Line line)
        {
            Pending? request;
            lock (sendLock)
            {
                _ = line.Event == null ? pending.Remove(line.Tag, out request) : pending.TryGetValue(line.Tag, out request);
            }
            if (line.Event == null)
            {
                (request as PendingWatch)?.Cancellation.Dispose();
                request?.TrySetResult(new Answer(line.Status, line.Json));
            }
            else if (request is PendingWatch watch)
            {
                watch.OnEvent(line.Event, line.Json);
            }
            else
            {
                Cancel(line.Tag)?.TrySetException(new InvalidOperationException("Call Watch, with a handler, for this path."));
            }
        }
    }
}
