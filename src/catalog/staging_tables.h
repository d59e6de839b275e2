// The definitions of the staging tables into which loaders build rows for DDL and for restores.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// The part of definition that determines its rows and index entries, without ids and constraints.
Table make_staging_layout(const Table& definition);

// Makes layout a staging table with the next map ids of catalog.
Table assign_staging_maps(const Catalog& catalog, Table layout);

// definition with the maps of staging, which was made from its layout, and with its own object ids.
Table adopt_staging_maps(Table definition, const Table& staging);

}  // namespace sidedb
