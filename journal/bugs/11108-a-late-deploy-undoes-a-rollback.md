# Bug 11108: a deploy applied after its deadline, and undid a rollback

**Fixed.** Release 0.4.0 has it. A tester found it on real processes, as `guards-8/late-deploy-undoes-a-rollback`.

**How it showed.** A deploy timed out at the compiler. Its creator rolled back, and the deploy applied seconds later.

**Cause.** Nothing looked at a request's deadline once it waited for the compiler.

**Fix.** It is dropped if it is overdue, before it is compiled and after. A script's deletion takes the same path.

**Test.** `a_deploy_never_applies_after_its_deadline`.

**Cost.** A script whose check takes longer than its request's timeout is never deployed, where it used to apply late. It needs a longer timeout.
