#include "object_store/s3_client.h"

#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <openssl/evp.h>

#include <array>
#include <cstdlib>

namespace sidedb {
namespace {

constexpr int kMaximumS3AttemptCount = 6;
constexpr int64_t kS3ConnectTimeoutSeconds = 5;
constexpr int64_t kS3StallTimeoutSeconds = 30;

// The first of the variables that is not empty.
std::string read_first_variable(std::initializer_list<const char*> names, const char* default_value = "") {
  for (const char* name : names) {
    const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): no thread changes the environment
    if (value != nullptr && *value != '\0') return value;
  }
  return default_value;
}

size_t append_response_bytes(char* bytes, size_t /*size*/, size_t count, void* body) {
  static_cast<std::string*>(body)->append(bytes, count);
  return count;
}

bool is_transient_response(const S3Request& request, const S3Response& response) {
  // The status of a copy is sent before the copy ends, and a failure follows in the body.
  if (response.status_code == 200 && !request.copy_source.empty())
    return response.body.find("<CopyObjectResult") == std::string::npos;
  const auto has_code = [&](std::string_view code) {
    return response.body.find(fmt::format("<Code>{}<", code)) != std::string::npos;
  };
  return (response.status_code >= 500 && response.status_code != 501) || response.status_code == 408 ||
         response.status_code == 429 ||
         (response.status_code == 409 && (has_code("ConditionalRequestConflict") || has_code("OperationAborted"))) ||
         (response.status_code == 400 && has_code("RequestTimeout"));
}

// In base64. nullopt if OpenSSL has no MD5, as in FIPS mode.
std::optional<std::string> compute_content_md5(std::string_view body) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size_bytes = 0;
  if (EVP_Digest(body.data(), body.size(), digest.data(), &size_bytes, EVP_md5(), nullptr) != 1) return std::nullopt;
  return absl::Base64Escape(std::string(digest.begin(), digest.begin() + size_bytes));
}

ErrorCode classify_transfer_error(CURLcode code) {
  const bool is_permanent = code == CURLE_UNSUPPORTED_PROTOCOL || code == CURLE_URL_MALFORMAT ||
                            code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE;
  return is_permanent ? ErrorCode::kConfigFileError : ErrorCode::kUnavailable;
}

}  // namespace

Result<S3Settings> read_s3_settings() {
  S3Settings settings{.endpoint_url = read_first_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}),
                      .region = read_first_variable({"AWS_REGION", "AWS_DEFAULT_REGION"}, "us-east-1"),
                      .access_key_id = read_first_variable({"AWS_ACCESS_KEY_ID"}),
                      .secret_access_key = read_first_variable({"AWS_SECRET_ACCESS_KEY"}),
                      .session_token = read_first_variable({"AWS_SESSION_TOKEN"}),
                      .certificate_bundle_path = read_first_variable({"AWS_CA_BUNDLE", "SSL_CERT_FILE"})};
  if (settings.access_key_id.empty() != settings.secret_access_key.empty()) {
    return make_error(ErrorCode::kConfigFileError, "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither");
  }
  return settings;
}

Result<S3Response> S3Client::send_request(const S3Request& request) {
  Duration delay = settings_.initial_retry_delay;
  for (int attempt = 1;; ++attempt, delay *= 2) {
    Result<S3Response> response = send_once(request);
    if (response && is_transient_response(request, *response)) {
      response = make_error(ErrorCode::kUnavailable, "HTTP status {}", response->status_code);
    }
    if (!response.has_error(ErrorCode::kUnavailable) || attempt == kMaximumS3AttemptCount) return response;
    environment_.sleep_thread(delay / 2 + Duration(environment_.draw_random() % (delay.count() / 2 + 1)));
  }
}

S3Client::Handle S3Client::acquire_handle() {
  const std::scoped_lock lock(mutex_);
  if (idle_handles_.empty()) return {curl_easy_init(), curl_easy_cleanup};
  Handle handle = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  return handle;
}

Result<S3Response> S3Client::send_once(const S3Request& request) {
  Handle handle = acquire_handle();
  CURL* const curl = handle.get();
  if (curl == nullptr) return make_error(ErrorCode::kInsufficientResources, "libcurl cannot be initialized");
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(curl_slist_append(nullptr, "Expect:"),
                                                             curl_slist_free_all);
  const auto add_header = [&](const std::string& header) { curl_slist_append(headers.get(), header.c_str()); };
  for (const std::string& header : request.headers) add_header(header);

  S3Response response;
  curl_easy_setopt(curl, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(curl, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(curl, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(curl, CURLOPT_NOBODY, request.method == "HEAD" ? 1L : 0L);
  if (request.method == "PUT") {
    // libcurl signs the hash of a body that is passed this way, so the server verifies it.
    curl_easy_setopt(curl, CURLOPT_POSTFIELDS, request.body.empty() ? "" : &request.body.front());
    curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    add_header("Content-Type: application/octet-stream");
    if (!request.copy_source.empty()) {
      add_header("x-amz-copy-source: " + request.copy_source);
    } else if (const auto digest = compute_content_md5(request.body)) {
      add_header("Content-MD5: " + *digest);  // a bucket with Object Lock refuses an upload without it
    }
  }
  if (!settings_.access_key_id.empty()) {
    curl_easy_setopt(curl, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", settings_.region).c_str());
    curl_easy_setopt(curl, CURLOPT_USERNAME, settings_.access_key_id.c_str());
    curl_easy_setopt(curl, CURLOPT_PASSWORD, settings_.secret_access_key.c_str());
    if (!settings_.session_token.empty()) add_header("x-amz-security-token: " + settings_.session_token);
  }
  // The library's default bundle is a path on the machine that built the package.
  const std::string& bundle_path = settings_.certificate_bundle_path;
  curl_easy_setopt(curl, CURLOPT_CAINFO, bundle_path.empty() ? nullptr : bundle_path.c_str());
  curl_easy_setopt(curl, CURLOPT_CAPATH, bundle_path.empty() ? "/etc/ssl/certs" : nullptr);
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, kS3ConnectTimeoutSeconds);
  curl_easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, kS3StallTimeoutSeconds);
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, append_response_bytes);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &response.body);
  if (const CURLcode code = curl_easy_perform(curl); code != CURLE_OK) {
    return Error{classify_transfer_error(code), curl_easy_strerror(code)};
  }

  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &response.status_code);
  curl_easy_getinfo(curl, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &response.content_length);
  if (curl_header* header = nullptr; curl_easy_header(curl, "ETag", 0, CURLH_HEADER, -1, &header) == CURLHE_OK) {
    response.entity_tag = header->value;
  }
  if (curl_header* header = nullptr;
      curl_easy_header(curl, "Last-Modified", 0, CURLH_HEADER, -1, &header) == CURLHE_OK) {
    response.modification_unix_seconds = std::max<int64_t>(curl_getdate(header->value, nullptr), 0);
  }
  curl_easy_reset(curl);
  const std::scoped_lock lock(mutex_);
  idle_handles_.push_back(std::move(handle));
  return response;
}

}  // namespace sidedb
