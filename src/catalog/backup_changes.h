// How Catalog::apply() treats backups and restores.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

Status apply_backup_change(Catalog& catalog, const ChangeBackup& change);
Status apply_backup_change(Catalog& catalog, const RestoreCatalog& change);

// Requests an image of the tables whose rows the record of changes has altered without mutations: those with a publish,
// and those that took over the map of a staging table.
void request_image_of_unlogged_rows(const Catalog& previous, std::span<const CatalogChange> changes, Catalog& next);

// kObjectNotInPrerequisiteState, naming an object, if catalog has one that RestoreCatalog would replace.
Status check_catalog_is_empty(const Catalog& catalog);
// kDuplicateTable if a relation of catalog has the name of table, of one of its indexes or of one of sequences.
// kInvalidSchemaName if it lacks table's schema, and kUndefinedObject if it lacks a type or function that table uses.
Status check_table_can_be_added(const Catalog& catalog, const Table& table, std::span<const Sequence> sequences);

}  // namespace sidedb
