#nullable enable
using System;
using System.Threading.Tasks;
using static Lanternfall.Tests.Program;

namespace Lanternfall.Tests
{
    /// <summary>Bad input gets <c>invalid</c>, and a game server's client works on.</summary>
    internal static class BadInput
    {
        private const string Stall = "/v1/objects/north-1:stall";
        private const string Event = Stall + "/events/buy";
        private const string HalfAPair = "\ud800";

        public static void Run(Client client, string[] arguments)
        {
            void Invalid(Task<Answer> task)
            {
                Answer answer = client.Await(task);
                Check(answer.Status == 400 && answer.Body.Contains("\"code\":\"invalid\""));
                Throws<LanternfallException>(() => answer.EnsureSuccess());
                Check(client.Await(client.Request("GET", Stall)).EnsureSuccess().Contains("\"price\":1"));
            }

            foreach (string? cluster in new[] { null, "", "{", "{}", HalfAPair, arguments[1] + "\0" })
            {
                Throws<LanternfallException>(() => new Client(cluster!).Dispose());
            }

            Invalid(client.Request(null!, Event));
            Invalid(client.Request("POST", null!));
            foreach (string body in new[] { "{", "[]", "{\"args\": NaN}", "{\"args\": \"" + HalfAPair + "\"}", "{}\0{" })
            {
                Invalid(client.Request("POST", Event, body));
            }
            foreach (string key in new[] { "", HalfAPair, "order\01" }) Invalid(client.Request("POST", Event, "{}", key));
            foreach (string path in new[] { "", "/v1/nothing", Event, Stall + HalfAPair, Stall + "\0-2", Stall + "?a=1" })
            {
                Invalid(client.Request("GET", path));
                Invalid(client.Watch(path, (_, _) => Check(false)));
            }

            string[] ids = { "cy", "di" };
            float[] xyz = { 1, 2, 3, 4, 5, 6 };
            Invalid(client.Frame(null!, 1, ids, xyz));
            Invalid(client.Frame("north-1", 1, null!, xyz));
            Invalid(client.Frame("north-1", 1, ids, null!));
            foreach (string? id in new[] { null, "", "d i", "di\0", HalfAPair, "cy" })
            {
                Invalid(client.Frame("north-1", 1, new[] { "cy", id! }, xyz));
            }
            Invalid(client.Frame("north-1", 1, ids, new[] { 1, 2, 3, 4, float.NaN, 6 }));
            Throws<ArgumentException>(() => client.Frame("north-1", 1, ids, new float[5]));
            Check(client.Await(client.Frame("north-1", 1, Array.Empty<string>(), Array.Empty<float>())).IsSuccess);
            Check(client.Poll(50) == 0);
        }
    }
}
