#nullable enable
using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Lanternfall.Tests
{
    /// <summary>
    /// Sends a frame of 5,000 positions at 30 Hz and 20,000 events a second, and prints how long each tick spends in
    /// the client. tests/engines/measure.py runs it. The third argument is the number of seconds.
    /// </summary>
    internal static class Benchmark
    {
        private const int Hz = 30;
        private const int EventsASecond = 20_000;
        private const int Avatars = 5_000;
        private const int Lamps = 1_000;
        private const int WarmUpTicks = 2 * Hz;

        public static void Run(Client client, string[] arguments)
        {
            int ticks = WarmUpTicks + Hz * int.Parse(arguments[2], null);
            string[] ids = Enumerable.Range(0, Avatars).Select(at => $"walker-{at}").ToArray();
            string[] paths = Enumerable.Range(0, Lamps).Select(at => $"/v1/objects/north-1:lamp-{at}/events/touch").ToArray();
            string[] bodies = ids.Select((id, at) => $"{{\"avatar\": \"{id}\", \"args\": {{\"force\": {at}}}}}").ToArray();
            var xyz = new float[3 * Avatars];
            var random = new Random(1);
            // The region may have had an earlier run's frames.
            ulong firstFrame = (ulong)DateTimeOffset.UtcNow.ToUnixTimeMilliseconds();
            var unanswered = new Queue<Task<Answer>>();
            var times = new List<(double Frame, double Events, double Poll)>();
            int sent = 0, failures = 0, slow = 0, slowByCollector = 0, slowControls = 0;

            void Judge()
            {
                while (unanswered.Count > 0 && unanswered.Peek().IsCompleted)
                {
                    Answer answer = unanswered.Dequeue().Result;
                    if ((!answer.IsSuccess || answer.Body.Contains("error")) && failures++ == 0) Console.Error.WriteLine(answer.Body);
                }
            }

            var clock = Stopwatch.StartNew();
            double Now() => clock.Elapsed.TotalMilliseconds;
            for (int tick = 1; tick <= ticks; tick++)
            {
                for (int at = 0; at < xyz.Length; at++) xyz[at] = 1000 * (float)random.NextDouble();
                // Three players a second come and go.
                if (tick % 10 == 0) ids[random.Next(Avatars)] = $"newcomer-{tick}";

                int collections = GC.CollectionCount(0);
                double began = Now();
                unanswered.Enqueue(client.Frame("north-1", firstFrame + (ulong)tick, ids, xyz));
                double framed = Now();
                for (; sent < (long)tick * EventsASecond / Hz; sent++)
                {
                    double draw = random.NextDouble();
                    unanswered.Enqueue(client.Request("POST", paths[(int)(draw * draw * draw * Lamps)], bodies[sent % Avatars]));
                }
                double asked = Now();
                client.Poll();
                double ended = Now();
                if (tick > WarmUpTicks)
                {
                    times.Add((framed - began, asked - framed, ended - asked));
                    if (ended - began >= 2) slow++;
                    if (ended - began >= 2 && GC.CollectionCount(0) > collections) slowByCollector++;
                    // This control only reads the clock for a millisecond, so it shows how often the machine itself stalls.
                    while (Now() < ended + 1) { }
                    if (Now() - ended >= 2) slowControls++;
                }

                Judge();
                Thread.Sleep(TimeSpan.FromMilliseconds(Math.Max(0, tick * 1000.0 / Hz - Now())));
            }
            double rate = sent / clock.Elapsed.TotalSeconds;
            client.PollUntil(() => unanswered.All(task => task.IsCompleted));
            Judge();

            double At(double share, Func<(double Frame, double Events, double Poll), double> part) =>
                times.Select(part).OrderBy(ms => ms).ElementAt((int)(share * (times.Count - 1)));
            double Whole(double share) => At(share, it => it.Frame + it.Events + it.Poll);
            Console.WriteLine(string.Join(
                "; ",
                $"{sent} events, {rate:F0} a second, {failures} failures",
                $"ms a tick: median {Whole(0.5):F2}, p90 {Whole(0.9):F2}, p99 {Whole(0.99):F2}, most {Whole(1):F2}",
                $"frame {At(0.5, it => it.Frame):F2}, events {At(0.5, it => it.Events):F2}, poll {At(0.5, it => it.Poll):F2}",
                $"{slow} of {times.Count} ticks took 2 ms, {slowByCollector} of them with a garbage collection",
                $"so did {slowControls} controls"));
        }
    }
}
