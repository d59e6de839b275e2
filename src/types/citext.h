// A citext value is stored as it was written, and compared, hashed and encoded as a key in lower case.
#pragma once

#include "types/characters.h"

namespace sidedb {

// Keys are built without a catalog, so the cluster's CharacterRules do not apply.
inline std::string fold_citext(std::string_view text) { return convert_to_lower_case(text, CharacterRules::kUnicode); }

}  // namespace sidedb
