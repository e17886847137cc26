#nullable enable
using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using static Lanternfall.Tests.Program;

namespace Lanternfall.Tests
{
    /// <summary>What the C# class adds to the library: tasks, handlers, text and disposal. It needs an operator's client.</summary>
    internal static class Tasks
    {
        private static readonly string Name = "cs-" + Guid.NewGuid().ToString("N");
        private static readonly string Box = "/v1/objects/" + Name;

        public static void Run(Client client, string[] arguments)
        {
            TextStaysText(client);
            OnlyPollCompletesTasks(client);
            ManyThreadsSend(client);
            FramesFollowTheirIds(client);
            WatchesEnd(client);
            DisposalWaitsForRequests(client, arguments[1]);
            DisposalWaitsThoughAnotherThreadPolls(client, arguments[1]);
        }

        private static Task<Answer> Count(Client client) => client.Request("PATCH", Box, "{\"add\": {\"count\": 1}}");

        private static string Read(Client client) => client.Await(client.Request("GET", Box)).EnsureSuccess();

        private static void TextStaysText(Client client)
        {
            string field = "\"text\":\"" + string.Concat(Enumerable.Repeat("é灯🏮\\u0000,:}", 500)) + "\"";
            client.Await(client.Request("PUT", Box, "{\"state\": {\"count\": 0, " + field + "}}")).EnsureSuccess();
            Check(Read(client).Contains(field));
        }

        private static void OnlyPollCompletesTasks(Client client)
        {
            int thread = 0;
            async Task Note() => thread = (await client.Request("GET", Box)).IsSuccess ? Environment.CurrentManagedThreadId : -1;
            Task noted = Note();
            Thread.Sleep(200);
            Check(!noted.IsCompleted);
            client.PollUntil(() => noted.IsCompleted);
            Check(thread == Environment.CurrentManagedThreadId);

            // A poll leaves a backlog to the next.
            Task<Answer>[] backlog = Enumerable.Range(0, 50).Select(_ => client.Request(null!, Box)).ToArray();
            Thread.Sleep(200);
            for (int done = 0; done < backlog.Length;)
            {
                int count = client.Poll(PatienceMs, most: 7);
                done += count;
                Check(count > 0 && count <= 7 && backlog.Count(task => task.IsCompleted) == done);
            }
        }

        private static void ManyThreadsSend(Client client)
        {
            var writes = new Task<Answer>[1000];
            Task sent = Task.Run(() => Parallel.For(0, writes.Length, at => writes[at] = Count(client)));
            while (!sent.IsCompleted) client.Poll(1);
            Check(writes.Select(write => client.Await(write).EnsureSuccess()).Distinct().Count() == writes.Length);
            Check(Read(client).Contains("\"count\":1000"));
        }

        /// <summary>A caller may change, grow and shrink its one list of ids between frames.</summary>
        private static void FramesFollowTheirIds(Client client)
        {
            var ids = new List<string> { "ada", "bo" };
            float[] xyz = Enumerable.Range(0, 3000).Select(number => (float)number).ToArray();
            ulong number = 0;
            void Send()
            {
                client.Await(client.Frame(Name, ++number, ids, xyz)).EnsureSuccess();
                string newest = client.Await(client.Request("GET", $"/v1/regions/{Name}/frames/newest")).EnsureSuccess();
                var points = ids.Select((id, at) => $"\"{id}\":[{3 * at}.0,{3 * at + 1}.0,{3 * at + 2}.0]");
                Check(newest.Contains("{" + string.Join(",", points) + "}"));
                GC.Collect();
            }
            Send();
            Send();
            ids[0] = "a-longer-name";
            Send();
            ids.AddRange(Enumerable.Range(0, 998).Select(at => $"walker-{at}"));
            Send();
            ids.RemoveRange(1, 990);
            Send();
            ids.RemoveAt(ids.Count - 1);
            Send();
            // The client keeps the texts of earlier ids, and drops them all once they are many.
            for (int round = 0; round < 12; round++)
            {
                ids.RemoveRange(1, ids.Count - 1);
                ids.AddRange(Enumerable.Range(0, 999).Select(at => $"{round}-{at}".PadRight(120, 'x')));
                Send();
            }
        }

        private static void WatchesEnd(Client client)
        {
            var events = new List<string>();
            using var source = new CancellationTokenSource();
            Task<Answer> watch = client.Watch("/v1/watch", (name, _) => events.Add(name), $"{{\"ids\": [\"{Name}\"]}}", source.Token);
            client.PollUntil(() => events.Count > 0);
            source.Cancel();
            Check(watch.IsCanceled && client.Watch(Box + "/watch", (name, _) => events.Add(name), null, source.Token).IsCanceled);
            client.Await(Count(client));
            Check(client.Poll(200) == 0 && events.Single() == "view");

            Check(client.Await(client.Watch(Box + "-2/watch", (_, _) => Check(false))).Status == 404);
            Throws<InvalidOperationException>(() => client.Await(client.Request("GET", Box + "/watch")));
        }

        private static void DisposalWaitsForRequests(Client reader, string cluster)
        {
            var client = new Client(cluster);
            Task<Answer>? last = null;
            Task<Answer> watch = client.Watch(Box + "/watch", (_, _) =>
            {
                last = Count(client);
                client.Dispose();
            });
            client.PollUntil(() => last != null);
            Check(watch.IsCanceled && last!.IsCanceled && Read(reader).Contains("\"count\":1002"));
            Throws<ObjectDisposedException>(() => Count(client));
            Throws<ObjectDisposedException>(() => client.Poll());
            client.Dispose();
        }

        /// <summary>Bug 11410.</summary>
        private static void DisposalWaitsThoughAnotherThreadPolls(Client reader, string cluster)
        {
            var client = new Client(cluster);
            using var isInHandler = new ManualResetEventSlim();
            using var mayReturn = new ManualResetEventSlim();
            _ = client.Watch(Box + "/watch", (_, _) =>
            {
                isInHandler.Set();
                mayReturn.Wait();
            });
            var poller = new Thread(() => client.Poll(PatienceMs));
            poller.Start();
            isInHandler.Wait();
            for (int count = 0; count < 2000; count++) _ = Count(client);
            client.Dispose();
            bool areAllSaved = Read(reader).Contains("\"count\":3002");
            mayReturn.Set();
            poller.Join();
            Check(areAllSaved);

            // It also ends a poll that would wait for ever.
            client = new Client(cluster);
            Task idle = Task.Run(() => client.Poll(uint.MaxValue));
            Thread.Sleep(200);
            client.Dispose();
            Task.WaitAny(idle);
        }
    }
}
