#pragma once

// The C++ API. See docs/library.md.

#include "roamlink/call.h"      // IWYU pragma: export
#include "roamlink/endpoint.h"  // IWYU pragma: export
#include "roamlink/group_call.h"  // IWYU pragma: export
#include "roamlink/transfer.h"  // IWYU pragma: export
