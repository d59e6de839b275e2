# A bucket with Object Lock refused every upload

**Found by** a model reviewer of the object store, with a mock of S3's rule. No real bucket was tried, before or after the fix.

**Symptom.** `backup start` failed with "HTTP status 400, InvalidRequest".

**Cause.** A bucket with a default retention requires `Content-MD5` or a checksum header. The client sent only the SHA-256 of its signature.

**Fix.** Every `PUT` has `Content-MD5`, unless OpenSSL offers no MD5.

**Cost.** One more pass over each uploaded byte, on the uploading thread. It was not measured.

**Test.** `test_uploads_have_the_digest_that_object_lock_requires` in `tests/cluster/test_object_store.py`.
