// Gives a TypeScript client the face of a performer. It runs in Node.js and in a browser.

export function faceOf(client) {
  let stream;
  const outcomeOf = (call) =>
    ask(...call).then(
      (answer) => ({ answer: answer?.[Symbol.asyncIterator] ? null : answer }),
      ({ code, message, key }) => ({ error: { code, message, key } }),
    );
  async function ask(call, args = [], options = {}) {
    if (call === "next") return (await stream.next()).value;
    if (call === "after")
      return new Promise((resolve) => setTimeout(resolve, args[0])).then(() => ask(...args.slice(1)));
    if (call === "together") return Promise.all(args.map(outcomeOf));
    const answer = await client[call.replace(/_(.)/g, (_, letter) => letter.toUpperCase())](...args, options);
    if (!answer?.[Symbol.asyncIterator]) return answer;
    await stream?.return();
    return (stream = answer);
  }
  return { ask, close: () => stream?.return() };
}
