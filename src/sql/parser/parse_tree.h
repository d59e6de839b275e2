// Parses SQL text with libpg_query (PostgreSQL 15's grammar) into protobuf-c nodes. Callable from any thread.
#pragma once

#include <pg_query/pg_query.pb-c.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/result.h"

namespace sidedb {

// Leaves room for a 16 MiB value in hexadecimal form.
constexpr size_t kMaximumQueryBytes = size_t{40} << 20;
constexpr size_t kMaximumQueryTokens = 2'000'000;
// Bounds the recursion of everything that walks a parse tree.
constexpr size_t kMaximumNestingDepth = 1000;

using ParseNode = PgQuery__Node;
using ParseNodeList = std::span<ParseNode* const>;

// The statements of one query string. Immutable; it owns their nodes and text, to which all offsets and locations
// refer. In "SET (a, b) = source", only the MultiAssignRef of the first column has the source.
class ParseTree {
 public:
  // Fails with kSyntaxError, kProgramLimitExceeded or kStatementTooComplex.
  static Result<std::shared_ptr<const ParseTree>> parse(std::string_view query);

  ParseTree(std::string query, PgQuery__ParseResult* root) : query_(std::move(query)), root_(root) {}
  ParseTree(const ParseTree&) = delete;
  ParseTree& operator=(const ParseTree&) = delete;
  ~ParseTree();

  // Empty statements are not counted.
  size_t get_statement_count() const { return root_->n_stmts; }
  const ParseNode& get_statement(size_t index) const { return *root_->stmts[index]->stmt; }
  size_t get_statement_offset(size_t index) const { return root_->stmts[index]->stmt_location; }
  // Without the terminating semicolon.
  std::string_view get_statement_text(size_t index) const;

 private:
  std::string query_;
  PgQuery__ParseResult* root_;
};

// The name of the node's type in PostgreSQL's source, such as "CopyStmt".
std::string_view get_node_type_name(const ParseNode& node);

}  // namespace sidedb
