#nullable enable
using System;
using System.Runtime.CompilerServices;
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
            using var client = new Client(arguments[1]);
            part(client, arguments);
        }

        /// <summary>As clients/c/tests/performer.c, for the table of proxy faults.</summary>
        private static void Perform(Client client, string[] arguments)
        {
            while (Console.ReadLine() is string method && Console.ReadLine() is string path)
            {
                string? body = Console.ReadLine(), view = null;
                bool isWatch = path.Contains("/watch");
                Task<Answer> task = isWatch ? client.Watch(path, (_, data) => view ??= data) : client.Request(method, path, body);
                client.PollUntil(() => task.IsCompleted || view != null);
                Console.WriteLine("{\"body\":" + (view ?? task.Result.Body) + "}");
            }
        }
    }
}
