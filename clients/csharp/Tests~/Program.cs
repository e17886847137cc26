#nullable enable
using System;
using System.Collections.Generic;
using System.IO;
using System.Runtime.CompilerServices;
using System.Text;
using System.Threading.Tasks;

namespace Lanternfall.Tests
{
    /// <summary>The first argument picks a part, and the second is a cluster file. tests/engines runs each part.</summary>
    internal static class Program
    {
        /// <summary>Longer than any request's deadline.</summary>
        public const uint PatienceMs = 90_000;

        public static void Check(bool isTrue, [CallerFilePath] string file = "", [CallerLineNumber] int line = 0)
        {
            if (!isTrue) throw new InvalidOperationException($"{file}:{line}: the check failed");
        }

        public static void Throws<T>(Action action) where T : Exception
        {
            try
            {
                action();
            }
            catch (T)
            {
                return;
            }
            throw new InvalidOperationException($"no {typeof(T).Name} was thrown");
        }

        public static void PollUntil(this Client client, Func<bool> isDone)
        {
            while (!isDone()) Check(client.Poll(PatienceMs) > 0);
        }

        public static Answer Await(this Client client, Task<Answer> task)
        {
            client.PollUntil(() => task.IsCompleted);
            return task.GetAwaiter().GetResult();
        }

        private static void Main(string[] arguments)
        {
            Action<Client, string[]> part = arguments[0] switch
            {
                "bad-input" => BadInput.Run,
                "tasks" => Tasks.Run,
                "failover" => Failover.Run,
                "performer" => Perform,
                "benchmark" => Benchmark.Run,
                _ => throw new ArgumentException("There is no such part.", nameof(arguments)),
            };
            try
            {
                using var client = new Client(arguments[1]);
                part(client, arguments);
            }
            catch (LanternfallException) when (part == Perform)
            {
                // As in C, a performer that cannot connect just ends.
            }
        }

        /// <summary>As clients/c/tests/performer.c.</summary>
        private static void Perform(Client client, string[] arguments)
        {
            var input = new StreamReader(Console.OpenStandardInput());
            var output = new StreamWriter(Console.OpenStandardOutput(), new UTF8Encoding(false)) { AutoFlush = true };
            var lines = new Queue<string>();
            void Note(int tag, string name, string json) => lines.Enqueue($"{{\"tag\":{tag},\"event\":\"{name}\",\"body\":{json}}}");
            for (int lastTag = 0; input.ReadLine() is string method;)
            {
                if (method == "POLL")
                {
                    client.PollUntil(() => lines.Count > 0);
                    output.WriteLine(lines.Dequeue());
                    continue;
                }
                string path = input.ReadLine()!, body = input.ReadLine()!, key = input.ReadLine()!;
                int tag = ++lastTag;
                Task<Answer> task = path.Contains("/watch")
                    ? client.Watch(path, (name, data) => Note(tag, name, data))
                    : client.Request(method, path, body, key.Length > 0 ? key : null);
                const TaskContinuationOptions AtOnce = TaskContinuationOptions.ExecuteSynchronously | TaskContinuationOptions.OnlyOnRanToCompletion;
                task.ContinueWith(done => Note(tag, "", done.Result.Body), AtOnce);
            }
        }
    }
}
