// An ObjectStore in an S3 bucket.
#pragma once

#include "object_store/object_store.h"
#include "object_store/s3_client.h"

namespace sidedb {

// prefix may be empty, and has no final slash.
Result<std::shared_ptr<ObjectStore>> create_s3_store(Environment& environment, S3Settings settings,
                                                     const std::string& bucket, const std::string& prefix);

}  // namespace sidedb
