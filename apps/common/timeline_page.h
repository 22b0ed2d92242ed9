#pragma once

#include <string>

#include "common/output.h"

namespace roamlink {

/// Returns a self-contained HTML page. `timeline` has the fields of `Timeline` in lab/timeline.py.
[[nodiscard]] std::string render_timeline_page(const Json& timeline);

}  // namespace roamlink
