# A store with very many loose bundles was never accepted

## How it showed

Found by reading. A store listed its loose bundles in one frame, which holds 1.7 million, and had to arrive within a second.

## Cause

The hello had no pages.

## Fix

The store sends pages of 65,536 as the link takes them, and the last one carries the hello.

## Tests

`TestAStoreWithMillionsOfLooseBundlesIsAccepted`, with two million over a link of 25 MiB a second.

## Cost

A voter of an earlier release learns only of the last page, and has the rest pulled again if it needs them. That pairing was not run.

**Found by** the models that reviewed the third release.
