// The archiver: copies the log to the archive, has loaders write images and checkpoints, and expires old objects.
//
// A former archiver may still run. Its heads and chunks have names of their own, which readers ignore once its
// successor has written a head. See journal/backup-fencing.md.
#pragma once

#include "backup/image_writer.h"

namespace sidedb {

// Returns once the backup has stopped or has another epoch, and all writes have ended. It begins a new timeline
// whenever one cannot be continued.
Task<Ok> archive_until_replaced(ArchiverResources& resources, Lsn epoch);

}  // namespace sidedb
