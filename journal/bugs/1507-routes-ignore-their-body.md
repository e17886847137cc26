# Bug 1507: routes ignored a body or a query name, so a conditional delete deleted

**Found by** a review, and shown by a tester of the known bugs: `{"dry_run": true}` finished an upgrade.

**Cause.** A handler that takes no body never read one, and each query was parsed leniently, in parts.

**Fix.** One layer in front of all routes under `/v1` refuses what `openapi.yaml` does not list. Probes and `/metrics` take anything, as balancers add their own names.
A tester then showed that TypeScript dropped such options before a node could see them. Each method now passes them on or refuses them, which "an unknown option is refused, and never dropped" tests.

**Test.** `every_documented_operation_answers_as_documented` tries both on every route. A test of roles had sent a script's text with a rollback, and no longer does.

**Cost.** A second parse of each query, and a YAML parser in the program.
