# A search by key passed over events that it could not open

## How it showed

`consume --key` printed nothing, and `prove event --key` said that there was no such event, where the client could not open the event that had the key.

## Cause

An unreadable record has no key, so the comparison dropped it.

## Fix

`consume` reports each such event as it does without `--key`, and does not count it towards `--count`. `prove event` refuses to choose if some event is closed to this client alone. If it finds no match, it names an event that nobody can open. Such an event does not stop a search that does find one, or any writer could.

## Tests

`key-beside-unopened.txtar`.

## Cost

`consume --key --json` can now print lines that have `error` and no key. It needs no vote.

## A second try at breaking it

It read the fix afresh, checked that the test is as strict as when it failed, and found nothing.

**Found by** the models that reviewed the third release.
