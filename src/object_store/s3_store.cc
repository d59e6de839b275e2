#include "object_store/s3_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <curl/curl.h>

#include <algorithm>
#include <boost/property_tree/xml_parser.hpp>
#include <sstream>

namespace sidedb {
namespace {

using XmlTree = boost::property_tree::ptree;

std::string encode_url_component(const std::string& text) {
  const std::unique_ptr<char, void (*)(void*)> encoded(curl_easy_escape(nullptr, text.c_str(), 0), curl_free);
  return encoded ? encoded.get() : "";
}

// Throws for malformed text.
XmlTree parse_xml(const std::string& text) {
  std::istringstream stream(text);
  XmlTree tree;
  boost::property_tree::read_xml(stream, tree);
  return tree;
}

// The rest of the body is never shown: it may repeat the access key or the session token.
std::string parse_s3_error_code(const std::string& body) {
  try {
    return parse_xml(body).get("Error.Code", "");
  } catch (const boost::property_tree::ptree_error&) {
    return "";
  }
}

Error describe_s3_refusal(const S3Response& response) {
  const std::string code = parse_s3_error_code(response.body);
  Error error =
      make_error(ErrorCode::kIoError, "HTTP status {}{}{}", response.status_code, code.empty() ? "" : ", ", code);
  if (code == "NoSuchBucket") {
    error.code = ErrorCode::kUndefinedObject;
  } else if (response.status_code == 404) {
    error.code = ErrorCode::kUndefinedFile;
  } else if (response.status_code == 412 || response.status_code == 416) {
    error = {ErrorCode::kObjectNotInPrerequisiteState, "the object has changed"};
  } else if (response.status_code == 501) {
    error.code = ErrorCode::kFeatureNotSupported;
  } else if (response.status_code == 401 || response.status_code == 403) {
    error.code = ErrorCode::kInsufficientPrivilege;
    error.hint = "Check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.";
  } else if (response.status_code == 301 || code == "AuthorizationHeaderMalformed") {
    error.hint = "Set AWS_REGION to the bucket's region.";
  }
  return error;
}

std::string make_bucket_url(const S3Settings& settings, const std::string& bucket) {
  if (!settings.endpoint_url.empty())
    return fmt::format("{}/{}", absl::StripSuffix(settings.endpoint_url, "/"), bucket);
  // AWS's certificate does not cover a bucket with a dot as a host name.
  if (bucket.find('.') != std::string::npos)
    return fmt::format("https://s3.{}.amazonaws.com/{}", settings.region, bucket);
  return fmt::format("https://{}.s3.{}.amazonaws.com", bucket, settings.region);
}

class S3Store final : public ObjectStore {
 public:
  S3Store(Environment& environment, S3Settings settings, std::string bucket, std::string prefix)
      : bucket_(std::move(bucket)),
        prefix_(std::move(prefix)),
        bucket_url_(make_bucket_url(settings, bucket_)),
        client_(environment, std::move(settings)) {}

  Status put_object(const std::string& name, std::string_view contents) override {
    SIDEDB_TRY(send_object_request(name, {.method = "PUT", .body = contents}));
    return Ok{};
  }

  Result<bool> create_object(const std::string& name, std::string_view contents) override {
    // Some S3-compatible stores ignore the condition, and others answer it with 501.
    const Result<ObjectInfo> existing = get_object_info(name);
    if (existing) return false;
    if (!existing.has_error(ErrorCode::kUndefinedFile)) return existing.get_error();
    Result<S3Response> response = send_object_request(name, {"PUT", "", {"If-None-Match: *"}, contents});
    if (response.has_error(ErrorCode::kFeatureNotSupported))
      response = send_object_request(name, {.method = "PUT", .body = contents});
    if (response.has_error(ErrorCode::kObjectNotInPrerequisiteState)) return false;
    SIDEDB_TRY(response);
    return true;
  }

  Status update_object(const std::string& name, std::string_view contents) override {
    for (std::string refused_condition;;) {
      const Result<S3Response> existing = send_object_request(name, {"GET"});
      if (!existing.has_error(ErrorCode::kUndefinedFile)) SIDEDB_TRY(existing);
      // An upload whose response was lost makes the client's own retry fail its condition.
      if (existing && existing->body == contents) return Ok{};
      const std::string condition = existing ? "If-Match: " + existing->entity_tag : "If-None-Match: *";
      // The store has refused a condition that is still true, so it does not support it.
      if (std::exchange(refused_condition, condition) == condition) return put_object(name, contents);
      const Result<S3Response> response = send_object_request(name, {"PUT", "", {condition}, contents});
      if (response) return Ok{};
      // After an error that leaves the outcome unknown, the next attempt must have a condition too.
      if (response.has_error(ErrorCode::kUnavailable)) return response.get_error();
    }
  }

  Status move_object(const std::string& source, const std::string& destination) override {
    SIDEDB_TRY(check_object_name(source));
    const S3Request request{.method = "PUT", .copy_source = fmt::format("/{}/{}", bucket_, encode_key(source))};
    SIDEDB_TRY(send_object_request(destination, request));
    return delete_object(source);
  }

