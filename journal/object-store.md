# The object store

Backups, loads and exports share one interface, `src/object_store/object_store.h`.

| Decision | Reason |
| --- | --- |
| libcurl's SigV4, not the AWS SDK | Five kinds of request are enough. The SDK looks for credentials in files and at the instance metadata address |
| Blocking calls | All callers are bulk work on pool threads, which the bulk gate paces |
| No third implementation for the simulator | The directory store uses the injected `FileSystem` |
| A ranged read names the version that was listed | A load that reads one object in many tasks must not mix two versions. The ETag of the response is compared, which needs no support for `If-Match` |
| Errors show only the status and S3's error code | The body of a 403 repeats the access key and the signed headers |
| Redirects are not followed | They would send the session token elsewhere |
| An explicit certificate directory | The packaged libcurl's default is a path on the build machine |

`tests/cluster/test_object_store.py` runs the unit tests on SeaweedFS, also through a proxy that returns 503 and 429 and
truncates responses. AWS itself and HTTPS are untested.

**Not done.** Multipart uploads: an object is one buffer of at most 5 GiB. A store that several simulated nodes share.
