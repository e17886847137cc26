#nullable enable
using System;

namespace Lanternfall
{
    /// <summary>What the HTTP API would answer.</summary>
    public readonly struct Answer
    {
        internal Answer(int status, string body)
        {
            Status = status;
            Body = body;
        }

        /// <summary>The HTTP status.</summary>
        public int Status { get; }

        /// <summary>JSON. A failure's is <c>{"error": {"code", "message"}}</c>.</summary>
        public string Body { get; }

        /// <summary>Whether the status is 200.</summary>
        public bool IsSuccess => Status == 200;

        /// <summary>Returns the body of a success.</summary>
        /// <exception cref="LanternfallException">The request failed. The message is the answer's body.</exception>
        public string EnsureSuccess() => IsSuccess ? Body : throw new LanternfallException(Body);
    }

    /// <summary>A client could not connect, or an answer was required to be a success.</summary>
    public sealed class LanternfallException : Exception
    {
        internal LanternfallException(string message) : base(message) { }
    }
}
