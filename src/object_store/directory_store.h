// An ObjectStore whose objects are the files under a directory, which several machines may share.
#pragma once

#include "object_store/object_store.h"

namespace sidedb {

// path is absolute and has no final slash. The first put_object() creates it.
std::shared_ptr<ObjectStore> create_directory_store(Environment& environment, std::string path, OpenMode creation_mode);

}  // namespace sidedb
