# The audit log had no line for a pause or a recovery

**How it showed.** `group pause`, `group resume` and `recover apply` left only lines about connections.

**Cause.** The log knew only requests that change the configuration, and a recovery is no request.

**Fix.** It has lines for those, for `recover plan`, and for archives' claims, which admins may make too.

**Tests.** The scripts of the audit log and of recovery look for the lines. The first case passes on real processes.

**Cost.** One more line for each claim.

**Found by** an independent tester of the operator's tools (a model), on real processes.
