# What the archive assumes of a bucket

An archive needs only to put an object, read a range of one, and delete one. It lists only to judge a target with no head, and to find stray objects and topics that its list lacks. So a folder can stand in for S3.

## The client

`minio-go` signs the requests. Amazon's own SDK was the other choice, and was not tried: its usual setup looks for keys in variables, files and the machine's metadata service, and a broker must send nothing to a host that nobody named. So the endpoint, region and keys come from one file, and no proxy variable is read and no redirect followed. For an endpoint of Amazon's, the library goes to the host of the stated region.

The library's own retries end once the headers have come, so a body that broke off was an error. They are off, and each request gets four attempts of ours. An attempt ends when 256 KiB have not moved for 20 s. A deadline for the whole would fail a large step on a narrow link.

## What was checked

| Assumption | What we found | So |
|---|---|---|
| A put is whole or absent, and the last writer wins | Amazon's reference for PutObject says both | Archivers need no lease |
| A read sees the last put | True of Amazon now. Its older pages, and other services, promise less | An old head costs only time. [Two archivers that keep one backup](../bugs/archives/two-archivers-spoil-backup.md) need it |
| An absent object gives 404 | Wrong. The reference for GetObject gives 403 unless the key may list the bucket | The error and the manual name that right |
| A 404 means an absent object | SeaweedFS gives one for a misspelt bucket too | Only `NoSuchKey` counts |
| A put needs no checksum | Wrong under Object Lock, which is what a bank would use | Each has `Content-MD5`, and no SHA-256 of the body |
| A full bucket has one error | Amazon has no quotas. The trackers of Ceph, MinIO and others show codes that end in `QuotaExceeded` | Those, and the status 507, mean full |
| A range past the end gives 416 | SeaweedFS does that | It reads as no bytes |

We found no page for the limit of 5 GiB on one put, or for the throttling of a prefix. Steps are far below the first, and a 503 is tried again. Only SeaweedFS 4.18 and a mock were run, and no service of Amazon's.

## A folder

Each object is written under a name of its own, synced and renamed. Sixty kills of archivers left 21 such files, so they now lie in one folder, and a put removes those that are an hour old.
