#nullable enable
using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Lanternfall.Tests
{
    /// <summary>Sends and prints what clients/c/tests/failover.c does. The third argument is the body of a purchase.</summary>
    internal static class Failover
    {
        private const int Ticks = 300;
        private const int PurchasesATick = 5;
        private const int FirstPurchase = 1000;

        public static void Run(Client client, string[] arguments)
        {
            string[] ids = Enumerable.Range(0, 100).Select(at => $"walker-{at}").ToArray();
            var xyz = new float[3 * ids.Length];
            var tasks = new Dictionary<int, Task<Answer>>();
            int calls = 0, purchases = 0;

            T Timed<T>(Func<T> call)
            {
                var clock = Stopwatch.StartNew();
                T result = call();
                calls++;
                if (clock.ElapsedMilliseconds >= 5) Console.WriteLine($"{{\"slow_ms\":{clock.ElapsedMilliseconds}}}");
                return result;
            }

            void PrintAnswers()
            {
                foreach (var (tag, task) in tasks.Where(it => it.Value.IsCompleted).ToList())
                {
                    Console.WriteLine($"{{\"tag\":{tag},\"status\":{task.Result.Status},\"body\":{task.Result.Body}}}");
                    tasks.Remove(tag);
                }
            }

            for (int number = 1; number <= Ticks; number++)
            {
                xyz[0] = number;
                tasks[number] = Timed(() => client.Frame("north-1", (ulong)number, ids, xyz));
                while (purchases < number * PurchasesATick)
                {
                    tasks[FirstPurchase + purchases++] =
                        Timed(() => client.Request("POST", "/v1/objects/north-1:stall/events/buy", arguments[2]));
                }
                Timed(() => client.Poll());
                PrintAnswers();
                Thread.Sleep(33);
            }
            client.PollUntil(() => tasks.Values.All(task => task.IsCompleted));
            PrintAnswers();
            Program.Check(client.Poll(300) == 0);
            Console.WriteLine($"{{\"calls\":{calls}}}");
        }
    }
}
