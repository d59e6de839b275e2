// The archiver: copies the log to the archive, has loaders write images and checkpoints, and expires old objects.
//
// Its objects are true statements about committed records, so a former archiver that still runs does no harm.
#pragma once

#include "backup/image_writer.h"

namespace sidedb {

// Returns once the backup has stopped or has another epoch. It begins a new timeline whenever one cannot be continued.
Task<Ok> archive_until_replaced(ArchiverResources& resources, Lsn epoch);

}  // namespace sidedb