  Result<ObjectInfo> get_object_info(const std::string& name) override {
    SIDEDB_ASSIGN(const S3Response response, send_object_request(name, {"HEAD"}));
    if (response.content_length < 0) return add_location({ErrorCode::kIoError, "the response has no size"}, name);
    return ObjectInfo{name, static_cast<uint64_t>(response.content_length), response.entity_tag,
                      response.modification_unix_seconds};
  }

  Result<std::string> read_object(const std::string& name) override {
    SIDEDB_ASSIGN(S3Response response, send_object_request(name, {"GET"}));
    return std::move(response.body);
  }

  Result<std::string> read_range(const ObjectInfo& object, uint64_t offset, uint64_t size_bytes) override {
    if (offset >= object.size_bytes || size_bytes == 0) return std::string();
    size_bytes = std::min(size_bytes, object.size_bytes - offset);
    S3Request request{"GET", "", {fmt::format("Range: bytes={}-{}", offset, offset + size_bytes - 1)}};
    SIDEDB_ASSIGN(S3Response response, send_object_request(object.name, std::move(request)));
    if (response.entity_tag != object.version) return add_location(describe_s3_refusal({412}), object.name);
    if (response.body.size() == size_bytes) return std::move(response.body);
    return add_location(
        make_error(ErrorCode::kIoError, "got {} bytes for a range of {}", response.body.size(), size_bytes),
        object.name);
  }

  Result<std::vector<ObjectInfo>> list_objects(const std::string& directory) override {
    if (!directory.empty()) SIDEDB_TRY(check_object_name(directory));
    const std::string prefix = encode_url_component(prefix_ + directory + (directory.empty() ? "" : "/"));
    std::vector<ObjectInfo> objects;
    std::string token;
    do {
      const std::string continuation = token.empty() ? "" : "continuation-token=" + encode_url_component(token) + "&";
      const S3Request request{"GET", fmt::format("{}/?{}list-type=2&prefix={}", bucket_url_, continuation, prefix)};
      SIDEDB_ASSIGN(const S3Response response, send_request(directory, request));
      try {
        token = add_listed_objects(response.body, objects);
      } catch (const boost::property_tree::ptree_error& error) {
        return add_location(make_error(ErrorCode::kIoError, "malformed listing: {}", error.what()), directory);
      }
    } while (!token.empty());
    std::ranges::sort(objects, {}, &ObjectInfo::name);
    return objects;
  }

  Status delete_object(const std::string& name) override {
    const Result<S3Response> response = send_object_request(name, {"DELETE"});
    if (response || response.has_error(ErrorCode::kUndefinedFile)) return Ok{};
    return response.get_error();
  }

 private:
  // Returns the token of the next page, if there is one. Throws for a malformed body.
  std::string add_listed_objects(const std::string& body, std::vector<ObjectInfo>& objects) const {
    const XmlTree document = parse_xml(body);
    const XmlTree& listing = document.get_child("ListBucketResult");
    for (const auto& [tag, entry] : listing) {
      if (tag != "Contents") continue;
      const auto key = entry.get<std::string>("Key");
      // Some tools mark a directory with an empty object.
      if (!key.starts_with(prefix_) || key.ends_with('/')) continue;
      ObjectInfo& object =
          objects.emplace_back(key.substr(prefix_.size()), entry.get<uint64_t>("Size"), entry.get<std::string>("ETag"));
      if (absl::Time time; absl::ParseTime(absl::RFC3339_full, entry.get("LastModified", ""), &time, nullptr))
        object.modification_unix_seconds = absl::ToUnixSeconds(time);
    }
    return listing.get("IsTruncated", false) ? listing.get<std::string>("NextContinuationToken") : "";
  }

  Error add_location(Error error, const std::string& name) const {
    error.message = fmt::format("s3://{}/{}{}: {}", bucket_, prefix_, name, error.message);
    return error;
  }

  std::string encode_key(const std::string& name) const {
    return absl::StrReplaceAll(encode_url_component(prefix_ + name), {{"%2F", "/"}});
  }

  Result<S3Response> send_object_request(const std::string& name, S3Request request) {
    SIDEDB_TRY(check_object_name(name));
    request.url = bucket_url_ + "/" + encode_key(name);
    return send_request(name, request);
  }

  Result<S3Response> send_request(const std::string& name, const S3Request& request) {
    Result<S3Response> response = client_.send_request(request);
    if (response && response->status_code / 100 == 2) return response;
    return add_location(response ? describe_s3_refusal(*response) : response.get_error(), name);
  }

  const std::string bucket_;
  const std::string prefix_;  // empty, or with a final slash
  const std::string bucket_url_;
  S3Client client_;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> create_s3_store(Environment& environment, S3Settings settings,
                                                     const std::string& bucket, const std::string& prefix) {
  // The name may become part of a host name.
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '.' || byte == '-' || byte == '_';
  };
  if (bucket.empty() || !absl::ascii_isalnum(bucket.front()) || !std::ranges::all_of(bucket, is_allowed)) {
    return make_error(ErrorCode::kInvalidName, "a bucket's name consists of letters, digits, dots and hyphens");
  }
  if (!prefix.empty()) SIDEDB_TRY(check_object_name(prefix));
  return std::make_shared<S3Store>(environment, std::move(settings), bucket, prefix.empty() ? "" : prefix + "/");
}

}  // namespace sidedb
