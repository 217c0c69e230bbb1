# The console hid a backlog's course, and led nowhere from a key

**How it showed.** A group that drained a backlog was only "late", or even healthy, though `group describe` said when it would be level. The search took a numeric key for a lane, and never named `trace`. A proposal's row had only its id. A worker's "Oldest" was lower than the command's after a lane had moved.

**Cause.** The page had none of the group's rates. It left out a lane's wait with earlier owners, so as not to blame the new one.

**Fix.** The command and the console share one verdict on a backlog. The search offers any text as a key, whose panel gives its lane, that lane's state and the quoted command. The console reads the proposals whenever the brokers' status shows a change in them. "Oldest" is the event's age, and only its colour goes by the present owner.

The console could have run the trace itself. It does not, since that reads events' contents, and would let a visitor load the brokers.

**Tests.** Those of `console/operator_test.go`, in Chromium.

**Cost.** A search for a key asks the cluster nothing. The brokers' rates forget the past gradually, so a group looks as if it were not gaining for a while after a burst, in the command too. After 1,000 events at once, a worker that handled five a second was shown as catching up from about 17 s on.

**Found by** a trial of a bank's daily tasks (by a model).
