// The Function through which an expression calls an SQL or PL/pgSQL routine.
#pragma once

#include "sql/binder/bind_context.h"

namespace sidedb {

// arguments are complete and coerced. In FROM, and for CALL, the result is a set-returning call whatever the routine.
Result<ExpressionPointer> make_routine_call(BindContext& context, const UserObjectPointer& object,
                                            ExpressionList arguments, RoutineUse use);

}  // namespace sidedb
