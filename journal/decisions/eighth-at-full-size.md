# The eighth rules at full size

The shape is [the seventh's](seventh-at-full-size.md), with 268 shared virtual machines. Only runs on one cluster can be compared.

## The questions

One machine has no links to fill, and cannot carry the load.

1. Which links fill first as the load rises, with and without liars? How many bytes and packets does each role send to each other? How long does the build with the ration take to get level after a loss of power?
