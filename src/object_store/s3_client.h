// Signed HTTP requests to an S3 endpoint, with retries.
#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "common/result.h"
#include "runtime/environment.h"

namespace sidedb {

struct S3Settings {
  std::string endpoint_url;  // empty means AWS
  std::string region = "us-east-1";
  std::string access_key_id;  // empty means unsigned requests, for a public bucket
  std::string secret_access_key;
  std::string session_token;
  std::string certificate_bundle_path;  // empty means the system's
  Duration initial_retry_delay = 100ms;
};

// From the AWS_* variables only: no file is read, and no instance metadata service is asked.
Result<S3Settings> read_s3_settings();

struct S3Request {
  std::string method;
  std::string url;  // percent-encoded
  std::vector<std::string> headers;
  std::string_view body;
  std::string copy_source;  // percent-encoded /BUCKET/KEY, which a PUT copies instead of storing body
};

struct S3Response {
  int64_t status_code = 0;
  std::string body;
  std::string entity_tag;
  int64_t content_length = 0;
  int64_t modification_unix_seconds = 0;  // zero without a Last-Modified header
};

// Thread-safe. It reuses its connections.
class S3Client {
 public:
  S3Client(Environment& environment, S3Settings settings) : environment_(environment), settings_(std::move(settings)) {}

  // Blocks. Repeats request after a network error, a server error or throttling, and finally returns kUnavailable. Any
  // other status is a response. Redirects are not followed.
  Result<S3Response> send_request(const S3Request& request);

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;

  Handle acquire_handle();
  Result<S3Response> send_once(const S3Request& request);

  Environment& environment_;
  const S3Settings settings_;
  std::mutex mutex_;
  std::vector<Handle> idle_handles_;
};

}  // namespace sidedb
