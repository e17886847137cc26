# Bug 1506: TypeScript saved another value than it was given

**Found by** testers of the clients. An `ArrayBuffer` became `{}`, an invalid date removed its field, and two keys with lone surrogates were one.

**Cause.** `encode` listed what to refuse, and saw a value only after its `toJSON`.

**Fix.** It lists what to take, and refuses a value that `toJSON` has erased. Such a key is refused. `-0` is still sent as 0.
A tester then showed that a `Buffer` passed by its `toJSON`, and that a class's getters and inherited fields were left out. These are refused too, even a getter that only computes. A private field with no getter cannot be seen, and is still left out.

**Test.** "what JSON or a URL would change is refused, and moves nothing". **Cost.** A function in a value is an error, where it used to be dropped.
