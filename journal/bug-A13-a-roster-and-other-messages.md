# A13. `propose check --list` passed a proposal whose other messages could replace the plan

**How it showed.** An internal tester of the operator's tools read it in the code. It was not shown on a real chain, since Larkspur has no authz. The guide says that the check fails unless the plan is exactly the roster, but a `MsgExec` beside the plan drew only a warning, and status 0.

**Fix.** With a roster, a message that cannot be checked is a problem.

**Test.** A case in `operator/doctor/own_test.go`, which failed before.

**Cost.** A harmless message, such as a payment from the community pool, needs a proposal of its own if voters' checks are to pass.
