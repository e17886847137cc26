# Bug 5503: a list that had been cleared was called unfinished

**Fixed.** A tester of the clients found it. A creator cleared the refused sends of its deleted object, whose id another creator had taken. All were cleared, but Python raised `timeout`, and `failed --clear` exited with 1.

**Cause.** A client asks again until nothing is left. With the list gone, the creator had no right at that id, and only `not_found` counted as the end.

**Fix.** A final `denied` does too, in Python, TypeScript and the command line. A refused token is never final, so it still leaves the run unfinished.

**Cost.** None.

**Tests.** The second in TypeScript's `answers.test.js`, for both clients; `the_command_clears_the_list_of_an_object_whose_id_another_creator_has_taken`, in `http/failed.rs`.
